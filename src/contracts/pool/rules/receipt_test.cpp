#include "contracts/pool/rules/receipt.h"

#include <gtest/gtest.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/memo.h"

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
  EXPECT_TRUE(verify_receipt(verifier, *ledger.state(), {rows.scan}, claim, proof));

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

TEST(Receipts, ProveWhichOfATransactionsPaymentsTheyAreOf) {
  TestLedger ledger;
  const Decision small{{Operation::pay, "SMALL", {10}, kAlder}};
  const Decision large{{Operation::pay, "LARGE", {240}, kAlder}};
  ASSERT_TRUE(ledger.submit(ledger.prove(kMill, ledger.plan(kMill, {small, large})).value()));
  ledger.seal();
  const Rows rows{ledger.seals().back().scan.rows[0], ledger.seals().back().detail.rows[0]};
  const auto prove_it = [&](const auto& claim) {
    return prove_receipt(ledger.prover(), *ledger.state(), viewing_key(ledger.key(claim.member)),
                         rows, claim);
  };
  const ledger::Proof proof = prove_it(Claim{kMill, large, {1}}).value();
  const proof::MockVerifier verifier(proof::CpuCost::zero());
  EXPECT_TRUE(verify_receipt(verifier, *ledger.state(), rows, Claim{kMill, large, {1}}, proof));
  EXPECT_FALSE(verify_receipt(verifier, *ledger.state(), rows, Claim{kMill, large, {0}}, proof));
  EXPECT_FALSE(prove_it(Claim{kMill, large, {0}}));
  EXPECT_FALSE(prove_it(Excerpt{kMill, {large}, {}, {0}}));
  const Transfer received{kMill, Operation::pay, {240}, "LARGE"};
  EXPECT_TRUE(prove_it(Excerpt{kAlder, {}, {received}, {1}}));
  EXPECT_FALSE(prove_it(Excerpt{kAlder, {}, {received}, {0}}));
}

// The reader never sees the detail row, so the member must not be able to write another.
TEST(Receipts, CannotBeProvedFromABoxThatTheMemberMadeUpLater) {
  TestLedger ledger;
  ledger.commit(kMill, {Operation::draw, "D", {250}});
  Rows rows{ledger.seals().back().scan.rows[0], ledger.seals().back().detail.rows[0]};
  const notes::ViewingKey key = viewing_key(ledger.key(kMill));
  const notes::Scope& scope = ledger.state()->scope();
  auto own =
      open_own(scope, ledger.state()->registry(), key, kMill, rows.scan, rows.detail).value();
  const notes::Secrets secrets{scope, rows.scan.delivery.salt, notes::Channel::own(key),
                               notes::Channel::unheard(key)};
  const auto can_prove = [&](const Decision& decision) {
    own.record.memo = pack_own_memo({.decisions = {decision}});
    ledger::Statement made_up;
    add_notes_and_boxes(made_up, secrets, {}, own.record, {}).value();
    rows.detail.own_box = made_up.own_box;
    return prove_receipt(ledger.prover(), *ledger.state(), key, rows, Claim{kMill, decision})
        .has_value();
  };
  EXPECT_TRUE(can_prove({{Operation::draw, "D", {250}}}));
  EXPECT_FALSE(can_prove({{Operation::repay, "D", {250}}}));
}

}  // namespace
}  // namespace pledger::pool
