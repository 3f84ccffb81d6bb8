#include "validator/repair/catch_up.h"

#include "validator/commit/sealing.h"
#include "validator/repair/seal_reading.h"
#include "validator/repair/seal_server.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxRequests = 6;
constexpr size_t kMaxArrivedBytes = 64 << 20;
// It doubles with each request that times out, so that a slow link still gets somewhere.
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 8s;
constexpr int kPatiencesBehindBodies = 4;
constexpr Duration kLongestQueueOfRuns = 500ms;
constexpr Duration kShunAfterNothing = 200ms;
constexpr Duration kLeadersWordLasts = 1s;
constexpr Duration kWaitForSnapshotsCertificate = 2s;
constexpr ledger::SealNumber kSealsLeftToLog = 2;
constexpr uint64_t kLagLeftToLog = 3;                 // In seals.
constexpr Duration kFetchingLapses = 200ms;           // Unless a tick renews it.
constexpr uint64_t kSealBytesForEachOfSnapshot = 20;  // Roughly, for one transaction.
constexpr uint64_t kShareOfCacheWorthFetching = 16;

}  // namespace

CatchUp::CatchUp(Context& context, Sink sink, const History& history, KnownLeader leader)
    : context_(context),
      sink_(std::move(sink)),
      history_(history),
      leader_(std::move(leader)),
      hashes_(context, history.own,
              [this] {
                sink_.learned_hashes();
                advance();
              }),
      patience_(kLeastPatience),
      shunned_until_(context.id_limit()) {}

// An aged ledger has seals from before the log began, which no entry would bring.
bool CatchUp::has_whole_history() const {
  const ledger::SealHeader& head = sink_.head.seal;
  if (head.closed_at.index < history_.log_base) return false;
  if (head.closed_at.index > 0) return true;
  return (!history_.blank && head.number >= history_.archived) ||
         (vouched_ && head.number >= *vouched_);
}

bool CatchUp::is_behind() const {
  const Head& head = sink_.head;
  return !has_whole_history() || head.applied < wanted_index_ ||
         (head.seal.number < aim_ && context_.now() < gaining_until_) ||
         head.seal.number < std::min(newest_known_, hashes_.newest());
}

bool CatchUp::is_empty_after_recovery() const {
  return context_.validators()->epoch() > 0 && sink_.head.seal.number == 1;
}

// A validator keeps a snapshot only once some history is coded. A recovery may have lost that
// history, so an empty disk then prefers even a snapshot that is hardly less to fetch.
bool CatchUp::prefers_snapshot(const SealCopies& copies) const {
  const ledger::SealHeader& head = sink_.head.seal;
  const bool may_be_lost = is_empty_after_recovery() && copies.snapshot_end > 0;
  // A snapshot is soon served from, but its nullifiers must then be checked against all the seals.
  // So a disk that has been away for minutes takes those that peers still have whole in their
  // caches.
  const uint64_t rows_worth_fetching =
      std::max(copies.snapshot_end / kSealBytesForEachOfSnapshot,
               head.closed_at.index > 0
                   ? context_.setup.policy.history.cached_rows / kShareOfCacheWorthFetching
                   : 0);
  return head.number < copies.coded_through &&
         (may_be_lost || copies.snapshot_end > head.end + rows_worth_fetching);
}

std::optional<ValidatorId> CatchUp::take_snapshot_offer() {
  if (!is_behind()) snapshot_offer_.reset();
  if (hashes_.newest() <= sink_.head.seal.number) return std::nullopt;
  return std::exchange(snapshot_offer_, std::nullopt);
}

void CatchUp::want(order::Index index) {
  wanted_index_ = index;
  wanted_until_ = context_.now() + kLeadersWordLasts;
  advance();
}

