#include "validator/pace.h"

namespace pledger::validator {
namespace {

// Measured CPU time on a follower: two signature checks and a message for a body; two messages, a
// sync and the waking of three threads for an entry.
constexpr Duration kCostOfBody = 200us;
constexpr Duration kCostOfEntry = 250us;
constexpr double kShareForEntries = 0.125;

// Arrivals bunch by chance, and at light load none should wait for that.
constexpr int kBurstOfBatches = 8;
constexpr Duration kLongestBatchGap = 200ms;
// For a validator with a fraction of a core. Any longer, and wallets take the wait for overload.
constexpr Duration kLongestLeastBatchGap = 360ms;
constexpr Duration kLongestEntryGap = 30ms;

Duration gap_for(Duration cost, double cores) {
  return std::chrono::duration_cast<Duration>(cost / cores);
}

}  // namespace

Pace pace_of_batches(const Context& context) {
  const Duration gap =
      gap_for(kCostOfBody * context.size(), context.setup.policy.cores_for_overhead);
  const Duration least = std::min(gap, kLongestLeastBatchGap);
  return {least, std::max(least, kLongestBatchGap), kBurstOfBatches};
}

// The core spaces its broadcasts, so entries need no least gap of their own.
Pace pace_of_entries() { return {Duration{}, kLongestEntryGap, 1}; }

Duration broadcast_gap_per_voter(const Context& context) {
  const Policy& policy = context.setup.policy;
  const Duration gap = gap_for(kCostOfEntry, kShareForEntries * policy.cores_for_overhead);
  return std::max(std::min(gap, kLongestEntryGap) / context.size(), policy.order.pace_per_voter);
}

}  // namespace pledger::validator
