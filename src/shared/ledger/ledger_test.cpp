#include "ledger/ledger.h"

#include <gtest/gtest.h>

#include "ledger/sample.h"

namespace pledger::ledger {
namespace {

using sample::Chain;
using sample::transaction;

void add_seals(Chain& chain, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    chain.submit(transaction(1'000'000 + chain.ledger.end(), chain.anchor()));
    chain.seal();
  }
}

TEST(Window, The64thRootIsAcceptedAndThe65thGetsRetry) {
  Chain chain;
  const Anchor old = chain.anchor();
  add_seals(chain, kWindowSeals - 1);
  EXPECT_EQ(chain.submit(transaction(1, old)).verdict, Verdict::committed);
  chain.seal();
  EXPECT_EQ(chain.submit(transaction(2, old)).verdict, Verdict::stale_root);
}

TEST(Window, ARootMustBeTheOneOfItsSeal) {
  Chain chain;
  const Anchor first = chain.anchor();
  add_seals(chain, 1);
  EXPECT_EQ(chain.submit(transaction(1, {2, first.root})).verdict, Verdict::stale_root);
  EXPECT_EQ(chain.submit(transaction(2, {0, Frontier{}.root()})).verdict, Verdict::stale_root);
  EXPECT_EQ(chain.submit(transaction(3, {UINT64_MAX, first.root})).verdict, Verdict::stale_root);
}

TEST(Window, NothingCommittedMeansNoSeal) {
  Chain chain;
  chain.submit(transaction(1, chain.anchor(), {Equals{"terms", {1}}}));
  EXPECT_FALSE(chain.ledger.seal({}, 0));
}

TEST(Receipts, AResentTransactionGetsItsFirstReceiptForEver) {
  Chain chain;
  const Transaction sent = transaction(1, chain.anchor());
  const Receipt first = chain.submit(sent);
  ASSERT_EQ(first.verdict, Verdict::committed);
  EXPECT_EQ(chain.submit(sent), first);
  add_seals(chain, 2 * kWindowSeals);
  const Position end = chain.ledger.end();
  EXPECT_EQ(chain.submit(sent), first);
  EXPECT_EQ(chain.ledger.end(), end);
}

TEST(Receipts, AnAbortStandsAfterItsTranscriptComesTrue) {
  Chain chain;
  const Transaction early = transaction(1, chain.anchor(), {Equals{"terms", {1}}});
  const Receipt failure = chain.submit(early);
  ASSERT_EQ(failure.verdict, Verdict::transcript_failed);
  chain.submit(transaction(2, chain.anchor(), {Assign{"terms", {1}}}));
  add_seals(chain, kWindowSeals - 1);
  EXPECT_EQ(chain.submit(early), failure);
  add_seals(chain, 1);
  EXPECT_EQ(chain.submit(early).verdict, Verdict::stale_root);
  EXPECT_TRUE(chain.ledger.checkpoint().aborts.empty());
}

TEST(Nullifiers, NoneIsAcceptedTwiceInAnySlotBatchOrSeal) {
  for (size_t slot = 0; slot < kNullifiersPerTx; ++slot) {
    Chain chain;
    const Transaction first = transaction(1, chain.anchor());
    const auto rival = [&](uint64_t serial) {
      Transaction other = transaction(serial, chain.anchor());
      other.statement.nullifiers[slot] = first.statement.nullifiers[0];
      return other;
    };
    const std::vector batch{*prepare(chain.id, first), *prepare(chain.id, rival(2))};
    const auto receipts = chain.ledger.apply(batch);
    EXPECT_EQ(receipts[0].verdict, Verdict::committed);
    EXPECT_EQ(receipts[1].verdict, Verdict::spent);
    chain.seal();
    EXPECT_EQ(chain.submit(rival(3)).verdict, Verdict::spent);
  }
}

TEST(Nullifiers, OneContractCannotBlockAnothers) {
  Chain chain;
  Transaction copy = transaction(1, chain.anchor());
  copy.statement.contract = sample::kOtherContract;
  EXPECT_EQ(chain.submit(copy).verdict, Verdict::committed);
  EXPECT_EQ(chain.submit(transaction(1, chain.anchor())).verdict, Verdict::committed);
}

TEST(Contracts, OnlyDeployedOnesRun) {
  Chain chain;
  for (const ContractId& contract : {kSystem, crypto::hash<ContractId>("unknown")}) {
    Transaction stray = transaction(1, chain.anchor(), {Clear{kGovernorsField}});
    stray.statement.contract = contract;
    EXPECT_EQ(chain.submit(stray).verdict, Verdict::transcript_failed);
  }
}

TEST(Shape, BadTransactionsAreNotPrepared) {
  Transaction repeated = transaction(1, {});
  repeated.statement.nullifiers[5] = repeated.statement.nullifiers[2];
  EXPECT_FALSE(prepare({}, repeated));
  EXPECT_FALSE(prepare(
      {}, transaction(1, {}, {Assign{"big", Bytes(max_transcript_bytes(kCurrentFormat))}})));
  crypto::CiphertextBytes off_curve;
  off_curve.masked.bytes.fill(0xff);
  EXPECT_FALSE(prepare({}, transaction(1, {}, {AddToSum{"sum", off_curve}})));
}

TEST(Replicas, AbsorbingReplacesUnsealedWorkAndGivesTheSameVerdicts) {
  Chain ahead;
  Chain behind;
  const Transaction counted = transaction(1, ahead.anchor(), {BoundedAdd{"count", 1, 2}});
  const Transaction aborted = transaction(2, ahead.anchor(), {Equals{"count", {}}});
  const Receipt receipt = ahead.submit(counted);
  const Receipt failure = ahead.submit(aborted);
  ahead.submit(transaction(3, ahead.anchor(), {Clear{"count"}}));
  ahead.seal();

  behind.submit(counted);
  const Seal seal = *read_seal(ahead.seals.back().files);
  ASSERT_TRUE(behind.ledger.absorb(seal));
  EXPECT_FALSE(behind.ledger.absorb(seal));
  EXPECT_EQ(encode(behind.ledger.checkpoint()), encode(ahead.ledger.checkpoint()));
  EXPECT_EQ(behind.submit(counted), receipt);
  EXPECT_EQ(behind.submit(aborted), failure);
  for (Chain* chain : {&ahead, &behind}) {
    chain->submit(transaction(4, chain->anchor(), {BoundedAdd{"count", 2, 2}}));
  }
  EXPECT_EQ(behind.ledger.seal({}, 0).value().files, ahead.ledger.seal({}, 0).value().files);
}

TEST(Replicas, AbsorbingTakesBackTheNullifiersOfUnsealedWork) {
  Chain ahead;
  Chain behind;
  const Transaction dropped = transaction(1, ahead.anchor());
  behind.submit(dropped);
  ahead.submit(transaction(2, ahead.anchor()));
  ahead.seal();
  ASSERT_TRUE(behind.ledger.absorb(*read_seal(ahead.seals.back().files)));
  EXPECT_EQ(behind.submit(dropped), ahead.submit(dropped));
  EXPECT_EQ(behind.ledger.seal({}, 0).value().files, ahead.ledger.seal({}, 0).value().files);
}

TEST(Replicas, ALedgerGoesOnFromItsCheckpoint) {
  Chain chain;
  Chain twin;
  Ledger restarted(twin.id, twin.spent, twin.ledger.checkpoint());
  while (const auto number = restarted.seal_to_recall()) {
    const Seal seal = *read_seal(twin.seals[*number - 1].files);
    restarted.recall(seal.header, seal.evidence);
  }
  const Prepared prepared = *prepare(chain.id, transaction(1, chain.anchor()));
  chain.ledger.apply({&prepared, 1});
  chain.seal();
  restarted.apply({&prepared, 1});
  EXPECT_EQ(restarted.seal({1, 1}, 1).value().files, chain.seals.back().files);
}

TEST(Seals, GiveTheirRecordsBackAndShowAnyDamage) {
  Chain chain;
  const Transaction sent = transaction(1, chain.anchor(), {Assign{"terms", {1}}});
  chain.submit(sent);
  chain.seal();
  const SealFiles& files = chain.seals.back().files;
  EXPECT_EQ(*records_of(*read_seal(files)), std::vector<Record>{sent});
  for (size_t part = 0; part < files.size(); ++part) {
    for (size_t at = 0; at < files[part].size(); ++at) {
      SealFiles damaged = files;
      damaged[part][at] ^= 1;
      const auto seal = read_seal(damaged);
      EXPECT_TRUE(!seal || hash_of(seal->header) != chain.ledger.head_hash());
    }
  }
}

}  // namespace
}  // namespace pledger::ledger
