#include <gtest/gtest.h>

#include "consortium/testing/test_ledger.h"

namespace pledger::consortium {
namespace {

using notes::Amount;
using pool::Balances;

TEST(TestGenesis, IsFoundByAnOrdinaryScanInEightNotesASide) {
  const TestLedger ledger(sample_consortium(pool::kOpeningNotes));
  const Restored mill = ledger.restore(kMill);
  EXPECT_EQ(mill.balances, (Balances{{70'000}, {30'000}, {30'000}}));
  EXPECT_EQ(mill.history.size(), 6U);
  EXPECT_EQ(mill.unspent.size(), 16U);
  Balances sum;
  for (const auto& [id, piece] : mill.unspent) sum += piece.balances;
  EXPECT_EQ(sum, mill.balances);
  EXPECT_EQ(mill.unspent.begin()->second.balances.room, Amount{70'000 / 8});
  EXPECT_EQ(ledger.restore(kAlder).balances, (Balances{{900'000}}));
  EXPECT_EQ(ledger.state()->capacity(), Amount{1'750'000});
}

TEST(TestGenesis, OpensTinyEmptyAndScatteredBalances) {
  TestConsortium consortium = sample_consortium(pool::kOpeningNotes);
  consortium.limits = {{"mill", "alder", {3}, {1}}, {"mill", "birch", {1}}};
  consortium.members[kCedar].small_notes = 101;
  const TestLedger ledger(make_test_genesis(sample_charter(), consortium, 4).value());
  EXPECT_EQ(ledger.restore(kMill).balances, (Balances{{3}, {1}, {1}}));
  EXPECT_TRUE(ledger.restore(kPress).history.empty());
  EXPECT_EQ(ledger.restore(kCedar).unspent.size(), 101U);
  EXPECT_EQ(ledger.restore(kCedar).balances, (Balances{{250'000}}));
}

TEST(TestGenesis, RefusesWhatDoesNotAddUp) {
  for (const TestLimit& limit :
       {TestLimit{"mill", "cedar", {250'001}}, TestLimit{"mill", "cedar", {5}, {6}},
        TestLimit{"mill", "press", {5}}, TestLimit{"nobody", "cedar", {5}}}) {
    TestConsortium consortium = sample_consortium();
    consortium.limits.push_back(limit);
    EXPECT_EQ(make_test_genesis(sample_charter(), consortium).error().code, "bad_consortium");
  }
  EXPECT_FALSE(make_test_genesis({.name = "real"}, sample_consortium()));
}

}  // namespace
}  // namespace pledger::consortium
