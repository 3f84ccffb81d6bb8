// A file of regions, such as bench/regions.json. docs/developers/bench.md describes it.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/loop.h"
#include "base/result.h"

namespace pledger::regions {

using RegionId = uint32_t;  // A region's place in the file.

// Each pair of regions takes two threads and two devices.
inline constexpr size_t kMostRegions = 16;

struct Region {
  std::string name;
  // Both are weights, which need not add up to anything.
  double validators = 0;
  double members = 0;
};

struct World {
  std::vector<Region> regions;
  std::vector<std::vector<Duration>> round_trips;

  size_t size() const { return regions.size(); }
  const std::string& name_of(RegionId region) const { return regions.at(region).name; }
  Result<RegionId> find(std::string_view name) const;

  // The region of each of so many validators. A region's validators have consecutive ids.
  std::vector<RegionId> place_validators(size_t count) const;
  // The same for members. The regions take turns, so that each gets busy members and quiet ones.
  std::vector<RegionId> place_members(size_t count) const;
  // From a region to the nearest majority of these validators, and back.
  Duration round_trip_to_majority(RegionId from, std::span<const RegionId> validators) const;
};

Result<World> parse_world(std::string_view text);
Result<World> read_world(const std::filesystem::path& file);

}  // namespace pledger::regions
