#include <gtest/gtest.h>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

constexpr ValidatorId kInReturning = 4;
constexpr size_t kSealsMissed = 60;

// Validators 0 to 3 are one region, and the other five are another.
class AReturningRegion : public ::testing::Test {
 protected:
  AReturningRegion() {
    story.cluster.set_network(
        [this](ValidatorId from, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
          if (is_lost(from, bytes)) return std::nullopt;
          if ((from < kInReturning) == (to < kInReturning)) return 1ms;
          if (to < kInReturning && (is_a<SealCopies>(bytes) || is_a<Fragment>(bytes)))
            crossed_bytes += bytes.size();
          return 40ms;
        });
  }

  // Gives the bytes of the seals that they miss.
  size_t miss_seals(const std::vector<ValidatorId>& away) {
    story.loop.run_for(8s);
    for (const ValidatorId id : away) story.cluster.kill(id);
    EXPECT_TRUE(story.settle() && story.fill_seals(kInReturning, kSealsMissed));
    for (const ValidatorId id : away) story.cluster.start(id);
    return kSealsMissed * encoded_size(story.transaction());
  }

  std::function<bool(ValidatorId, ByteView)> is_lost = [](ValidatorId, ByteView) { return false; };
  size_t crossed_bytes = 0;
  Story story{9};
};

TEST_F(AReturningRegion, FetchesEachSealFromAbroadAboutOnce) {
  const size_t missed = miss_seals({0, 1, 2, 3});
  ASSERT_TRUE(story.settle(3s));
  EXPECT_GT(crossed_bytes, missed);
  EXPECT_LT(crossed_bytes, 2 * missed);
}

TEST_F(AReturningRegion, HasNoValidatorServeMoreThanTwoOthers) {
  const size_t missed = miss_seals({0, 1, 2, 3});
  std::map<ValidatorId, size_t> served;
  is_lost = [&](ValidatorId from, ByteView bytes) {
    if (from < kInReturning && (is_a<SealCopies>(bytes) || is_a<Fragment>(bytes)))
      served[from] += bytes.size();
    return false;
  };
  ASSERT_TRUE(story.settle(3s));
  EXPECT_GT(served[1], missed / 2);
  EXPECT_LT(served[0], missed * 5 / 2);
}

TEST_F(AReturningRegion, OfOneValidatorFetchesFromItsNeighbours) {
  const size_t missed = miss_seals({2});
  ASSERT_TRUE(story.settle(3s));
  EXPECT_LT(crossed_bytes, missed / 10);
}

TEST_F(AReturningRegion, DoesNotWaitLongForAFirstValidatorThatFetchesNothing) {
  is_lost = [](ValidatorId from, ByteView bytes) { return from == 0 && is_a<SealsWanted>(bytes); };
  miss_seals({0, 1, 2, 3});
  story.loop.run_for(6s);
  for (ValidatorId id = 1; id < kInReturning; ++id)
    EXPECT_EQ(story.status(id).seal, story.status(kInReturning).seal);
}

}  // namespace
}  // namespace pledger::validator::testing
