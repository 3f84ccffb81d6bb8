#include "contracts/pool/rules/receipt.h"

#include <gtest/gtest.h>

#include "consortium/testing/test_ledger.h"

namespace pledger::pool {
namespace {

using namespace consortium;

TEST(Receipts, HoldOnlyForTheRequestAsItWasDecided) {
  TestLedger ledger;
  const Claim claim{kMill, {{Operation::pay, "P-1", {250}, kAlder}}};
  ledger.commit(kMill, claim.decision.request);
  const Rows rows{ledger.seals().back().scan.rows[0], ledger.seals().back().detail.rows[0]};
  const auto prove_as = [&](MemberId member, const Claim& claimed) {
    return prove_receipt(ledger.prover(), *ledger.state(), viewing_key(ledger.key(member)), rows,
                         claimed);
  };
  const proof::MockVerifier verifier(proof::CpuCost::zero());
  const ledger::Proof proof = prove_as(kMill, claim).value();
  EXPECT_TRUE(verify_receipt(verifier, *ledger.state(), rows, claim, proof));

  std::vector<Claim> lies(5, claim);
  lies[0].member = kPress;
  lies[1].decision.request.amount = {251};
  lies[2].decision.request.ref = "P-2";
  lies[3].decision.request.to = kBirch;
  lies[4].decision.outcome = Outcome::no_cash;
  for (const Claim& lie : lies) {
    EXPECT_FALSE(prove_as(lie.member, lie));
    EXPECT_FALSE(verify_receipt(verifier, *ledger.state(), rows, lie, proof));
  }
  EXPECT_FALSE(prove_as(kAlder, claim));
  const Rows other{ledger.seals().front().scan.rows[0], ledger.seals().front().detail.rows[0]};
  EXPECT_FALSE(verify_receipt(verifier, *ledger.state(), other, claim, proof));
}

}  // namespace
}  // namespace pledger::pool
