#include "contracts/pool/rules/key_control.h"

#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/receipt.h"
#include "contracts/pool/rules/relation.h"
#include "notes/decline.h"
#include "notes/scanner.h"

namespace pledger::pool {
namespace {

using namespace consortium;
using enum Operation;
using ledger::Verdict;
using testing::HasSubstr;

class KeyControl : public testing::Test {
 protected:
  Result<ledger::Transaction> proved(const Result<Unproved>& built) const {
    return built.and_then(
        [&](const Unproved& one) { return prove(ledger.prover(), *ledger.state(), one); });
  }
  Verdict verdict_of(const Result<ledger::Transaction>& transaction) {
    const Verdict verdict = ledger.submit(transaction.value()).value().verdict;
    ledger.seal();
    return verdict;
  }
  Result<ledger::Transaction> lock(MemberId member) const {
    return proved(build_lock(ledger.state(), ledger.key(member), ledger.anchor()));
  }

  // No measure changes these parts of a record yet, so the test writes the script.
  void rewrite(const notes::Member& member, std::vector<ledger::Step> steps = {}) {
    ledger::Transcript script{record_member(member), ledger::Clear{notes::kRegistriesField}};
    notes::add_registry_root(script, ledger.state()->registry().with({member}).value().root());
    steps.emplace_back(ledger::Script{contract(), script});
    ASSERT_EQ(ledger.force({.steps = steps}), Verdict::committed);
  }
  void give_mill_its_new_key(std::vector<ledger::Step> steps = {}) {
    notes::Member mill = ledger.state()->registry().members()[kMill];
    mill.earlier_keys.push_back(std::exchange(mill.keys, public_keys(viewing_key(new_key))));
    mill.locked = false;
    rewrite(mill, std::move(steps));
  }