bool CatchUp::note_offer(ValidatorId from, const SealCopies& copies) {
  if (asked_.erase(from) == 0 || !is_behind() || !prefers_snapshot(copies)) return false;
  const ledger::SealNumber needed = copies.snapshot_needs;
  if (needed != 0 && (needed < history_.own.archive->first() || needed > history_.archived)) {
    // The certificate may need this validator's signature, so it is waited for only once.
    if (!awaited_until_) awaited_until_ = context_.now() + kWaitForSnapshotsCertificate;
    if (context_.now() >= *awaited_until_) return false;
    pass_over(from);
    return true;
  }
  snapshot_offer_ = from;
  return true;
}

void CatchUp::receive(ValidatorId from, SealCopies copies) {
  // It may have seemed to catch up while these were on their way, by older news of the newest seal.
  const bool is_still_needed =
      requests_.contains(copies.first) &&
      copies.first + copies.seals.size() > sink_.head.seal.number + 1 + kSealsLeftToLog;
  if (!is_behind() && !is_still_needed) return;
  if (copies.last == 0 && copies.seals.empty()) return pass_over(from);
  learn_from_reply(copies);
  if (!copies.seals.empty()) hearing();
  const ledger::SealHeader& head = sink_.head.seal;
  newest_known_ = std::max(newest_known_, copies.last);
  if (copies.snapshot_end == 0 && head.number < copies.coded_through) without_snapshot_ = from;
  // The fewest will do: a peer with more may hold the only copy of some, and that one damaged.
  if (copies.whole_history) vouched_ = std::min(copies.last, vouched_.value_or(copies.last));
  const ledger::SealNumber first = copies.first;
  // A reply that comes late is as good as any other.
  const bool is_useful = first + copies.seals.size() >= next_ && first <= newest_known_ + 1 &&
                         arrived_bytes_ <= kMaxArrivedBytes;
  if (!is_useful && !requests_.contains(first)) return;
  Request& request = requests_[first];
  if (request.count != 0 && request.give_up_at == Instant::max()) return;
  request = {std::max<uint32_t>(copies.seals.size(), 1), from};
  offload(
      context_.threads.readers, context_.threads.loop,
      [copies = std::move(copies), genesis = context_.setup.genesis]() mutable {
        return read_copies(std::move(copies), genesis->charter);
      },
      lifetime_.guard(std::bind_front(&CatchUp::accept, this, from, first)));
  advance();
}

// A validator that turned to the log too soon would have seconds of bodies to fetch. On a narrow
// link the leader then drops those entries before they are whole, and the same records come again
// as seals. So there it goes on with seals in rounds, for as long as each leaves it less far
// behind.
void CatchUp::learn_from_reply(const SealCopies& copies) {
  const auto request = requests_.find(copies.first);
  if (request == requests_.end() || !request->second.sent_at) return;
  aim_ = std::min(aim_, copies.last + 1);
  if (copies.seals.empty()) return;
  const Duration took = context_.now() - *request->second.sent_at;
  patience_ = std::clamp(took, patience_, kMostPatience);
  const ledger::SealNumber after = copies.first + copies.seals.size();
  const Duration in_queues = std::max(took - 2 * context_.round_trip(), Duration{});
  if (const ValidatorId peer = request->second.peer; sources_.is_far(peer)) {
    const Duration on_link = took - context_.distances.without_queues(peer);
    const double change = std::min(1.0 * kLongestQueueOfRuns / std::max(on_link, Duration(1)), 2.0);
    longest_far_run_ =
        std::max<uint32_t>(change * copies.seals.size(), change > 1 ? longest_far_run_ : 1);
  }
  const bool is_narrow = aim_ > 0 || in_queues > Sealing::kSealGap;
  if (!is_narrow || after <= aim_ || after > copies.last + 1) return;
  const uint64_t lag = copies.last + 1 - after + in_queues / Sealing::kSealGap;
  if (lag <= kLagLeftToLog || lag >= lag_at_last_aim_) return;
  lag_at_last_aim_ = lag;
  aim_ = std::max(copies.last, after);
}

