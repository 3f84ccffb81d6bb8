#include "wallet/file_pace.h"

#include <gtest/gtest.h>

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

size_t limit_after(FilePace& pace, Duration wait) {
  for (int verdict = 0; verdict < 1000; ++verdict) pace.on_verdict(wait);
  return pace.limit();
}

TEST(FilePace, GivesWayToAQueueButNotToDistance) {
  FilePace near;
  EXPECT_EQ(limit_after(near, 15ms), 512U);
  EXPECT_EQ(limit_after(near, 170ms), 32U);
  EXPECT_EQ(limit_after(near, 30ms), 512U);
  FilePace far;
  EXPECT_EQ(limit_after(far, 170ms), 512U);
}

}  // namespace
}  // namespace pledger::wallet
