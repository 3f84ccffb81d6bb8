#include "validator/batches/cadence.h"

#include "validator/batches/proof_checks.h"

namespace pledger::validator {
namespace {

// These costs are CPU time as measured on virtual machines, with their network's share.
// For each body, a validator receives one message and, on average, sends one.
constexpr Duration kCostOfBody = 300us;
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
  const double cores =
      static_cast<double>(ledger_end - last->second) * cost_of_record() / (now - last->first);
  // Seals that were fetched look like a flood, which should be forgotten soon.
  const double most = 4 * context_.setup.policy.cores_for_overhead;
  cores_for_records_ += (std::min(cores, most) - cores_for_records_) / 8;
}

Duration Cadence::batch_gap() const {
  const Duration affordable = gap_for(kCostOfBody * context_.size(), cores_for_overhead());
  return std::max(std::min(affordable, kLongestBatchGap),
                  std::min(batches_.get() / 2, kLongestGapForQueueing));
}

Duration Cadence::broadcast_gap_per_voter() const {
  const Policy& policy = context_.setup.policy;
  const Duration for_followers = gap_for(kCostOfEntry, kShareForEntries * cores_for_overhead());
  const Duration for_leader = gap_for(kCostOfFollower * context_.size(), policy.cores_for_leading);
  const Duration gap =
      std::min(std::max({for_followers, for_leader, entries_.get() / 2}), kLongestBroadcastGap);
  return std::max(gap / context_.size(), policy.order.pace_per_voter);
}

double Cadence::spare_share() const {
  return cores_for_overhead() / context_.setup.policy.cores_for_overhead;
}

double Cadence::cores_for_overhead() const {
  const Policy& policy = context_.setup.policy;
  return std::max(policy.cores_for_overhead - cores_for_records_, policy.least_cores_for_overhead);
}

Duration Cadence::cost_of_record() const {
  const BodyRules& rules = context_.rules;
  const ValidatorId verifiers =
      rules.everyone_verifies() ? context_.size() : rules.signers_needed();
  return kCostOfCarryingRecord + kCostOfProof * verifiers / context_.size();
}

}  // namespace pledger::validator
