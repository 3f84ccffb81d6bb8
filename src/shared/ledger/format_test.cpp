#include <gtest/gtest.h>

#include "ledger/sample.h"

namespace pledger::ledger {
namespace {

using sample::Chain;

Transaction transaction_in(Format format, uint64_t serial, const Anchor& anchor) {
  return sample::transaction(serial, anchor, {}, format);
}

Act signed_act(const Chain& chain, Motion motion) {
  Act act{std::move(motion)};
  for (uint32_t index = 0; index < 2; ++index) {
    act.endorsements.push_back(endorse(chain.id, act.motion, sample::governor(index)));
  }
  return act;
}

void switch_format(Chain& chain) {
  chain.ledger.raise_format(Format::v2);
  chain.seal();
}

TEST(Formats, EachRecordIsReadBackInItsOwnAndAnUnknownOneIsRefused) {
  for (const Format format : {Format::v1, Format::v2, Format::v3, Format::v4}) {
    const Transaction one = transaction_in(format, 1, {});
    const std::vector<Record> records{one, Act{{.steps = {one}, .format = format}}};
    EXPECT_EQ(decode<std::vector<Record>>(encode(records)), records);
  }
  Bytes bytes = encode(transaction_in(Format::v2, 1, {}));
  for (const uint8_t number : {0, 1, 5}) {
    bytes[7] = number;
    EXPECT_FALSE(decode<Transaction>(bytes));
  }
}

TEST(Formats, AnActHoldsOnlyTransactionsOfItsOwn) {
  EXPECT_FALSE(
      prepare({}, Act{{.steps = {transaction_in(Format::v1, 1, {})}, .format = Format::v2}}));
}

TEST(Formats, TheScanFileTellsOfEachActAndTheDetailRowOfItsContract) {
  Chain chain{Format::v2};
  const Motion motion{1, "", {transaction_in(Format::v2, 1, {})}, {1, 2, 3}, Format::v2};
  const Receipt receipt = chain.submit(signed_act(chain, motion));
  chain.seal();
  Seal seal = *read_seal(chain.seals.back().files);
  const ActNotice notice{receipt.position, id_of(chain.id, motion), motion.proposal};
  EXPECT_EQ(seal.scan.acts, std::vector{notice});
  EXPECT_EQ(seal.detail.rows.front().contract, sample::kContract);
  EXPECT_EQ(encode_seal(seal), chain.seals.back().files);

  Motion other = motion;
  other.proposal.back() ^= 1;
  EXPECT_NE(id_of(chain.id, other), notice.id);
}

TEST(TheSwitch, SealsWhatCommittedAndLeavesOnlyItsOwnRootValid) {
  Chain chain{Format::v1};
  const Anchor old = chain.anchor();
  const Transaction unsealed = transaction_in(Format::v1, 1, old);
  const Receipt receipt = chain.submit(unsealed);
  const Transaction early = transaction_in(Format::v2, 2, old);
  EXPECT_EQ(chain.submit(early).verdict, Verdict::stale_root);

  switch_format(chain);
  EXPECT_EQ(chain.ledger.head().format, Format::v1);
  EXPECT_EQ(chain.ledger.format(), Format::v2);
  EXPECT_EQ(*records_of(*read_seal(chain.seals.back().files)), std::vector<Record>{unsealed});
  EXPECT_EQ(chain.submit(unsealed), receipt);
  for (const Transaction& late :
       {early, transaction_in(Format::v2, 3, old), transaction_in(Format::v1, 4, old),
        transaction_in(Format::v1, 5, chain.anchor())}) {
    EXPECT_EQ(chain.submit(late).verdict, Verdict::stale_root);
  }
  EXPECT_EQ(chain.submit(signed_act(chain, {.sequence = 1, .format = Format::v1})).verdict,
            Verdict::stale_root);
  EXPECT_EQ(chain.submit(transaction_in(Format::v2, 6, chain.anchor())).verdict,
            Verdict::committed);
  chain.seal();
  EXPECT_EQ(chain.ledger.head().format, Format::v2);
}

TEST(TheSwitch, OldNullifiersStaySpent) {
  Chain chain{Format::v1};
  chain.submit(transaction_in(Format::v1, 1, chain.anchor()));
  switch_format(chain);
  EXPECT_EQ(chain.submit(transaction_in(Format::v2, 1, chain.anchor())).verdict, Verdict::spent);
}

TEST(TheSwitch, AnIdleLedgerMakesItOnce) {
  Chain chain{Format::v1};
  chain.ledger.raise_format(Format::v2);
  EXPECT_TRUE(chain.ledger.seal({}, 0));
  chain.ledger.raise_format(Format::v2);
  EXPECT_FALSE(chain.ledger.seal({}, 0));
}

TEST(TheSwitch, AReplicaLearnsOfItFromTheSealOrACheckpoint) {
  Chain ahead{Format::v1};
  Chain behind{Format::v1};
  const Anchor old = ahead.anchor();
  switch_format(ahead);
  ASSERT_TRUE(behind.ledger.absorb(*read_seal(ahead.seals.back().files)));
  EXPECT_EQ(encode(behind.ledger.checkpoint()), encode(ahead.ledger.checkpoint()));
  EXPECT_EQ(behind.submit(transaction_in(Format::v2, 1, old)).verdict, Verdict::stale_root);
  EXPECT_EQ(Ledger(ahead.id, ahead.spent, ahead.ledger.checkpoint()).format(), Format::v2);
}

TEST(TheSwitch, AnActCanRaiseTheFormatButNotLowerIt) {
  Chain chain{Format::v1};
  const Script raise{kSystem, {Assign{kFormatField, encode(Format::v2)}}};
  EXPECT_EQ(chain.submit(signed_act(chain, {1, "", {raise}, {}, Format::v1})).verdict,
            Verdict::committed);
  chain.seal();
  const Script lower{kSystem, {Clear{kFormatField}}};
  EXPECT_EQ(chain.submit(signed_act(chain, {2, "", {lower}, {}, Format::v2})).verdict,
            Verdict::transcript_failed);
  EXPECT_EQ(chain.ledger.format(), Format::v2);
}

}  // namespace
}  // namespace pledger::ledger
