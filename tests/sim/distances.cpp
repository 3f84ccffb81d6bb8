#include "sim/distances.h"

#include <numeric>

namespace pledger::sim {
namespace {

constexpr size_t kTurnsOfMembers = 100;

std::optional<regions::World>& given_regions() {
  static std::optional<regions::World> world;
  return world;
}

}  // namespace

void Distances::use(regions::World world) { given_regions() = std::move(world); }

Distances::Distances(size_t founders, uint64_t seed) : seed_(seed) {
  if (!given_regions()) return;
  validators_ = given_regions()->place_validators(founders);
  members_ = given_regions()->place_members(kTurnsOfMembers);
}

Duration Distances::between(Place from, Place to) const {
  return has_regions() ? given_regions()->round_trips[from][to] / 2 : Duration{};
}

Distances::Place Distances::of_validator(size_t id) const {
  return has_regions() ? validators_[id % validators_.size()] : 0;
}

// Names such as r0, r1 and r2 take consecutive turns, and so are mostly in different regions.
Distances::Place Distances::of_process(const std::string& name) const {
  return has_regions()
             ? members_[std::accumulate(name.begin(), name.end(), seed_) % members_.size()]
             : 0;
}

}  // namespace pledger::sim
