#include "notes/watermark.h"

#include <gtest/gtest.h>

#include <set>

namespace pledger::notes {
namespace {

struct Watermarks : ::testing::Test {
  static constexpr ledger::SealNumber kAnchor = 1000;

  static TagKey key_of(uint8_t byte) { return TagKey(Blob<16, TagKeyTag>{{byte}}); }
  ledger::Hint hint_of(uint32_t own, uint32_t peer) const {
    return {kAnchor, hint_part(own_key, kAnchor, own), hint_part(pairs_key, kAnchor, peer)};
  }

  TagKey own_key = key_of(1);
  TagKey pairs_key = key_of(2);
};

TEST_F(Watermarks, AreNeverBelowTheCutAndOnlyThePairReadsThem) {
  std::set<uint16_t> taken;
  for (const int64_t cents : {0L, 1L, 2L, 4L, 5L, 1'000'000L, 1L << 58, kMaxAmount.cents}) {
    for (uint32_t peer = 0; peer < kPeerCounters; ++peer) {
      const auto own = Watermark(pairs_key, kAnchor, peer, {cents})
                           .own_counter(own_key, 0, std::vector(taken.begin(), taken.end()));
      EXPECT_TRUE(taken.insert(own.value()).second);
      const Amount read = read_watermark(pairs_key, kAnchor + 3, hint_of(*own, peer)).value();
      EXPECT_GE(read.cents, cents);
      EXPECT_LE(read.cents, 4 * cents);
      EXPECT_FALSE(read_watermark(key_of(3), kAnchor + 3, hint_of(*own, peer)));
    }
  }
}

TEST_F(Watermarks, AreRareByChance) {
  int watermarked = 0;
  for (uint32_t own = 0; own < kUnsoughtCounters; ++own)
    watermarked += read_watermark(pairs_key, kAnchor + 1, hint_of(own, 0)) ? 1 : 0;
  EXPECT_NEAR(watermarked, kUnsoughtCounters / 128.0, 120);
}

}  // namespace
}  // namespace pledger::notes
