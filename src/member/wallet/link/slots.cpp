#include "wallet/link/slots.h"

#include <bit>

#include "crypto/random.h"

namespace pledger::wallet {
namespace {

// Old decoys are spread evenly over the doublings of age, up to the last of these.
constexpr size_t kYoungestDoubling = 10;
constexpr size_t kOldestDoubling = 26;
constexpr size_t kLargestBatch = 512;
// Far more than one validator, or one operator's relays, can make fail in a row.
constexpr uint32_t kMostTriesOfDecoy = 16;
// So that no operator can steer slots to a partner, by failing the calls to all other validators.
constexpr int kOperatorsToAvoid = 2;
// Of slots in a row by one relay, each to a validator that is drawn afresh.
constexpr uint32_t kSilencesToAvoid = 8;
constexpr Duration kFailureCountsFor = std::chrono::minutes(2);
constexpr double kSealsForASlot = 4;  // A busy ledger makes three between two slots.
constexpr double kShareOfMail = 0.5;  // Of all rows, where every invoice is paid out and paid back.
// Traffic is uneven, so slots that suit the mean exporter would leave many behind for good.
constexpr double kTimesTheMeanMail = 32;
constexpr double kLargestShareOfMail = 0.5;
// The hints of so many rows weigh as much as a slot. A seal has as many at today's peak.
constexpr double kHintsForASlot = 375;
constexpr double kOwedBeforeHurrying = 4;
constexpr double kOwedAtStart = 48;
constexpr double kMostOwed = 512;

template <class T>
T any_of(const std::vector<T>& choices) {
  return choices[crypto::random_below(choices.size())];
}

}  // namespace

// It keeps up with the mean exporter whatever that costs. For a busy one it adds up to a slot for
// each seal, less what the hints take, so that its line is never fuller than at the peak.
double slots_owed_for(uint64_t seals, uint64_t rows, size_t exporters) {
  const double steady = seals / kSealsForASlot;
  const double mail = kShareOfMail * rows;
  const double busy = mail * std::min(kTimesTheMeanMail / exporters, kLargestShareOfMail);
  return std::max(
      {steady, mail / exporters, std::min(busy, steady + seals - rows / kHintsForASlot)});
}

Slots::Slots(Loop& loop, Client& client, OnRow on_row)
    : loop_(loop),
      client_(client),
      on_row_(std::move(on_row)),
      silences_(client.transport().routes()) {
  await_slot();
}

void Slots::follow(ledger::SealNumber seal, const ledger::Frontier& frontier, size_t exporters) {
  if (!trees_.empty()) {
    const uint64_t rows = frontier.size - trees_.back().end;
    owed_ = std::min(owed_ + slots_owed_for(seal - seal_, rows, exporters), kMostOwed);
  }
  seal_ = seal;
  while (!trees_.empty() && trees_.back().end >= frontier.size) trees_.pop_back();
  trees_.push_back(cover_of(frontier));
  if (trees_.size() > ledger::kWindowSeals) trees_.pop_front();
}

void Slots::hurry() { owed_ = std::max(owed_, kOwedAtStart); }

void Slots::want(ledger::Position position, bool goes_first) {
  errands_[position] = {.goes_first = goes_first};
}

// A request's confirmed position comes a moment after its entry. If a batch began in between, the
// request would otherwise wait for all of the next one too.
void Slots::need_before(ledger::Position end) {
  needed_end_ = end;
  const auto beyond = errands_.lower_bound(end);
  if (loop_.now() < batch_may_grow_until_ && beyond != errands_.begin())
    last_of_batch_ = std::max(last_of_batch_, std::prev(beyond)->first);
}

void Slots::forget(ledger::Position first, ledger::Position end) {
  errands_.erase(errands_.lower_bound(first), errands_.lower_bound(end));
}

ledger::Position Slots::served_from() const {
  return served_from_.get(loop_.now(), client_.validators().set()->voters().size() == 1);
}

// It hurries only while it is answered, so that it adds nothing to an overload.
void Slots::await_slot() {
  const bool hurries = owed_ > kOwedBeforeHurrying && was_answered_;
  const Duration spread(crypto::random_below((kLongestGap - kShortestGap).count()));
  loop_.after((kShortestGap + spread) / (hurries ? kHurry : 1), lifetime_.guard([this] {
    await_slot();
    if (!trees_.empty()) use_slot();
  }));
}

void Slots::use_slot() {
  owed_ = std::max(owed_ - 1, 0.0);
  const ledger::Position end = trees_.back().end;
  const ledger::Position decoy = draw_decoy(std::exchange(end_at_last_slot_, end).value_or(end));
  const Sent sent{due_errand().value_or(decoy), draw_route(), draw_validator()};
  Errand& errand = errands_.try_emplace(sent.position, Errand{.is_decoy = true}).first->second;
  ++errand.tries;
  errand.due_at = loop_.now() + kLongestGap;
  client_.fetch(sent.route, sent.validator, {protocol::Fetch::Kind::row, sent.position},
                lifetime_.guard(std::bind_front(&Slots::on_reply, this, sent)));
}

// A run of rising positions would mark one wallet. But a draw among all that wait could pass over
// the oldest for ever, and nothing later can be applied before it. So they go in shuffled batches.
std::optional<ledger::Position> Slots::due_errand() {
  std::vector<ledger::Position> first;
  std::vector<ledger::Position> others;
  const Instant now = loop_.now();
  for (const auto& [position, errand] : errands_) {
    if (errand.due_at <= now) (errand.goes_first ? first : others).push_back(position);
  }
  if (!first.empty()) return any_of(first);
  if (others.empty()) return std::nullopt;
  if (others.front() > last_of_batch_) {
    if (others.front() < needed_end_)
      others.erase(std::ranges::lower_bound(others, needed_end_), others.end());
    batch_may_grow_until_ = now + kLongestGap;
    last_of_batch_before_ =
        std::exchange(last_of_batch_, others[std::min(others.size(), kLargestBatch) - 1]);
  }
  // The last fetches of a batch may fail once the next has begun.
  const ledger::Position last =
      others.front() <= last_of_batch_before_ ? last_of_batch_before_ : last_of_batch_;
  others.erase(std::ranges::upper_bound(others, last), others.end());
  return any_of(others);
}

ledger::Position Slots::draw_decoy(ledger::Position first_new) const {
  const ledger::Position end = trees_.back().end;
  const auto aged = [end](uint64_t least, uint64_t beyond) {
    return end - 1 - least - crypto::random<uint64_t>() % (beyond - least);
  };
  if (first_new < end && crypto::random_below(2) == 0) return aged(0, end - first_new);
  const uint64_t served = end - std::min(served_from(), end - 1);
  const size_t oldest =
      std::clamp<size_t>(std::bit_width(served - 1), kYoungestDoubling, kOldestDoubling);
  const size_t doubling = oldest - crypto::random_below(oldest - kYoungestDoubling + 1);
  const uint64_t beyond = uint64_t{1} << doubling;
  return aged(doubling == kYoungestDoubling ? 0 : beyond / 2, std::min(beyond, served));
}

uint32_t Slots::draw_validator() const {
  const auto is_recent = [&](const auto& failure) {
    return loop_.now() - failure.second < kFailureCountsFor;
  };
  const ledger::SharedSet set = client_.validators().set();
  ledger::ValidatorIds sound = set->voters();
  for (const auto& [validator, failures] : failures_) {
    if (std::ranges::count_if(failures, is_recent) >= kOperatorsToAvoid)
      std::erase(sound, validator);
  }
  // After an outage all have failed. The first to answer must not get every slot: it would see all
  // of this wallet's rows, and its word alone does not tell which decoys can be served.
  return any_of(2 * sound.size() > set->voters().size() ? sound : set->voters());
}

// A lender knows its borrower's slots by its own mail. So their relays must not follow a
// transaction's, nor change for anything that a few validators can do.
uint32_t Slots::draw_route() const {
  const Routes& routes = client_.routes();
  std::vector<uint32_t> sound;
  std::vector<uint32_t> avoided;
  for (uint32_t route = 0; route < silences_.size(); ++route) {
    const Silences& silences = silences_[route];
    if (silences.in_a_row >= kSilencesToAvoid && loop_.now() - silences.last < kFailureCountsFor) {
      avoided.push_back(route);
    } else if (routes.is_kept(route) && !routes.is_down(route)) {
      sound.push_back(route);
    }
  }
  if (!sound.empty()) return any_of(sound);
  const std::optional<uint32_t> other = routes.best_besides(avoided);
  return other ? *other : any_of(avoided);
}

void Slots::note_silence(const Sent& sent) {
  failures_[sent.validator][client_.transport().operator_of(sent.route)] = loop_.now();
  silences_[sent.route] = {silences_[sent.route].in_a_row + 1, loop_.now()};
}

void Slots::note_answer(const Sent& sent) {
  failures_.erase(sent.validator);
  silences_[sent.route] = {};
}

void Slots::on_reply(const Sent& sent, const std::optional<protocol::Fetched>& fetched) {
  was_answered_ = fetched.has_value();
  fetched ? note_answer(sent) : note_silence(sent);
  if (fetched && fetched->end > 0) served_from_.add(sent.validator, loop_.now(), fetched->first);
  const auto found = errands_.find(sent.position);
  if (found == errands_.end()) return;
  const Errand errand = found->second;
  if (fetched && is_proved(sent.position, *fetched)) {
    errands_.erase(found);
    if (!errand.is_decoy) on_row_(sent.position, *fetched);
  } else if (errand.is_decoy &&
             (errand.tries >= kMostTriesOfDecoy || sent.position < served_from())) {
    errands_.erase(found);
  } else {
    found->second.due_at = Instant::min();
  }
}

bool Slots::is_proved(ledger::Position position, const protocol::Fetched& fetched) const {
  const auto later = std::ranges::upper_bound(trees_, fetched.end, {}, &ledger::Cover::end);
  return later != trees_.begin() && fetched.proves_row(position, *std::prev(later));
}

}  // namespace pledger::wallet
