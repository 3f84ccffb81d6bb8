#include "service/clerks/sessions.h"

#include <gtest/gtest.h>

#include "service/clerks/throttle.h"
#include "testing/virtual_loop.h"

namespace pledger::service {
namespace {

using namespace std::chrono_literals;

TEST(Sessions, EndWhenIdleAndWhenOldHoweverBusy) {
  testing::VirtualLoop loop;
  Sessions sessions(loop);
  const std::string idle = sessions.begin("a");
  const std::string busy = sessions.begin("b");
  for (int step = 0; step < 36; ++step) {
    loop.run_for(20min);
    EXPECT_EQ(sessions.resume(busy), "b");
    if (step == 1) {
      EXPECT_EQ(sessions.resume(idle), std::nullopt);
    }
  }
  loop.run_for(1s);
  EXPECT_EQ(sessions.resume(busy), std::nullopt);
  EXPECT_EQ(sessions.why_ended(busy), "it had lasted 12 hours");
}

TEST(Sessions, OneTooManyEndsOnlyThatClerksOldest) {
  testing::VirtualLoop loop;
  Sessions sessions(loop);
  const std::string others = sessions.begin("other");
  std::vector<std::string> own;
  while (own.size() <= Sessions::kMaxPerClerk) {
    loop.run_for(1s);
    own.push_back(sessions.begin("a"));
  }
  EXPECT_EQ(sessions.resume(own[0]), std::nullopt);
  EXPECT_EQ(sessions.resume(own[1]), "a");
  EXPECT_EQ(sessions.resume(others), "other");
}

TEST(Throttle, AllowsAboutAGuessAMinuteAndForgivesASuccess) {
  testing::VirtualLoop loop;
  Throttle throttle(loop);
  int guesses = 0;
  for (int second = 0; second < 3600; ++second) {
    guesses += throttle.admit("a", "here") == 0s;
    loop.run_for(1s);
  }
  EXPECT_GT(guesses, 60);
  EXPECT_LT(guesses, 70);
  EXPECT_EQ(throttle.admit("b", "here"), 0s);
  throttle.on_success("a", "here");
  EXPECT_EQ(throttle.admit("a", "here"), 0s);
}

TEST(Throttle, AGuesserMakesNoOtherSourceWaitAndGainsLittleByMoving) {
  testing::VirtualLoop loop;
  Throttle throttle(loop);
  while (throttle.admit("a", "guesser") == 0s) continue;
  EXPECT_EQ(throttle.admit("a", "clerk"), 0s);
  throttle.on_success("a", "clerk");
  EXPECT_GT(throttle.admit("a", "guesser"), 0s);

  size_t guesses = 0;
  for (int address = 0; address < 1000; ++address) {
    guesses += throttle.admit("a", std::to_string(address)) == 0s;
  }
  EXPECT_LT(guesses, Throttle::kMaxAddressesPerName + Throttle::kFreeAttempts);
  EXPECT_EQ(throttle.admit("a", std::string(Throttle::kFamiliar)), 0s);
}

}  // namespace
}  // namespace pledger::service