// Its reply says nothing of what it will have, or of what the others have.
void CatchUp::pass_over(ValidatorId peer) {
  shunned_until_[peer] = context_.now() + kShunAfterNothing;
  std::erase_if(requests_, [&](const auto& entry) {
    return entry.second.peer == peer && entry.second.give_up_at != Instant::max();
  });
  advance();
}

void CatchUp::hearing() {
  context_.seals_came_at = context_.now();
  for (auto& [first, request] : requests_) {
    request.give_up_at = std::max(request.give_up_at, context_.now() + patience_);
  }
}

void CatchUp::accept(ValidatorId from, ledger::SealNumber first,
                     Result<std::vector<FetchedSeal>> seals) {
  requests_.erase(first);
  if (!seals) context_.refuse(from, seals.error());
  if (!seals || seals->empty()) {
    shunned_until_[from] = context_.now() + kShunAfterNothing;
    // The only peer that had the newest may have gone, and the log will bring them anyway.
    newest_known_ = std::min(newest_known_, first - 1);
    // After a split, half of the peers may be just as far behind.
    next_peer_ = supplier_;
    return advance();
  }
  supplier_ = from;
  // A long connection that has been idle needs many round trips to open its window again.
  if (sources_.is_far(from)) next_peer_ = from;
  if (arrived_.empty()) arrived_at_ = context_.now();
  size_t bytes = 0;
  for (FetchedSeal& fetched : *seals) {
    const size_t size = ledger::size_of(fetched.files);
    bytes += size;
    fetched.source = from;
    fetched.fetched_at = context_.now();
    const ledger::SealNumber number = fetched.seal.header.number;
    if (arrived_.try_emplace(number, std::move(fetched)).second) arrived_bytes_ += size;
  }
  context_.metrics.seals_fetched.Increment(seals->size());
  run_length_ = std::clamp<size_t>(kSealRunBytes * seals->size() / bytes, 1, kMaxSealsInRun);
  patience_ = std::max(kLeastPatience, patience_ - patience_ / 16);
  advance();
}

void CatchUp::receive(ValidatorId from, const CatchingUp& news) {
  sources_.receive(from, news);
  advance();
}

void CatchUp::progressed() { advance(); }

void CatchUp::tick() {
  const Instant now = context_.now();
  sources_.tick(is_behind());
  if (now > wanted_until_ && hashes_.newest() <= sink_.head.seal.number) wanted_index_ = 0;
  const size_t expired = std::erase_if(requests_, [&](const auto& entry) {
    const Request& request = entry.second;
    const bool unanswered = request.give_up_at != Instant::max();
    if (unanswered && !context_.transport.reaches(request.peer)) return true;
    if (request.give_up_at > now) return false;
    // The reply may be queued behind bodies, but on a busy ledger those never stop coming.
    if (context_.bodies_came_at + patience_ > now &&
        request.give_up_at + kPatiencesBehindBodies * patience_ > now) {
      return false;
    }
    shunned_until_[request.peer] = now + patience_;
    return true;
  });
  const Duration for_certificate = patience_ * (context_.is_link_busy() ? 3 : 1);
  if (hashes_.newest() < next_ && now - arrived_at_ > for_certificate) give_up_uncertified();
  if (expired > 0) patience_ = std::min(2 * patience_, kMostPatience);
  advance();
}

// They must not keep it from hearing what other peers have. Their certificate may also need a
// leader, and so a blank validator's vote, which waits only if there is filler to fetch.
void CatchUp::give_up_uncertified() {
  const auto next = arrived_.find(sink_.head.seal.number + 1);
  if (next != arrived_.end() && next->second.seal.header.closed_at.index > 0) {
    vouched_ = sink_.head.seal.number;
  }
  discard_arrived(std::nullopt);
}

