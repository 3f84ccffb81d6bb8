#include "cluster/note_values.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace pledger::cluster {
namespace {

using notes::Amount;

TEST(NoteValues, AddUpToTheTotalWithACentAtLeastInEach) {
  for (const Amount total : {Amount{}, Amount{7}, Amount{100}, Amount{101}, notes::kMaxAmount}) {
    for (const double spread : {0.0, kUsualSpread, kMaxSpread}) {
      const std::vector<Amount> values = note_values(total, 100, 1, spread);
      EXPECT_EQ(std::ssize(values), std::min<int64_t>(100, total.cents));
      EXPECT_EQ(std::accumulate(values.begin(), values.end(), Amount{}), total);
      EXPECT_TRUE(std::ranges::all_of(values, [](Amount value) { return value.cents >= 1; }));
    }
  }
}

TEST(NoteValues, NoSpreadGivesEqualValues) {
  EXPECT_EQ(note_values({900}, 3, 1, 0), std::vector(3, Amount{300}));
}

TEST(NoteValues, HalfHaveTheSpreadOfTheBenchmarksAmountsAndTheRestAreHalfAsLarge) {
  constexpr size_t kEach = 50'000;
  const std::vector<Amount> values = note_values({1'000'000'000'000}, 2 * kEach, 1);
  std::vector<Amount> amounts;
  Amount change;
  for (size_t i = 0; i < kEach; ++i) {
    amounts.push_back(values[2 * i]);
    change += values[2 * i + 1];
  }
  std::ranges::sort(amounts);
  const Amount median = amounts[kEach / 2];
  const Amount one_sigma_up = amounts[kEach * 841 / 1000];
  EXPECT_NEAR(std::log(one_sigma_up.cents) - std::log(median.cents), 1.5, 0.05);
  EXPECT_NEAR(change.cents / 1e12, 1.0 / 3, 0.02);
}

}  // namespace
}  // namespace pledger::cluster
