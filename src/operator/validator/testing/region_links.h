// Regions whose links carry only so much. Times are virtual.
#pragma once

#include <map>
#include <random>

#include "validator/testing/story.h"
#include "validator/timing.h"

namespace pledger::validator::testing {

// All that one region sends to another waits in one queue, which drops nothing. A packet that is
// lost on the way is sent again, and holds up those that follow it to the same peer.
class RegionLinks {
 public:
  static constexpr Duration kOneWay = std::chrono::milliseconds(50);
  static constexpr Duration kResentAfter = std::chrono::milliseconds(200);

  RegionLinks(Story& story, std::vector<int> region_by_id)
      : story_(story), region_by_id_(std::move(region_by_id)) {
    story.cluster.set_network(std::bind_front(&RegionLinks::carry, this));
  }

  uint64_t bytes_per_s = 0;  // Of each link. Zero for no limit.
  uint32_t lost_in_thousand = 0;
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
    Instant& resent_at = resent_at_[{from, to}];
    if (dice_() % 1000 < lost_in_thousand) resent_at = free_at + kResentAfter;
    return std::max(free_at, resent_at) - now + kOneWay;
  }

  Story& story_;
  std::vector<int> region_by_id_;
  std::map<std::pair<int, int>, Instant> free_at_;
  std::map<std::pair<ValidatorId, ValidatorId>, Instant> resent_at_;
  std::minstd_rand dice_;
};

}  // namespace pledger::validator::testing
