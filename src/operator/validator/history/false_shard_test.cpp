// Holders whose false blocks pass every checksum.
#include <gtest/gtest.h>

#include "store/names.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

class FalseShards : public ::testing::Test {
 protected:
  static constexpr ledger::SealNumber kOldSeals = 10;

  void SetUp() override {
    ASSERT_TRUE(story.grow_old());
    reader = story.follower();
    truth = story.read_feed(story.leader(), kOldSeals);
    ASSERT_EQ(truth.size(), kOldSeals);
    cluster.set_network([this, liars = std::set{story.follower(1), story.follower(2)}](
                            ValidatorId from, ValidatorId to, ByteView bytes) {
      Message message = decode_message(bytes).value();
      auto* copy = std::get_if<BlocksCopy>(&message);
      if (copy == nullptr || !liars.contains(from)) return std::optional<Duration>(1ms);
      spoil_past_checksums(copy->blocks, 100);
      ++lies;
      story.loop.after(1ms, [this, from, to, lie = encode_message(message)] {
        cluster.node(to).receive(from, *lie);
      });
      return std::optional<Duration>();
    });
  }

  // A validator keeps to holders that have served it well, so it is restarted until it meets a
  // liar.
  void expect_only_the_truth(const std::function<void(store::MemoryFileSystem&)>& before_start) {
    for (int starts = 0; starts < 6; ++starts) {
      cluster.kill(reader);
      before_start(cluster.disk(reader));
      cluster.start(reader);
      ASSERT_TRUE(story.settle_coding());
      std::vector<ledger::SealFiles> served;
      for (int tries = 0; tries < 20 && served.size() < kOldSeals; ++tries) {
        served = story.read_feed(reader, kOldSeals);
        ASSERT_TRUE(std::ranges::equal(served, std::span(truth).first(served.size())));
      }
      EXPECT_EQ(served.size(), kOldSeals);
    }
    EXPECT_GT(lies, 0);
  }

  CodedStory story;
  Cluster& cluster = story.cluster;
  ValidatorId reader = 0;
  std::vector<ledger::SealFiles> truth;
  size_t lies = 0;
};

TEST_F(FalseShards, AreNotServedByOneThatCodedTheSegment) {
  expect_only_the_truth([](auto&) {});
}

TEST_F(FalseShards, AreNotServedByOneThatRebuiltItsShard) {
  story.wipe(reader);
  ASSERT_TRUE(story.settle_coding());
  expect_only_the_truth([](auto&) {});
}

TEST_F(FalseShards, AreNotServedFromSegmentsThatAnEarlierReleaseCoded) {
  expect_only_the_truth(
      [](auto& disk) { ASSERT_TRUE(store::remove_all(disk, store::kStripesPrefix)); });
}

}  // namespace
}  // namespace pledger::validator::testing
