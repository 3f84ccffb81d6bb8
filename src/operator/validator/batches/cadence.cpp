#include "validator/batches/cadence.h"

#include <cmath>

#include "validator/batches/proof_checks.h"

namespace pledger::validator {
namespace {

// These costs are CPU time as measured on virtual machines, with their network's share.
// For each body, a validator receives one message and, on average, sends one.
constexpr Duration kCostOfBody = 300us;
// What is left of that when it comes in one packet with others: its tag, and decoding its sums.
constexpr Duration kCostOfCouriersBody = 35us;
constexpr Duration kCostOfCarryingRecord = 35us;
// On a follower, an entry takes two messages, a sync and the waking of three threads.
constexpr Duration kCostOfEntry = 600us;
constexpr double kShareForEntries = 0.125;
// On the leader, for each follower: the entry, its acknowledgement and any notice of its commit.
constexpr Duration kCostOfFollower = 90us;

constexpr Duration kLongestGapForQueueing = 200ms;
// For a validator with a fraction of a core. Any longer, and wallets take the wait for overload.
constexpr Duration kLongestBatchGap = 360ms;
constexpr Duration kLongestBroadcastGap = 30ms;
constexpr Duration kWindow = 5s;

// A courier adds a hop and a wait, which is quicker than a gap only if the gap is this long.
constexpr Duration kLeastGapForCouriers = 30ms;
// A courier sends each to everyone, and its own work waits meanwhile.
constexpr double kRecordsForCourier = 12;

double seconds_of(Duration time) { return time / 1.0s; }

Duration gap_for(Duration cost, double cores) {
  return std::chrono::duration_cast<Duration>(cost / cores);
}

}  // namespace

void Queueing::add(Duration latency) {
  typical_.add(latency);
  least_ = std::min(least_, latency);
}

void Queueing::tick(Instant now) {
  if (now < window_end_) return;
  window_end_ = now + kWindow;
  least_before_ = std::exchange(least_, Duration::max());
}

Duration Queueing::get() const {
  return typical_.get() - std::min({least_, least_before_, typical_.get()});
}

void Cadence::tick(ledger::Position ledger_end) {
  const Instant now = context_.now();
  batches_.tick(now);
  entries_.tick(now);
  const auto last = std::exchange(last_tick_, {{now, ledger_end}});
  if (!last || last->first == now) return;
  const double rate =
      static_cast<double>(ledger_end - last->second) / seconds_of(now - last->first);
  // Seals that were fetched look like a flood, which should be forgotten soon.
  const double most = 4 * context_.setup.policy.cores_for_overhead / seconds_of(cost_of_record());
  // A sudden flood must get large batches before it has built a queue.
  const double change = std::min(rate, most) - records_per_s_;
  const bool is_flood = change > most / 16;
  records_per_s_ += change / (is_flood ? 3 : 8);
}

// A large batch fills its origin's link for a while, and so makes queues of its own. A gap of half
// the time in queues would keep those alive.
Duration Cadence::batch_gap() const {
  const Duration for_queueing = std::min(batches_.get() / 3, kLongestGapForQueueing);
  return couriers() > 0 ? for_queueing : std::max(gap_without_couriers(), for_queueing);
}

Duration Cadence::gap_without_couriers() const {
  return std::min(gap_for(kCostOfBody * context_.size(), cores_for_overhead()), kLongestBatchGap);
}

// With couriers, nearly every record has a body of its own. So they suit the rates at which that is
// too dear without them, and cheap with them: over half of the budget, and under half. At higher
// rates batches fill quickly anyway.
size_t Cadence::couriers() const {
  const double bodies_per_core = records_per_s_ / cores_for_overhead();
  if (gap_without_couriers() < kLeastGapForCouriers ||
      bodies_per_core * seconds_of(kCostOfBody) < 0.5 ||
      bodies_per_core * seconds_of(kCostOfCouriersBody) > 0.5) {
    return 0;
  }
  const Duration turn = broadcast_gap_per_voter() * context_.size();
  return std::ceil(records_per_s_ * seconds_of(turn) / kRecordsForCourier);
}

Duration Cadence::courier_wait() const {
  return std::min(gap_without_couriers() / 5, kLongestBroadcastGap);
}

Duration Cadence::longest_detour() const { return gap_without_couriers() * 2 / 3; }

Duration Cadence::broadcast_gap_per_voter() const {
  const Policy& policy = context_.setup.policy;
  const Duration for_followers = gap_for(kCostOfEntry, kShareForEntries * cores_for_overhead());
  const Duration for_leader = gap_for(kCostOfFollower * context_.size(), policy.cores_for_leading);
  const Duration gap =
      std::min(std::max({for_followers, for_leader, entries_.get() / 2}), kLongestBroadcastGap);
  return std::max(gap / context_.size(), policy.order.pace_per_voter);
}

double Cadence::cores_for_overhead() const {
  const Policy& policy = context_.setup.policy;
  const double for_records = records_per_s_ * seconds_of(cost_of_record());
  return std::max(policy.cores_for_overhead - for_records, policy.least_cores_for_overhead);
}

Duration Cadence::cost_of_record() const {
  const BodyRules& rules = context_.rules;
  const ValidatorId verifiers =
      rules.everyone_verifies() ? context_.size() : rules.signers_needed();
  return kCostOfCarryingRecord + kCostOfProof * verifiers / context_.size();
}

}  // namespace pledger::validator
