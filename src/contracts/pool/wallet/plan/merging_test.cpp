#include <gtest/gtest.h>

#include "contracts/pool/wallet/plan/merging.h"
#include "contracts/pool/wallet/plan/testing/party.h"

namespace pledger::wallet::plan {
namespace {

constexpr size_t kHoard = 16'000;

void open_hoard(Party& party) {
  for (int note = 0; note < 4; ++note) party.rehearsal.open({pool::as_room({40'000}), kHoard / 4});
}

TEST(Merging, SixteenThousandSmallPiecesAreDrawnInSixRounds) {
  Party party;
  open_hoard(party);
  party.draw(160'000);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.refused, 0U);
  EXPECT_LE(party.slowest_single, rounds(6));
  EXPECT_LT(party.rehearsal.counts().proofs, 3'220U);
}

TEST(Merging, TheWholeBalanceAfterHundredsOfGrantsTakesThreeRounds) {
  Party party;
  const auto amounts = uneven_amounts(500);
  for (const int64_t cents : amounts) {
    party.rehearsal.receive({pool::as_room({cents})});
    party.loop.run_for(10ms);
  }
  party.loop.run_for(1500ms);
  party.draw(sum(amounts));
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.refused, 0U);
  EXPECT_LE(party.slowest_single, rounds(3));
}

TEST(Merging, AQuietSideIsTidiedAndThenLeftAlone) {
  Party party;
  party.rehearsal.receive({pool::as_room({300'000}), 300});
  party.loop.run_for(5s);
  EXPECT_EQ(party.rehearsal.pieces(), 60U);  // Each merge leaves five fewer, until at most 64.
  const size_t merges = party.rehearsal.counts().proofs;
  party.loop.run_for(600s);
  EXPECT_EQ(party.rehearsal.counts().proofs, merges);
  party.draw(300'000);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.refused, 0U);
  EXPECT_LE(party.slowest_single, rounds(3));
}

TEST(Merging, WhatAFileLeavesIsMergedWithinMinutes) {
  Party party({.slots = kManySlots}, {.members = 3'040});
  const auto amounts = uneven_amounts(2000);
  party.open_room(3 * sum(amounts));
  notes::MemberId to = 0;
  for (const int64_t cents : amounts) {
    party.enter({.operation = Operation::grant, .amount = {cents}, .to = ++to, .in_file = true});
  }
  ASSERT_TRUE(party.settle());
  EXPECT_GT(party.rehearsal.pieces(), kHoardPieces);
  party.loop.run_for(120s);
  EXPECT_LE(party.rehearsal.pieces(), 120U);
}

TEST(Merging, AnIdleHoardInALargeConsortiumMergesSeldomButWhereItCounts) {
  Party party({.slots = kManySlots}, {.members = 3'040});
  open_hoard(party);
  party.rehearsal.start();
  party.loop.run_for(600s);
  const size_t merges = party.rehearsal.counts().proofs;
  EXPECT_GE(merges, 20U);
  EXPECT_LE(merges, 40U);
  party.draw(10 * 5 * static_cast<int64_t>(merges - 6));
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.late, 0U);
}

TEST(Merging, RequestsMergeAHoardWithoutAProofOfTheirOwn) {
  Party party({.slots = kManySlots}, {.members = 60'000});
  open_hoard(party);
  for (int count = 0; count < 30; ++count) {
    party.draw(1);
    ASSERT_TRUE(party.settle());
  }
  party.draw(1'000);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.late, 0U);
  EXPECT_EQ(party.rehearsal.counts().housekeeping_proofs, 0U);
}

TEST(Merging, AFewQuickRequestsDoNotSetOffTheMergingOfAWholeHoard) {
  Party party({.slots = kManySlots}, {.members = 3'040});
  open_hoard(party);
  for (int count = 0; count < 8; ++count) party.draw(3'000);
  ASSERT_TRUE(party.settle());
  // Each needs 300 pieces, and so about 60 merges. The whole hoard would take 3,200.
  EXPECT_LT(party.rehearsal.counts().proofs, 528U);
}

}  // namespace
}  // namespace pledger::wallet::plan
