#include "group/replica.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/overloaded.h"
#include "crypto/random.h"

namespace pledger::group {
namespace {

constexpr size_t kSegmentsKept = 4;
// While a copy is on its way the log may grow to this many times its usual size.
constexpr size_t kGrowthForCopy = 16;
// A loop that wakes this late has missed heartbeats by its own fault.
constexpr Duration kStall = std::chrono::milliseconds(100);
// Each vote waits for a disk, so on busy machines an election can take several tries.
constexpr Duration kLongestElection = std::chrono::seconds(5);
// How long a member without a store leads, to hand on its log. A long log may take several turns.
constexpr Duration kTurnWithoutStore = std::chrono::seconds(1);
// The wallet's loop reads the disk too, but it also has long tasks of its own.
constexpr Duration kLongestWalletTask = std::chrono::seconds(7);

// The log is also kept in memory, so this allows twice as much there.
constexpr size_t kMostKeptLogBytes = 512 << 20;
// A leader fetches a side store that it lacks, and serves the rest. With more, its disk is failing.
constexpr size_t kMostLackedByLeader = 16;

size_t kept_log_bytes(const Replica::Setup& setup, size_t side_stores) {
  const size_t for_sides = side_stores * setup.kept_for_each_side_store;
  return std::max(setup.kept_log_bytes, std::min(for_sides, kMostKeptLogBytes));
}

order::Config config_of(NodeId self, bool has_side_stores) {
  // A member that is cut off keeps its clerks waiting for `quorum_timeout`, so that only just
  // covers an election. Each store proposes one batch at a time, so their entries need no other
  // bound. A new leader makes the proofs under way again, so a late one is given time.
  order::Config config{.self = self,
                       .voters = kMembers,
                       .punctual_after = std::nullopt,
                       .quorum_timeout = std::chrono::milliseconds(700),
                       .max_in_flight = has_side_stores ? 4096U : 64U,
                       .max_uncommitted = SIZE_MAX};
  if (!has_side_stores) return config;
  // A host's takeover costs all its members seconds, which neither a trial nor a short stall is
  // worth.
  config.holds_trials = false;
  for (Duration* timeout :
       {&config.election_timeout, &config.step_down_timeout, &config.quorum_timeout}) {
    *timeout *= 2;
  }
  return config;
}

}  // namespace

struct Replica::Found {
  std::shared_ptr<store::OrderLog> log;
  order::Saved saved;
  std::shared_ptr<wallet::Storage> storage;
  Applied applied;
  std::vector<SideRecord> sides;
};

Result<std::unique_ptr<Replica>> Replica::open(Setup setup, Ports ports, Events events) {
  Found found;
  auto log =
      open_log(ports.disk.folder(), setup.group, setup.kept_log_bytes / kSegmentsKept, found.saved);
  PLEDGER_TRY(log);
  found.log = std::make_shared<store::OrderLog>(std::move(*log));
  found.applied = {setup.group};
  if (auto storage = ports.disk.open_store()) {
    found.storage = std::move(*storage);
    const auto applied = Applied::load(*found.storage, setup.group);
    PLEDGER_TRY(applied);
    found.applied = *applied;
    auto sides = load_side_records(*found.storage);
    if (sides) found.sides = std::move(*sides);
    // A store that it cannot read is replaced by a copy, which brings those records too.
    if (!sides) found.storage.reset();
    if (!sides) found.applied = {setup.group};
  } else if (storage.error().code != kStoreStaysClosed) {
    return fail(storage.error());
  }
  const order::Index base = found.saved.base.index;
  std::unique_ptr<Replica> replica(
      new Replica(std::move(setup), std::move(ports), std::move(events), std::move(found)));
  replica->taker_.need(base, std::nullopt);
  return replica;
}

Replica::Replica(Setup setup, Ports ports, Events events, Found found)
    : setup_(std::move(setup)),
      ports_(std::move(ports)),
      events_(std::move(events)),
      core_(
          config_of(setup_.self, ports_.side_threads != nullptr), std::move(found.saved),
          crypto::random<order::Nonce>(), notary_, [](ByteView) { return true; },
          ports_.loop.now()),
      writer_(ports_.loop, ports_.log_thread, std::move(found.log),
              std::bind_front(&Replica::on_logged, this)),
      applier_({ports_.loop,
                ports_.store_thread,
                ports_.disk,
                setup_.key,
                std::bind_front(&Replica::on_applied, this),
                {.threads = ports_.side_threads,
                 .most_open = setup_.most_open_side_stores,
                 .on_trouble =
                     [this](StoreId store) {
                       taker_.fetch_side_stores();
                       if (runs_wallet_) events_.on_side_store(store);
                     }}},
               std::move(found.storage), found.applied, std::move(found.sides)),
      giver_(copy_ports()),
      taker_(copy_ports(), setup_.self),
      drain_alarm_(ports_.loop, [this] { drain(); }),
      wake_alarm_(ports_.loop, [this] { drain(); }),
      leader_changed_at_(ports_.loop.now()) {
  tell().restore(applier_.applied(), applier_.roll());
}

CopyPorts Replica::copy_ports() {
  return {ports_.loop, ports_.copy_thread, ports_.disk,
          applier_,    ports_.send,        ports_.side_copy_threads};
}

void Replica::receive(NodeId from, Message message) {
  std::visit(Overloaded{[&](order::Message& sent) {
                          tell().receive(from, std::move(sent), ports_.loop.now());
                        },
                        [&](const CopyWanted& wanted) { giver_.on_wanted(from, wanted); },
                        [&](CopyPart& part) { taker_.on_part(from, std::move(part)); },
                        [&](const CopyNotice& notice) {
                          notice.kind == CopyNotice::Kind::taken
                              ? giver_.on_taken(from, notice.store)
                              : taker_.on_notice(from, notice);
                        }},
             message);
}

void Replica::receiving_from(NodeId peer) {
  tell().receiving_from(peer, ports_.loop.now());
  taker_.receiving_from(peer);
}

void Replica::connection_closed(NodeId peer) { tell().connection_closed(peer, ports_.loop.now()); }

// The core may have heard of a new leader since the last drain, which will depose this one.
std::optional<order::Index> Replica::propose(Bytes command) {
  if (has_news_of_leader()) return std::nullopt;
  return tell().propose(std::move(command)).value().index;
}

void Replica::commit(Commands commands, Task done) {
  PLEDGER_CHECK(runs_wallet_);
  std::optional<order::Index> last;
  for (Bytes& command : commands) last = propose(std::move(command));
  if (last) commits_.push_back({*last, std::move(done)});
}

void Replica::commit(StoreId store, Commands commands, SideStores::Borrower done) {
  side_writes_.value().add(store, std::move(commands), std::move(done));
}

void Replica::confirm(Task done) {
  PLEDGER_CHECK(runs_wallet_);
  confirmations_.emplace_back(tell().read(), std::move(done));
}

void Replica::resign() {
  spdlog::info("gave up the lead, since it cannot serve");
  tell().write_failed();
  report_disk();
}

bool Replica::expects_leader() const {
  return has_news_of_leader() || status().in_quorum ||
         (election_began_ && ports_.loop.now() < *election_began_ + kLongestElection);
}

// Its output follows in a later task, shared with other events.
order::Core& Replica::tell() {
  drain_alarm_.ring_soon();
  return core_;
}

void Replica::drain() {
  const Instant now = ports_.loop.now();
  const bool has_stalled = now - kStall > wake_at_;
  notice_damage();
  core_.set_host_busy_since(busy_since());
  core_.set_may_lead(may_lead(now));
  core_.set_shuns_lead(shuns_lead_ || applier_.sides().coming() > kMostLackedByLeader);
  order::Output output = core_.drain(now);
  if (output.why_lead_ended) spdlog::info("gave up the lead, since {}", *output.why_lead_ended);
  wake_at_ = output.wake_at;
  wake_alarm_.ring_by(wake_at_);
  // A term begins only if a majority wants it, and a silence proves nothing to one that slept.
  const bool is_explained = has_stalled || core_.term() != known_leader_.first;
  if (core_.leader()) {
    election_began_.reset();
  } else if (is_explained && !election_began_) {
    election_began_ = now;
  }
  if (output.write) {
    if (std::exchange(sent_to_log_, output.write->sequence) == logged_) log_moved_at_ = now;
    writer_.write({std::move(*output.write)});
  }
  for (auto& [to, message] : output.messages) ports_.send(to, std::move(message));
  notice_leader();
  for (const auto& [point, payload] : output.committed) {
    kept_bytes_ += kept_.emplace_back(point.index, encoded_size(point, payload)).second;
  }
  applier_.add(output.committed);
  if (side_writes_) side_writes_->on_committed(committed());
  if (output.fetch_seals) taker_.need(output.fetch_seals->index, core_.leader());
  if (output.read) release_confirmed(output.read->through);
}

// A member whose log is whole votes, even while its store is still to come. It cannot run the
// wallet, so it leaves the lead to others. But its log may be the only one that could be elected,
// and the others' stores may be too far behind to copy. So if nobody else leads, it takes a turn.
bool Replica::may_lead(Instant now) const {
  if (applier_.applied().index >= status().base && (runs_wallet_ || applier_.sides().may_serve()))
    return true;
  const std::optional<NodeId> leader = known_leader_.second;
  if (!leader) return now - leader_changed_at_ >= kLongestElection;
  return leader == setup_.self && now - leader_changed_at_ < kTurnWithoutStore;
}

void Replica::on_logged(std::optional<uint64_t> sequence) {
  log_fails_ = !sequence;
  logged_ = sequence.value_or(logged_);
  log_moved_at_ = ports_.loop.now();
  report_disk();
}

// A member that cannot write falls silent, so that the other two go on without it.
void Replica::report_disk() {
  log_fails_ || applier_.failure() ? tell().write_failed()
                                   : tell().synced(logged_, ports_.loop.now());
}

// Any thread that reads the store may meet the damage, so each drain looks for it.
void Replica::notice_damage() {
  const bool is_damaged = applier_.is_damaged();
  if (std::exchange(was_damaged_, is_damaged) || !is_damaged) return;
  spdlog::error("this member's store is damaged, so it asks for a copy");
  if (runs_wallet_) resign();
  taker_.turn_to(core_.leader());
}

std::optional<Instant> Replica::busy_since() const {
  if (was_damaged_) return Instant::min();
  // One side store may be slow for long by its own fault. The log is slow only if the disk is.
  const bool awaits_log = runs_wallet_ && logged_ < sent_to_log_;
  const Instant since = std::min({wallet_due_at_.value_or(Instant::max()),
                                  applier_.busy_since().value_or(Instant::max()),
                                  awaits_log ? log_moved_at_ : Instant::max()});
  return since < Instant::max() ? std::optional(since) : std::nullopt;
}

void Replica::note_wallet_alive() {
  wallet_due_at_ = ports_.loop.now() + kLongestWalletTask;
  unfinished_openings_ = 0;
}

// A large store may be slow to open at every member, so each try gets twice as long as the last.
void Replica::note_wallet_opening() {
  constexpr int kMostDoublings = 10;
  unfinished_openings_ = std::min(unfinished_openings_ + 1, kMostDoublings);
  wallet_due_at_ = ports_.loop.now() + kLongestWalletTask * (1 << unfinished_openings_);
}

void Replica::on_applied() {
  const order::Point applied = applier_.applied();
  // It does nothing unless a copy took the store ahead of the log.
  core_.restore(applied, applier_.roll());
  report_disk();
  notice_leader();
  compact();
  while (!commits_.empty() && commits_.front().last <= applied.index) {
    Task done = std::move(commits_.front().done);
    commits_.pop_front();
    done();
  }
  // An entry of its own term follows all that earlier leaders committed.
  if (!runs_wallet_ && core_.leader() == setup_.self && applied.term == core_.term() &&
      !applier_.is_adopting() && !applier_.is_damaged() && applier_.sides().may_serve()) {
    runs_wallet_ = true;
    side_writes_.emplace(applier_.sides(), std::bind_front(&Replica::propose, this));
    events_.on_lead(applier_.storage());
  }
}

bool Replica::has_news_of_leader() const {
  return std::pair(core_.term(), core_.leader()) != known_leader_;
}

void Replica::notice_leader() {
  const auto leader = std::pair(core_.term(), core_.leader());
  if (leader.second != known_leader_.second) leader_changed_at_ = ports_.loop.now();
  if (std::exchange(known_leader_, leader) == leader) return;
  if (leader.second) {
    spdlog::info("member {} leads term {}", *leader.second, leader.first);
    // The store must reach this member's own log. The new leader will say if it needs more.
    taker_.need(status().base, leader.second);
    taker_.turn_to(leader.second);
  }
  if (std::exchange(runs_wallet_, false)) {
    wallet_due_at_.reset();
    commits_.clear();
    side_writes_.reset();
    confirmations_.clear();
    events_.on_deposed();
  }
  events_.on_new_leader();
}

void Replica::release_confirmed(order::ReadId through) {
  while (!confirmations_.empty() && confirmations_.front().first <= through) {
    Task done = std::move(confirmations_.front().second);
    confirmations_.pop_front();
    done();
  }
}

void Replica::compact() {
  const size_t kept = kept_log_bytes(setup_, applier_.sides().size());
  if (kept_bytes_ <= (giver_.is_giving() ? kGrowthForCopy : 2) * kept) return;
  order::Index last = 0;
  for (; kept_bytes_ > kept && kept_.front().first <= applier_.synced(); kept_.pop_front()) {
    last = kept_.front().first;
    kept_bytes_ -= kept_.front().second;
  }
  last > 0 ? tell().compact(last) : applier_.sync();
}

}  // namespace pledger::group
