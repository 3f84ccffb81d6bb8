// A validator's memory must not grow with the ledger's age.
#include <gtest/gtest.h>

#include "testing/live_heap.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

// Nullifiers wait in memory for a checkpoint, which by default may take 4,096 seals.
constexpr size_t kSealsInCheckpoint = 100;
// The feed keeps 256.
constexpr size_t kSealsToFillCaches = 300;
constexpr size_t kLaterSeals = 400;
// Two things have not reached their bounds by then: the marks of the last 4,096 entries, and the
// nullifiers' filters. They take about 290 bytes for each seal here, and a transaction has 3,000.
constexpr size_t kMostBytesForEachSeal = 350;

// What ending it frees. Its disk is in memory too, and stays.
size_t memory_of(Story& story, ValidatorId id) {
  const size_t before = pledger::testing::live_heap_bytes();
  story.cluster.kill(id);
  return before - pledger::testing::live_heap_bytes();
}

// Of the leader, and of a follower that is the origin and far from it.
std::array<size_t, 2> memory_after(size_t seals) {
  Story story(4, 2, {.sizes = {.checkpoint_seals = kSealsInCheckpoint}});
  const ValidatorId leader = story.leader();
  const ValidatorId origin = leader ^ 2;
  story.cluster.set_network(
      [](ValidatorId from, ValidatorId to, ByteView) { return from / 2 == to / 2 ? 1ms : 8ms; });
  EXPECT_TRUE(story.fill_seals(origin, seals) && story.settle());
  return {memory_of(story, leader), memory_of(story, origin)};
}

TEST(Memory, LevelsOffOnceTheCachesAreFull) {
  const auto early = memory_after(kSealsToFillCaches);
  const auto late = memory_after(kSealsToFillCaches + kLaterSeals);
  for (size_t which = 0; which < early.size(); ++which) {
    EXPECT_GT(early[which], kSealsToFillCaches * 1000) << "the measure must see the caches";
    EXPECT_LT(late[which], early[which] + kLaterSeals * kMostBytesForEachSeal);
  }
}

}  // namespace
}  // namespace pledger::validator::testing
