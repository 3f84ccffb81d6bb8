#include <gtest/gtest.h>

#include <ranges>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

constexpr size_t kInABurst = 40;

ledger::AddToSum addend_of(int64_t amount) {
  const auto point = crypto::Point::generator_times(crypto::Scalar::of(amount));
  return {"sum", crypto::Ciphertext{point, point}.encode()};
}

// Two followers each take a burst at the same moment, so that one entry orders both batches.
class TwoBursts {
 public:
  explicit TwoBursts(ledger::Format format) : story(5, 2, tiny_policy(), format), format_(format) {}

  ledger::Transaction transaction(ledger::Transcript transcript = {},
                                  const std::optional<ledger::Anchor>& anchor = {}) {
    ledger::Transaction one = story.transaction(anchor, std::move(transcript));
    one.statement.format = format_;
    return story.proved(std::move(one));
  }

  void send(size_t follower, const ledger::Transaction& one) {
    story.cluster.call(story.follower(follower), one, [this, follower](protocol::Reply reply) {
      if (is_committed(reply)) origins[reply.receipt.position] = follower;
    });
  }

  size_t changes_of_origin() {
    for (size_t at = 0; at < 2 * kInABurst; ++at) send(at % 2, transaction());
    EXPECT_TRUE(story.settle());
    EXPECT_EQ(origins.size(), 2 * kInABurst);
    size_t changes = 0;
    for (const auto& [position, origin] : origins)
      changes += origins.contains(position + 1) && origins.at(position + 1) != origin;
    return changes;
  }

  bool sum_is(int64_t amount) {
    return is_committed(
        story.call(0, transaction({ledger::Equals{"sum", encode(addend_of(amount).addend)}})));
  }

  Story story;
  std::map<ledger::Position, size_t> origins;

 private:
  ledger::Format format_;
};

// By chance every second row has another origin than the one before it.
TEST(RowOrder, RowsThatOneValidatorTookTogetherDoNotStayTogether) {
  EXPECT_GT(TwoBursts(ledger::Format::v4).changes_of_origin(), kInABurst * 2 / 3);
}

TEST(RowOrder, Format3KeepsTheOrderThatRelease06Replays) {
  EXPECT_EQ(TwoBursts(ledger::Format::v3).changes_of_origin(), 1);
}

TEST(RowOrder, MixedBatchesAddEachCommitOnce) {
  TwoBursts bursts(ledger::Format::v4);
  for (size_t at = 0; at < kInABurst; ++at) {
    const ledger::Transaction twice = bursts.transaction({addend_of(1)});
    bursts.send(0, twice);
    bursts.send(1, twice);
    if (at == 0) bursts.send(2, twice);  // Alone in its batch, which then has no sum.
  }
  bursts.send(1, bursts.transaction({addend_of(1000)}, ledger::Anchor{}));
  ASSERT_TRUE(bursts.story.settle());
  EXPECT_EQ(bursts.origins.size(), kInABurst);
  EXPECT_TRUE(bursts.sum_is(kInABurst));
}

// An audit adds each amount in its row's turn, and must come to the same verdicts.
TEST(RowOrder, ARecordThatReadsASumSeesEveryRowBeforeIt) {
  TwoBursts bursts(ledger::Format::v4);
  ASSERT_TRUE(is_committed(bursts.story.call(0, bursts.transaction({addend_of(1)}))));
  ASSERT_TRUE(bursts.story.settle());
  for (size_t at = 0; at < kInABurst; ++at) {
    bursts.send(0, bursts.transaction({addend_of(1)}));
    bursts.send(1, bursts.transaction({ledger::Equals{"sum", encode(addend_of(1).addend)}}));
  }
  ASSERT_TRUE(bursts.story.settle());
  // A reader commits only before the first addition.
  EXPECT_TRUE(std::ranges::is_sorted(bursts.origins | std::views::values, std::greater()));
  EXPECT_TRUE(bursts.sum_is(kInABurst + 1));
}

}  // namespace
}  // namespace pledger::validator::testing
