// A validator that starts with a damaged seal after its checkpoint, beside one with another
// history.
#include <gtest/gtest.h>

#include "store/archive.h"
#include "store/names.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

// Validator 2 has one history, 0 and 1 have another, and all three are down.
class DamagedTail : public ::testing::Test {
 protected:
  static Policy without_checkpoints() {
    Policy policy = tiny_policy();
    policy.sizes.checkpoint_nullifiers = 1 << 20;
    return policy;
  }

  void SetUp() override {
    ASSERT_TRUE(story_.fill_seals(story_.leader(), 20));
    fork_ = story_.fork(2);
    other_seal_ = seal_at(2, fork_ + 5);
    ASSERT_TRUE(seal_at(0, fork_ + 5) && seal_at(2, fork_ + 5));
    for (auto number = fork_; number <= fork_ + 5; ++number)
      true_seals_.push_back(seal_at(0, number));
  }

  std::optional<ledger::SealFiles> seal_at(ValidatorId id, ledger::SealNumber number) {
    store::MemoryFileSystem disk = story_.cluster.disk(id);
    const auto seal = store::Archive::open(disk).value()->read(number);
    return seal ? std::optional(*seal) : std::nullopt;
  }

  // Only the two of them run at first.
  void start_0_beside_2() {
    for (const ValidatorId id : {0, 2}) story_.cluster.start(id);
    story_.loop.run_for(10s);
  }

  void expect_the_true_history_at(const std::vector<ValidatorId>& ids) {
    story_.loop.run_for(60s);
    for (const ValidatorId id : ids) {
      for (size_t at = 0; at < true_seals_.size(); ++at) {
        EXPECT_TRUE(seal_at(id, fork_ + at) == true_seals_[at]) << id << " at " << at;
      }
    }
    EXPECT_TRUE(seal_at(2, fork_ + 5) == other_seal_);
  }

  // The operators choose the history of validator 1.
  void go_on_without_the_other_history() {
    EXPECT_TRUE(story_.status(0).has_diverged && story_.status(2).has_diverged);
    for (const ValidatorId id : {0, 2}) story_.cluster.kill(id);
    ASSERT_TRUE(story_.cluster.disk(0).remove(store::kRivalsName));
    for (const ValidatorId id : {0, 1}) story_.cluster.start(id);
    expect_the_true_history_at({0, 1});
  }

  Story story_{3, 2, without_checkpoints()};
  ledger::SealNumber fork_ = 1;                               // The first seal that differs.
  std::vector<std::optional<ledger::SealFiles>> true_seals_;  // From that one on.
  std::optional<ledger::SealFiles> other_seal_;
};

TEST_F(DamagedTail, TheFirstSealThatDiffersIsNotTakenFromTheOtherHistory) {
  story_.rot_seal(0, fork_);
  start_0_beside_2();
  EXPECT_FALSE(seal_at(0, fork_));
  go_on_without_the_other_history();
}

TEST_F(DamagedTail, ASoundSealIsNotGivenUpOnOnePeersWord) {
  story_.rot_seal(0, fork_ - 6);
  start_0_beside_2();
  EXPECT_TRUE(seal_at(0, fork_) == true_seals_.front());
  go_on_without_the_other_history();
}

TEST_F(DamagedTail, TheOneWithTheOtherHistoryKeepsIt) {
  story_.rot_seal(2, fork_);
  for (const ValidatorId id : story_.cluster.all()) story_.cluster.start(id);
  expect_the_true_history_at({0, 1});
  EXPECT_FALSE(seal_at(2, fork_));
}

TEST_F(DamagedTail, OneThatHasCopiedTheOtherHistoryMakesNoMajorityForIt) {
  story_.cluster.disk(0) = {};
  start_0_beside_2();
  ASSERT_TRUE(seal_at(0, fork_ + 5) && seal_at(0, fork_) == seal_at(2, fork_));
  story_.cluster.start(1);
  expect_the_true_history_at({1});
}

TEST_F(DamagedTail, TwoInARowAreNotTakenFromTheOtherHistory) {
  story_.rot_seal(0, fork_);
  story_.rot_seal(0, fork_ + 1);
  start_0_beside_2();
  EXPECT_FALSE(seal_at(0, fork_));
  EXPECT_TRUE(seal_at(0, fork_ + 2) == true_seals_.at(2));
  go_on_without_the_other_history();
}

}  // namespace
}  // namespace pledger::validator::testing
