#include "order/quorum.h"

#include <gtest/gtest.h>

namespace pledger::order {
namespace {

TEST(Quorum, ATrustedMajorityIsEnough) {
  EXPECT_TRUE((Quorum{60, 29}.is_met_by({.all = 31, .trusted = 31})));
  EXPECT_FALSE((Quorum{60, 29}.is_met_by({.all = 30, .trusted = 30})));
}

TEST(Quorum, RecoveringVotersCountOnlyInTheLargerQuorum) {
  EXPECT_FALSE((Quorum{60, 29}.is_met_by({.all = 58, .trusted = 30})));
  EXPECT_TRUE((Quorum{60, 29}.is_met_by({.all = 59})));
  EXPECT_FALSE((Quorum{60, 9}.is_met_by({.all = 38})));
  EXPECT_TRUE((Quorum{60, 9}.is_met_by({.all = 39})));
  EXPECT_FALSE((Quorum{5, 2}.is_met_by({.all = 4, .trusted = 2})));
  EXPECT_TRUE((Quorum{5, 2}.is_met_by({.all = 5})));
}

TEST(Quorum, BlankDisksRaiseTheBar) {
  EXPECT_TRUE((Quorum{3, 1}.is_met_by({.all = 3, .blank = 1})));
  EXPECT_FALSE((Quorum{3, 1}.is_met_by({.all = 3, .trusted = 1, .blank = 2})));
  EXPECT_FALSE((Quorum{1, 0}.is_met_by({.all = 1, .blank = 1})));
}

TEST(Quorum, BlankDisksAreAddedToTheBoundUpToTheLargestMinority) {
  EXPECT_FALSE((Quorum{60, 9}.is_met_by({.all = 40, .blank = 2})));
  EXPECT_TRUE((Quorum{60, 9}.is_met_by({.all = 41, .blank = 2})));
  EXPECT_TRUE((Quorum{60, 29}.is_met_by({.all = 59, .blank = 2})));
}

TEST(Quorum, SupportCountsOnlyWithinItsRange) {
  std::vector<Support> supports{
      {Standing::trusted, 0, 4}, {Standing::trusted, 0, 9}, {Standing::recovering, 6, 9}};
  EXPECT_EQ((Quorum{3, 1}.highest_supported(supports)), 4);
  supports = {{Standing::recovering, 0, 4}, {Standing::trusted, 0, 9}, {Standing::blank, 6, 9}};
  EXPECT_EQ((Quorum{3, 1}.highest_supported(supports)), 0);
}

}  // namespace
}  // namespace pledger::order