void CatchUp::advance() {
  absorb_arrived();
  if (!is_behind()) {
    patience_ = kLeastPatience;
    awaited_until_.reset();
    context_.fetches_seals_until = gaining_until_ = {};
    aim_ = 0;
    lag_at_last_aim_ = UINT64_MAX;
    return;
  }
  if (aim_ > 0)
    context_.fetches_seals_until = std::min(gaining_until_, context_.now() + kFetchingLapses);
  hashes_.want_from(next_);
  while (requests_.size() < kMaxRequests && !sink_.overloaded()) {
    const std::optional<SealsWanted> gap = next_gap();
    if (!gap || !ask(*gap)) return;
  }
}

void CatchUp::absorb_arrived() {
  next_ = std::max(next_, sink_.head.seal.number + 1);
  while (!arrived_.empty() && arrived_.begin()->first <= next_ && !sink_.overloaded()) {
    auto& [number, fetched] = *arrived_.begin();
    const size_t bytes = ledger::size_of(fetched.files);
    if (number == next_) {
      const std::optional<ledger::SealHash> certified = hashes_.find(number);
      if (!certified) return;
      if (certified != hash_of(fetched.seal.header)) {
        context_.refuse(fetched.source, {"mismatched", "its seal is not the certified one"});
        shunned_until_[fetched.source] = context_.now() + kShunAfterNothing;
        return discard_arrived(fetched.source);
      }
      fetched.certificate = hashes_.certificate_of(next_++);
      sink_.absorb(std::move(fetched));
      arrived_at_ = context_.now();  // The next has not waited for its certificate until now.
      gaining_until_ = context_.now() + std::min(2 * patience_, kMostPatience);
    }
    arrived_bytes_ -= bytes;
    arrived_.erase(arrived_.begin());
  }
}

void CatchUp::discard_arrived(std::optional<ValidatorId> source) {
  std::erase_if(arrived_, [&](const auto& entry) {
    if (source && entry.second.source != source) return false;
    arrived_bytes_ -= ledger::size_of(entry.second.files);
    return true;
  });
}

// Beyond the newest known seal there is one request at most, which learns of newer ones.
std::optional<SealsWanted> CatchUp::next_gap() const {
  const auto is_covered = [&](ledger::SealNumber number) {
    return arrived_.contains(number) || std::ranges::any_of(requests_, [&](const auto& request) {
             return request.first <= number && number < request.first + request.second.count;
           });
  };
  SealsWanted gap{next_, 1};
  while (is_covered(gap.first)) ++gap.first;
  const bool is_urgent = gap.first == next_;
  if (!is_urgent && (gap.first > newest_known_ || arrived_bytes_ > kMaxArrivedBytes)) return {};
  // A short way is shared out too, or one sender's pace and queue would decide its time.
  const uint64_t share =
      gap.first > newest_known_ ? run_length_ : (newest_known_ - next_) / kMaxRequests + 1;
  const uint64_t most = std::min<uint64_t>(run_length_, share);
  while (gap.count < most && !is_covered(gap.first + gap.count)) ++gap.count;
  return gap;
}

bool CatchUp::ask(SealsWanted wanted) {
  const Instant now = context_.now();
  std::vector<ValidatorId> peers = context_.reachable_peers();
  std::erase_if(peers, [&](ValidatorId peer) { return shunned_until_[peer] > now; });
  if (peers.size() > 1) std::erase(peers, leader_());
  if (peers.size() > 1) std::erase(peers, without_snapshot_);
  const std::vector<ValidatorId> best = sources_.best_for(wanted.first, peers);
  if (best.empty()) return false;
  const auto preferred = std::ranges::find(best, std::exchange(next_peer_, std::nullopt));
  const ValidatorId peer = preferred != best.end() ? *preferred : any_of(best);
  if (sources_.is_far(peer)) wanted.count = std::min(wanted.count, longest_far_run_);
  requests_[wanted.first] = {
      wanted.count, peer,
      now + patience_ + context_.distances.to(peer).value_or(0s) + 2 * context_.distances.queue(),
      now};
  asked_.insert(peer);
  context_.send(peer, wanted);
  return true;
}

}  // namespace pledger::validator
