#include "wallet/sync/unread_rows.h"

#include <gtest/gtest.h>

#include "notes/watermark.h"

namespace pledger::wallet {
namespace {

TEST(UnreadRows, BelieveOnlyTheWatermarksOfARunThatIsTooLongForChance) {
  constexpr notes::MemberId kBank = 2;
  const CutsByBank anything{{kBank, notes::kMaxAmount}};
  UnreadRows rows;
  rows.add(0, Cue{kBank, notes::Amount{}});
  rows.add(1, Cue{kBank});
  rows.erase(1);
  for (ledger::Position position = 2; position < 2 + notes::kWatermarksThatConvince; ++position) {
    EXPECT_EQ(rows.unread_cuts(), anything);
    rows.add(position, Cue{kBank, notes::Amount{4}});
  }
  EXPECT_EQ(rows.unread_cuts(), anything);
  rows.erase_before(2);
  EXPECT_EQ(rows.unread_cuts(), (CutsByBank{{kBank, {4 * notes::kWatermarksThatConvince}}}));
  rows.add(20, Cue{kBank});
  EXPECT_EQ(rows.unread_cuts(), anything);
  rows.add(21, std::nullopt);
  EXPECT_FALSE(rows.unread_cuts());
}

}  // namespace
}  // namespace pledger::wallet
