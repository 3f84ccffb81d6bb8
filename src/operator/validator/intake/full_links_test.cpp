// More transactions than the links between regions carry. Times are virtual.
#include <gtest/gtest.h>

#include <ranges>

#include "validator/testing/region_links.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

class ThreeRegions {
 public:
  struct Seen {
    size_t committed = 0;
    size_t busy = 0;
    Duration longest_wait{};
    uint64_t bytes = 0;  // On the fullest link.
  };

  ThreeRegions() {
    story.loop.run_for(10s);  // The lead finds its place.
    offer(10, 2s);
  }

  // Each validator gets the same share, and a record that is refused is not sent again.
  Seen offer(int per_second, Duration span) {
    seen_ = {};
    links.bytes_sent.clear();
    for (const Instant end = story.loop.now() + span; story.loop.now() < end;) {
      if (story.loop.now() >= anchored_at_ + 1s) {
        anchor_ = story.newest_anchor(0);
        anchored_at_ = story.loop.now();
      }
      story.cluster.call(calls_++ % story.cluster.size(), story.transaction(anchor_),
                         [this, sent = story.loop.now()](const protocol::Reply& reply) {
                           seen_.committed += is_committed(reply) ? 1 : 0;
                           seen_.busy += reply.answer == protocol::Answer::busy ? 1 : 0;
                           seen_.longest_wait =
                               std::max(seen_.longest_wait, story.loop.now() - sent);
                         });
      story.loop.run_for(Duration(1s) / per_second);
    }
    seen_.bytes = std::ranges::max(links.bytes_sent | std::views::values);
    return seen_;
  }

  Story story{6, 2, Policy{}};
  RegionLinks links{story, {0, 0, 1, 1, 2, 2}};

 private:
  Seen seen_;
  size_t calls_ = 0;
  ledger::Anchor anchor_;
  Instant anchored_at_ = Instant::min();
};

TEST(FullLinks, APeakCommitsWhatTheyCarryWithNoElectionAndLeavesNoBacklog) {
  constexpr int kCarried = 40;
  ThreeRegions regions;
  const ThreeRegions::Seen wide = regions.offer(kCarried, 4s);
  EXPECT_EQ(wide.busy, 0);
  regions.links.bytes_per_s = wide.bytes / 4;
  const order::Term term = regions.story.status(0).order.term;

  regions.offer(3 * kCarried, 5s);
  const ThreeRegions::Seen peak = regions.offer(3 * kCarried, 8s);
  EXPECT_GE(peak.committed, 8 * kCarried * 8 / 10);
  EXPECT_GT(peak.busy, 0);
  EXPECT_LT(peak.longest_wait, 1500ms);

  regions.offer(kCarried / 2, 1s);
  const ThreeRegions::Seen after = regions.offer(kCarried / 2, 2s);
  EXPECT_EQ(after.busy, 0);
  EXPECT_LT(after.longest_wait, 400ms);
  EXPECT_EQ(regions.story.status(0).order.term, term);
}

TEST(FullLinks, NarrowingThemNeverRaisesTheBytesSent) {
  const uint64_t needed = ThreeRegions().offer(80, 4s).bytes;
  uint64_t before = needed;
  for (const uint64_t percent : {70, 45, 25}) {
    ThreeRegions regions;
    const uint64_t carried = needed * percent / 100;
    regions.links.bytes_per_s = carried / 4;
    regions.offer(80, 3s);
    const uint64_t bytes = regions.offer(80, 4s).bytes;
    EXPECT_LE(bytes, before) << percent;
    EXPECT_LT(bytes, carried * 5 / 4) << percent;
    before = carried;
  }
}

TEST(FullLinks, TheLimitEndsOnceTheyAreWideAgain) {
  ThreeRegions regions;
  regions.links.bytes_per_s = regions.offer(30, 2s).bytes / 2;
  EXPECT_GT(regions.offer(90, 4s).busy, 0);
  regions.links.bytes_per_s = 0;
  regions.offer(90, 2s);
  EXPECT_EQ(regions.offer(90, 2s).busy, 0);
  regions.story.loop.run_for(20s);
  EXPECT_EQ(regions.offer(2000, 100ms).busy, 0);
}

TEST(FullLinks, LostPacketsOnWideOnesHoldNothingBack) {
  ThreeRegions regions;
  regions.links.lost_in_thousand = 30;
  regions.offer(100, 8s);
  const ThreeRegions::Seen lossy = regions.offer(100, 8s);
  EXPECT_EQ(lossy.busy, 0);
  EXPECT_GE(lossy.committed, 750);
}

}  // namespace
}  // namespace pledger::validator::testing
