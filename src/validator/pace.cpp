#include "validator/pace.h"

namespace pledger::validator {
namespace {

// Measured CPU time on a follower: two signature checks and a message for a body; two messages, a
// sync and the waking of three threads for an entry.
constexpr Duration kCostOfBody = 200us;
constexpr Duration kCostOfEntry = 250us;
constexpr double kShareForEntries = 0.125;

constexpr Duration kLongestBatchGap = 200ms;
constexpr Duration kLongestEntryGap = 30ms;

Duration gap_for(Duration cost, double cores) {
  return std::chrono::duration_cast<Duration>(cost / cores);
}

}  // namespace

Pace pace_of_batches(const Context& context) {
  const Duration gap =
      gap_for(kCostOfBody * context.size(), context.setup.policy.cores_for_overhead);
  return {std::min(gap, kLongestBatchGap), kLongestBatchGap};
}

// Entries closer than the core's own broadcasts would only add syncs.
Pace pace_of_entries(const Context& context) {
  const Policy& policy = context.setup.policy;
  const Duration gap = std::max(gap_for(kCostOfEntry, kShareForEntries * policy.cores_for_overhead),
                                policy.order.pace_per_voter * context.size());
  return {std::min(gap, kLongestEntryGap), kLongestEntryGap};
}

}  // namespace pledger::validator
