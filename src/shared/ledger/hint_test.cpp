#include "ledger/hint.h"

#include <gtest/gtest.h>

#include "ledger/sample.h"

namespace pledger::ledger {
namespace {

Transaction hinted(uint64_t serial, const Anchor& anchor, Hint::Part own, Hint::Part peer) {
  Transaction transaction = sample::transaction(serial, anchor);
  transaction.statement.delivery.peer_tag = Hint(anchor.seal, own, peer).tag();
  return transaction;
}

TEST(Hints, SixBitsNameAnyAnchorInTheWindow) {
  for (const SealNumber seal : {65, 128, 1'000'003}) {
    for (SealNumber anchor = seal - kWindowSeals; anchor < seal; ++anchor) {
      const Hint hint(Hint(anchor, Hint::kPartMask, 5).tag());
      EXPECT_EQ(hint.anchor_in(seal), anchor);
      EXPECT_EQ(hint.part(Hint::Side::own), Hint::kPartMask);
      EXPECT_EQ(hint.part(Hint::Side::peer), 5U);
    }
  }
}

TEST(Hints, NeitherPartCommitsTwiceUnderOneAnchor) {
  sample::Chain chain;
  const Anchor first = chain.anchor();
  ASSERT_EQ(chain.submit(hinted(1, first, 10, 20)).verdict, Verdict::committed);
  EXPECT_EQ(chain.submit(hinted(2, first, 10, 21)).verdict, Verdict::spent);
  chain.seal();
  EXPECT_EQ(chain.submit(hinted(3, first, 11, 20)).verdict, Verdict::spent);
  EXPECT_EQ(chain.submit(hinted(4, first, 20, 10)).verdict, Verdict::committed);
  EXPECT_EQ(chain.submit(hinted(5, chain.anchor(), 10, 20)).verdict, Verdict::committed);
}

TEST(Hints, ALedgerThatAbsorbsOrRestartsKnowsThem) {
  sample::Chain ahead;
  sample::Chain behind;
  const Anchor anchor = ahead.anchor();
  ahead.submit(hinted(1, anchor, 10, 20));
  ahead.seal();
  ASSERT_TRUE(behind.ledger.absorb(*read_seal(ahead.seals.back().files)));
  EXPECT_EQ(behind.submit(hinted(2, anchor, 10, 21)).verdict, Verdict::spent);

  Ledger restarted(ahead.id, ahead.spent, ahead.ledger.checkpoint());
  while (const auto number = restarted.seal_to_recall()) {
    const Seal seal = read_seal(ahead.seals[*number - 1].files).value();
    restarted.recall(seal.header, seal.evidence);
  }
  const Prepared again = prepare(ahead.id, hinted(3, anchor, 11, 20)).value();
  EXPECT_EQ(restarted.apply({&again, 1}).front().verdict, Verdict::spent);
}

}  // namespace
}  // namespace pledger::ledger
