// Which region each validator and each member is in.
#pragma once

#include "bench/workload.h"
#include "regions/world.h"

namespace pledger::bench {

using regions::RegionId;

struct Placement {
  regions::World world;
  // Both are by id.
  std::vector<RegionId> validators;
  std::vector<RegionId> members;

  // The least wait there: a proof, and a round trip to a majority.
  Duration floor_of(RegionId region) const;
};

// A member is where its line says. Other banks, and other exporters, are spread by the shares.
Result<std::vector<RegionId>> place_members(const regions::World& world, const Workload& workload);

Result<std::vector<RegionId>> find_regions(const regions::World& world,
                                           std::span<const std::string> names);

}  // namespace pledger::bench