  TestLedger ledger;
  const notes::SpendingKey new_key = notes::spending_key(notes::random_seed());
  const notes::ViewingKey old_view = viewing_key(ledger.key(kMill));
  const Succession succession{kMill, public_keys(old_view), {{1}}};
};

TEST_F(KeyControl, AMemberLocksItselfAloneAndThenCanDoNothing) {
  const Plan theft = ledger.plan(kMill, {{{pay, "T", {30'000}, kBirch}}});
  const auto in_flight = ledger.prove(kMill, theft);
  const auto rival_lock = lock(kPress);
  EXPECT_EQ(verdict_of(lock(kMill)), Verdict::committed);

  EXPECT_TRUE(ledger.state()->registry().members()[kMill].locked);
  EXPECT_EQ(verdict_of(in_flight), Verdict::transcript_failed);
  EXPECT_EQ(verdict_of(rival_lock), Verdict::transcript_failed);  // It would unlock the first.
  EXPECT_THAT(ledger.prove(kMill, theft).error().message, HasSubstr("not locked"));
  EXPECT_FALSE(lock(kMill));
  ledger.commit(kPress, {draw, "D", {1}});
}

TEST_F(KeyControl, TheLongestRecordCanStillBeLocked) {
  notes::Member mill = ledger.state()->registry().members()[kMill];
  mill.name.resize(notes::kMaxNameBytes, 'l');
  while (mill.key_number() < notes::kMaxKeyNumber) {
    mill.earlier_keys.push_back(
        public_keys(viewing_key(notes::spending_key(notes::random_seed()))));
  }
  rewrite(mill);
  EXPECT_EQ(verdict_of(lock(kMill)), Verdict::committed);
}

TEST_F(KeyControl, OnlyTheOldKeyConsentsAndOnlyToTheKeyThatItNames) {
  verdict_of(lock(kMill));
  EXPECT_FALSE(proved(build_consent(ledger.state(), ledger.key(kAlder), succession)));
  const auto consent = proved(build_consent(ledger.state(), ledger.key(kMill), succession)).value();
  EXPECT_FALSE(consent_steps({kMill, succession.from, {}}, consent));
  give_mill_its_new_key(consent_steps(succession, consent).value());
}

TEST_F(KeyControl, ANoteHasOneNullifierUnderEitherKey) {
  const Plan before = ledger.plan(kMill, {{{draw, "A", {1}}}});
  const ledger::Nullifier nullifier = ledger.prove(kMill, before)->statement.nullifiers[0];
  give_mill_its_new_key();

  Plan after = before;
  EXPECT_EQ(ledger.prove(kMill, after).error().code, "not_a_member");
  EXPECT_EQ(build(ledger.state(), new_key, after).error().code, "missing_key");
  after.earlier_keys = {{0, viewing_key(new_key)}};
  EXPECT_THAT(proved(build(ledger.state(), new_key, after)).error().message,
              HasSubstr("each earlier key"));

  Plan renumbered = before;
  for (notes::Input& input : renumbered.inputs) input.held.note.owner.key_number = 1;
  EXPECT_THAT(proved(build(ledger.state(), new_key, renumbered)).error().message,
              HasSubstr("opens its commitment"));

  after.earlier_keys = {{0, old_view}};
  const auto moved = proved(build(ledger.state(), new_key, after));
  EXPECT_EQ(moved->statement.nullifiers[0], nullifier);
  EXPECT_EQ(verdict_of(moved), Verdict::committed);
}

TEST_F(KeyControl, RowsAndReceiptsUnderEitherKeyAreStillRead) {
  const Claim claim{kMill, {{pay, "OLD", {5}, kAlder}}};
  ledger.commit(kMill, claim.decision.request);
  const Rows rows{ledger.seals().back().scan.rows[0], ledger.seals().back().detail.rows[0]};
  const auto receipt =
      prove_receipt(ledger.prover(), *ledger.state(), old_view, rows, claim).value();
  ledger.commit(kAlder, {grant, "OLD", {7}, kMill});
  Plan plan = ledger.plan(kMill, {{{pay, "NEW", {6}, kAlder}}});
  plan.earlier_keys = {{0, old_view}};
  give_mill_its_new_key();
  ASSERT_EQ(verdict_of(proved(build(ledger.state(), new_key, plan))), Verdict::committed);
  ledger.commit(kAlder, {grant, "NEW", {8}, kMill});

  EXPECT_EQ(ledger.restore(kAlder).balances, (Balances{.room = {900'000 - 15}, .cash = {11}}));
  const ledger::ScanRow& newest = ledger.seals().back().scan.rows[0];
  EXPECT_FALSE(read_received(*ledger.state(), old_view, kMill, kAlder, newest));
  EXPECT_EQ(read_received(*ledger.state(), viewing_key(new_key), kMill, kAlder, newest)
                ->notes.at(0)
                .note.owner,
            (notes::Owner{kMill, 1}));
  EXPECT_TRUE(verify_receipt(proof::MockVerifier(proof::CpuCost::zero()), *ledger.state(), rows,
                             claim, receipt));
}

TEST_F(KeyControl, AMarkerSurvivesANewKey) {
  const auto marker_under = [&](const notes::SpendingKey& key, notes::EarlierKeys earlier) {
    const notes::Frame frame{.key = key,
                             .sender = ledger.state()->registry().membership(kMill),
                             .markers = {Bytes{1}},
                             .earlier_keys = std::move(earlier)};
    return notes::assemble(ledger.state()->scope(), frame, {}, {})
        .map([](const notes::Framed& framed) { return framed.statement.nullifiers[0]; });
  };
  const ledger::Nullifier before = marker_under(ledger.key(kMill), {}).value();
  give_mill_its_new_key();
  EXPECT_FALSE(marker_under(new_key, {}));
  EXPECT_EQ(marker_under(new_key, {{0, old_view}}).value(), before);
}

TEST_F(KeyControl, ARetiredBankOnlySettles) {
  notes::Member alder = ledger.state()->registry().members()[kAlder];
  alder.retired = true;
  rewrite(alder);
  EXPECT_FALSE(ledger.prove(kAlder, ledger.plan(kAlder, {{{grant, "G", {1}, kMill}}})));
  EXPECT_FALSE(ledger.prove(kAlder, ledger.plan(kAlder, {{{draw, "D", {1}}}})));
  ledger.commit(kMill, {release, "R", {5}, kAlder});
  ledger.commit(kMill, {pay, "P", {5}, kAlder});
  ledger.commit(kAlder, {pay, "P", {5}, kMill});
}

TEST_F(KeyControl, TransactionsAddToTheSumThatTheTermsName) {
  Terms terms = ledger.state()->terms();
  terms.sum_field = "outstanding/2";
  ledger.force(
      {.steps = {ledger::Script{contract(), {ledger::Assign{kTermsField, encode_terms(terms)}}}}});
  const Bytes first_sum = to_bytes(ledger.fields().value(contract(), kOutstandingField));
  ledger.commit(kMill, {draw, "D", {1}});
  EXPECT_EQ(to_bytes(ledger.fields().value(contract(), kOutstandingField)), first_sum);
  EXPECT_FALSE(ledger.fields().value(contract(), terms.sum_field).empty());
}

TEST_F(KeyControl, ADeclineCannotRecordARequestOfThePool) {
  const Decision repayment{{repay, "ALL OF IT", {30'000}}};
  const auto can_prove_under = [&](const ledger::ContractId& id) {
    const notes::DeclineWitness witness(id, {.key = ledger.key(kMill),
                                             .sender = ledger.state()->registry().membership(kMill),
                                             .memo = pack_own_memo({.decisions = {repayment}})});
    const auto framed =
        notes::assemble({ledger.id(), id}, witness.frame, ledger.anchor(), witness.transcript());
    return ledger.prover().prove(ledger.id(), framed.value().statement, witness).has_value();
  };
  EXPECT_FALSE(can_prove_under(contract()));
  EXPECT_TRUE(can_prove_under(proof::contract_id("another/1")));
}

}  // namespace
}  // namespace pledger::pool
