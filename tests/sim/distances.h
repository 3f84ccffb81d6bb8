// How far apart a run's machines are, if `pledger_sim` was given a file of regions.
#pragma once

#include <optional>

#include "regions/world.h"

namespace pledger::sim {

class Distances {
 public:
  using Place = regions::RegionId;

  // For all later runs in this process. Without it, there is one region and no distance.
  static void use(regions::World world);

  Distances(size_t founders, uint64_t seed);

  bool has_regions() const { return !validators_.empty(); }
  Duration between(Place from, Place to) const;  // One way.

  // A joiner is in the region of some founder.
  Place of_validator(size_t id) const;
  // Relays and wallets go by the members' shares, and the seed moves them.
  Place of_process(const std::string& name) const;

 private:
  uint64_t seed_;
  std::vector<Place> validators_;
  std::vector<Place> members_;
};

}  // namespace pledger::sim
