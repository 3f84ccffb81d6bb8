#include "net/spare_bodies.h"

#include <gtest/gtest.h>

namespace pledger::net {
namespace {

// No new buffer has such a capacity, so it shows which one was given.
constexpr size_t kOddSize = 1'000'003;

TEST(SpareBodies, ABodyIsUsedAgainOnlyOnceItsLastOwnerHasLetGo) {
  SharedBytes body = share_until_spare(Bytes(kOddSize, 7));
  EXPECT_NE(room_for_body(900'000).capacity(), kOddSize);
  EXPECT_EQ(*body, Bytes(kOddSize, 7));
  body.reset();
  EXPECT_GT(room_for_body(kOddSize + 1).capacity(), kOddSize);
  EXPECT_LT(room_for_body(100'000).capacity(), kOddSize);
  const Bytes again = room_for_body(900'000);
  EXPECT_EQ(again.capacity(), kOddSize);
  EXPECT_TRUE(again.empty());
}

TEST(SpareBodies, OneThatNobodyTakesIsFreed) {
  share_until_spare(Bytes(kOddSize));
  for (int reply = 0; reply < 300; ++reply) share_until_spare(Bytes(100));
  EXPECT_NE(room_for_body(900'000).capacity(), kOddSize);

  share_until_spare(Bytes(kOddSize));
  for (int reply = 0; reply < 4; ++reply) share_until_spare(Bytes(8 << 20));
  EXPECT_NE(room_for_body(900'000).capacity(), kOddSize);
}

}  // namespace
}  // namespace pledger::net
