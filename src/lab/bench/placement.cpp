#include "bench/placement.h"

#include <fmt/format.h>

#include "proof/mock.h"

namespace pledger::bench {

Duration Placement::floor_of(RegionId region) const {
  return std::chrono::ceil<Duration>(proof::kProvingCost) +
         world.round_trip_to_majority(region, validators);
}

Result<std::vector<RegionId>> place_members(const regions::World& world, const Workload& workload) {
  std::vector<RegionId> homes(workload.opening.members.size());
  const std::vector<RegionId> turns = world.place_members(homes.size());
  size_t banks = 0;
  size_t exporters = 0;
  for (MemberId party = 0; party < homes.size(); ++party) {
    const auto given = workload.regions.find(party);
    const Result<RegionId> home = given != workload.regions.end()
                                      ? world.find(given->second)
                                      : turns[workload.is_bank(party) ? banks++ : exporters++];
    if (!home) {
      return fail("bad_workload", fmt::format("the workload's member {}: {}",
                                              workload.name_of(party), home.error().message));
    }
    homes[party] = *home;
  }
  return homes;
}

Result<std::vector<RegionId>> find_regions(const regions::World& world,
                                           std::span<const std::string> names) {
  std::vector<RegionId> found;
  for (const std::string& name : names)
    PLEDGER_TRY(world.find(name).map([&](RegionId region) { found.push_back(region); }));
  return found;
}

}  // namespace pledger::bench
