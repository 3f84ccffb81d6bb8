#include <gtest/gtest.h>

#include <random>

#include "ledger/recent_keys.h"
#include "ledger/sample.h"
#include "testing/seeds.h"

namespace pledger::ledger {
namespace {

using sample::Chain;

Transaction keyed_transaction(uint64_t serial, const Anchor& anchor, Transcript transcript = {}) {
  return sample::transaction(serial, anchor, std::move(transcript), Format::v2);
}

// Another transaction, which shares just one request key with `first`.
Transaction repeat_of(const Transaction& first, uint64_t serial, const Anchor& anchor) {
  return sample::sharing_a_key(keyed_transaction(serial, anchor), first, serial);
}

void pass_seals(Chain& chain, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    chain.submit(keyed_transaction(1'000'000 + chain.ledger.end(), chain.anchor()));
    chain.seal();
  }
}

TEST(RequestKeys, NoneIsAcceptedTwiceInAnySlotSealedOrNot) {
  Chain chain{Format::v2};
  const Transaction first = keyed_transaction(1000, chain.anchor());
  const Receipt receipt = chain.submit(first);
  ASSERT_EQ(receipt.verdict, Verdict::committed);
  for (uint64_t serial = 0; serial < 2 * kRequestKeysPerTx; ++serial) {
    if (serial == kRequestKeysPerTx) chain.seal();
    EXPECT_EQ(chain.submit(repeat_of(first, serial, chain.anchor())).verdict, Verdict::spent);
  }
  EXPECT_EQ(chain.submit(first), receipt);
}

TEST(RequestKeys, OneStaysExactlyAsLongAsAnOlderRootIsValid) {
  Chain chain{Format::v2};
  const Anchor before = chain.anchor();
  const Transaction first = keyed_transaction(1, before);
  chain.submit(first);
  chain.seal();
  pass_seals(chain, kWindowSeals - 2);
  EXPECT_EQ(chain.submit(repeat_of(first, 2, before)).verdict, Verdict::spent);
  const Transaction aborted = repeat_of(first, 3, chain.anchor());
  const Receipt failure = chain.submit(aborted);
  EXPECT_EQ(failure.verdict, Verdict::spent);

  pass_seals(chain, 1);
  EXPECT_EQ(chain.submit(repeat_of(first, 4, before)).verdict, Verdict::stale_root);
  EXPECT_EQ(chain.submit(aborted), failure);
  EXPECT_EQ(chain.submit(repeat_of(first, 5, chain.anchor())).verdict, Verdict::committed);
}

TEST(RequestKeys, OnlyACommitUsesThemAndOnlyForItsContract) {
  Chain chain{Format::v2};
  const Transaction failed = keyed_transaction(1, chain.anchor(), {Equals{"terms", {1}}});
  ASSERT_EQ(chain.submit(failed).verdict, Verdict::transcript_failed);
  Transaction foreign = repeat_of(failed, 2, chain.anchor());
  foreign.statement.contract = sample::kOtherContract;
  EXPECT_EQ(chain.submit(foreign).verdict, Verdict::committed);
  EXPECT_EQ(chain.submit(repeat_of(failed, 2, chain.anchor())).verdict, Verdict::committed);
}

TEST(RequestKeys, TheyMustBeAllThereSortedAndDistinct) {
  const Transaction good = keyed_transaction(1, {});
  EXPECT_TRUE(prepare({}, good));
  std::array bad{good, good, good};
  std::swap(bad[0].statement.keys[3], bad[0].statement.keys[4]);
  bad[1].statement.keys[4] = bad[1].statement.keys[3];
  bad[2].statement.keys.clear();
  for (const Transaction& one : bad) EXPECT_FALSE(prepare({}, one));
  const Motion motion{.steps = {good, repeat_of(good, 2, {})}, .format = Format::v2};
  EXPECT_FALSE(prepare({}, Act{motion}));
}

TEST(RequestKeys, AbsorbingASealBringsItsKeysAndTakesBackUnsealedOnes) {
  Chain ahead{Format::v2};
  Chain behind{Format::v2};
  const Transaction dropped = keyed_transaction(1, ahead.anchor());
  const Transaction kept = keyed_transaction(2, ahead.anchor());
  behind.submit(dropped);
  ahead.submit(kept);
  ahead.seal();
  ASSERT_TRUE(behind.ledger.absorb(*read_seal(ahead.seals.back().files)));
  EXPECT_EQ(behind.submit(repeat_of(kept, 3, behind.anchor())).verdict, Verdict::spent);
  EXPECT_EQ(behind.submit(dropped).verdict, Verdict::committed);
}

TEST(RequestKeysDeathTest, ALedgerJudgesNothingUntilItHasRecalledThem) {
  Chain chain{Format::v2};
  Ledger restarted(chain.id, chain.spent, chain.ledger.checkpoint());
  EXPECT_DEATH(restarted.apply({}), "seal_to_recall");
}

// It runs past the point at which the stamps come round.
TEST(RecentKeys, AgreesWithAPlainMap) {
  std::mt19937_64 random(test_seed(1));
  RecentKeys keys;
  std::map<RequestKey, SealNumber> sealed_in;
  for (SealNumber open = 1; open < 70'000; ++open, keys.advance()) {
    const bool is_busy = open % 32'768 < 150;
    for (int turn = 0; turn < (is_busy ? 200 : 1); ++turn) {
      const auto key = *decode<RequestKey>(encode(random() % 30'000, uint16_t{}));
      const bool is_kept =
          sealed_in.contains(key) && sealed_in[key] >= RecentKeys::first_kept(open - 1);
      ASSERT_EQ(keys.has_any(sample::kContract, {&key, 1}), is_kept) << open;
      if (is_kept) continue;
      keys.add(sample::kContract, {&key, 1}, open);
      sealed_in[key] = open;
    }
  }
}

}  // namespace
}  // namespace pledger::ledger
