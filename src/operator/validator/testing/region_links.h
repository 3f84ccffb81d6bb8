// Regions whose links carry only so much. Times are virtual.
#pragma once

#include <map>

#include "validator/testing/story.h"
#include "validator/timing.h"

namespace pledger::validator::testing {

// All that one region sends to another waits in one queue, which loses nothing.
class RegionLinks {
 public:
  static constexpr Duration kOneWay = std::chrono::milliseconds(50);

  RegionLinks(Story& story, std::vector<int> region_by_id)
      : story_(story), region_by_id_(std::move(region_by_id)) {
    story.cluster.set_network(std::bind_front(&RegionLinks::carry, this));
  }

  uint64_t bytes_per_s = 0;  // Of each link. Zero for no limit.
  std::map<std::pair<int, int>, uint64_t> bytes_sent;

 private:
  Duration carry(ValidatorId from, ValidatorId to, ByteView message) {
    const std::pair link(region_by_id_[from], region_by_id_[to]);
    if (link.first == link.second) return std::chrono::milliseconds(1);
    bytes_sent[link] += message.size();
    const Instant now = story_.loop.now();
    Instant& free_at = free_at_[link];
    free_at = std::max(free_at, now);
    if (bytes_per_s > 0) free_at += time_to_move(message.size(), bytes_per_s);
    return free_at - now + kOneWay;
  }

  Story& story_;
  std::vector<int> region_by_id_;
  std::map<std::pair<int, int>, Instant> free_at_;
};

}  // namespace pledger::validator::testing
