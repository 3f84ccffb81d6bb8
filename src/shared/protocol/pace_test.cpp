#include "protocol/pace.h"

#include <gtest/gtest.h>

#include "protocol/pace_setter.h"

namespace pledger::protocol {
namespace {

using namespace std::chrono_literals;

TEST(Pace, AnUnreadableHeaderIsNoPaceAndAHugeOneIsBounded) {
  EXPECT_EQ(read_pace(write_pace(750ms)), 750ms);
  EXPECT_EQ(read_pace(write_pace(1h)), kSlowestPace);
  for (const char* header : {"", "-5", "1.5", "soon", "99999999999999999999"})
    EXPECT_EQ(read_pace(header), 0s) << header;
}

TEST(Pace, ARelayCannotMakeUpOrMoveAValidatorsPace) {
  const crypto::Key key = crypto::random_key();
  const std::string header = encrypt_pace(key, 750ms);
  EXPECT_EQ(open_pace(key, header), 750ms);
  EXPECT_EQ(open_pace(crypto::random_key(), header), 0s);
  EXPECT_EQ(open_pace(key, write_pace(750ms)), 0s);
  EXPECT_EQ(open_pace(key, encrypt_pace(key, 1h)), kSlowestPace);
}

class ValidatorPaceTest : public ::testing::Test {
 protected:
  // A hundred calls a second, of which `refused` in each ten are answered `busy`.
  Duration after(Duration span, ValidatorPace::Verifiers verifiers, int refused = 0) {
    for (int call = 0; call < span / 10ms; ++call) {
      pace.on_call(now += 10ms, verifiers);
      call % 10 < refused ? pace.on_refused() : pace.on_judged();
    }
    return pace.pace();
  }

  ValidatorPace pace;
  Instant now{1h};
};

TEST_F(ValidatorPaceTest, ItIsZeroWithCapacityToSpareAndRisesBeforeAnyQueue) {
  EXPECT_EQ(after(10s, {.share_in_use = 0.15}), 0s);
  EXPECT_GT(after(1s, {.share_in_use = 0.7}), 200ms);
  EXPECT_LT(after(1min, {.share_in_use = 0.7}), 400ms);
}

TEST_F(ValidatorPaceTest, VerifiersThatAreAThirdUsedSlowNobody) {
  EXPECT_EQ(after(10s, {.share_in_use = 0.33}), 0s);
}

TEST_F(ValidatorPaceTest, RefusalsSlowItFurtherAndAreSoonForgotten) {
  EXPECT_GT(after(20s, {.share_in_use = 1}, 7), 2s);
  EXPECT_LT(after(3s, {.share_in_use = 0.1}), 150ms);
  EXPECT_EQ(after(3s, {.share_in_use = 0.1}), 0s);
}

TEST_F(ValidatorPaceTest, OneCallAfterAQuietSpellDoesNotSetIt) {
  after(20s, {.share_in_use = 1}, 7);
  pace.on_call(now += 1min, {.share_in_use = 1, .backlog = 1s});
  EXPECT_LT(pace.pace(), 200ms);
}

}  // namespace
}  // namespace pledger::protocol
