#include "wallet/link/lone_words.h"

#include <gmock/gmock.h>

namespace pledger::wallet {
namespace {

// Validator 0 has said 1,000, which the feed has not shown.
class ALoneWord : public ::testing::Test {
 protected:
  ALoneWord() {
    words.add(
        0, now, 1000, [](ledger::Position) { return false; },
        [this](const protocol::Reply& reply) { corrections.push_back(reply.receipt.position); });
  }
  void hear(uint32_t validator, ledger::Position position, Duration asked_earlier = {}) {
    words.hear(validator, now - asked_earlier, {.receipt = {.position = position}});
  }

  const Instant now{std::chrono::seconds(9)};
  LoneWords words;
  std::vector<ledger::Position> corrections;
};

TEST_F(ALoneWord, GivesWayOnlyToTwoOthersThatWereAskedLater) {
  hear(0, 5);
  hear(2, 5, std::chrono::seconds(1));
  hear(1, 8);
  hear(1, 7);
  EXPECT_THAT(corrections, ::testing::IsEmpty());
  hear(2, 0);
  EXPECT_THAT(corrections, ::testing::ElementsAre(8));
}

TEST_F(ALoneWord, StandsOnceAnotherHasSaidAsMuch) {
  hear(1, 1000);
  hear(2, 7);
  hear(3, 7);
  EXPECT_THAT(corrections, ::testing::IsEmpty());
  EXPECT_FALSE(words.has_any());
}

}  // namespace
}  // namespace pledger::wallet
