// Requests that await a second clerk, and what the ledger keeps of a rejection.
#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool {
namespace {

using consortium::kMill;

Order needing_approval(Order order) {
  order.needs_approval = true;
  return order;
}

std::vector<wallet::Request> restated(const Order& order) { return {order.request()}; }

TEST(WalletApprovals, AHeldRequestWaitsAcrossARestartAndKeepsItsReference) {
  TestWorld world;
  TestParty mill(world, kMill);
  mill.enter(needing_approval(draw("A", 400)));
  world.loop.run_for(5s);
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  const SharedTold repeat = mill.enter(draw("A", 400, "ben"));
  const SharedTold other = mill.enter(draw("A", 1));
  world.loop.run_for(5s);
  EXPECT_TRUE(repeat->saved.value().state.is_held && other->saved.value().is_conflict());
  EXPECT_EQ(mill->counters().proofs, 0U);

  EXPECT_EQ(mill->approve(restated(draw("A", 1)), "bo").error().code, "not_awaiting_approval");
  ASSERT_TRUE(mill->approve(restated(draw("A", 400)), "bo"));
  mill.settle();
  EXPECT_TRUE(repeat->final.value().is_committed());
  EXPECT_EQ(mill.history().back().clerk, "ana");
  EXPECT_EQ(mill.history().back().approver, "bo");
}

TEST(WalletApprovals, ARejectionOrWithdrawalIsInHistoryAndSurvivesARestoreFromTheSeed) {
  for (const Outcome outcome : {Outcome::rejected, Outcome::withdrawn}) {
    TestWorld world;
    TestParty mill(world, kMill);
    const SharedTold told = mill.enter(needing_approval(draw("A", 400)));
    ASSERT_TRUE(mill->decline(restated(draw("A", 400)), to_wallet(outcome), "bo"));
    mill.settle();
    EXPECT_EQ(told->outcome(), outcome);
    EXPECT_EQ(mill.history().back().declined_by, "bo");

    TestParty restored(world, kMill);
    EXPECT_EQ(restored.history().back().what, mill.history().back().what);
    EXPECT_EQ(restored.ask(draw("A", 400)).outcome(), outcome);
    Order again = draw("A", 300);
    again.try_again = true;
    EXPECT_TRUE(restored.ask(again).final->is_committed());
    EXPECT_EQ(restored.balances().drawn, Amount{30'300});
  }
}

// An approved transaction is stuck on its way, the store is put back, and the request is rejected.
TEST(WalletApprovals, AnApprovalFromBeforeARestoreAndALaterRejectionGiveOneAnswer) {
  for (const bool approval_arrives_first : {false, true}) {
    TestWorld world;
    TestParty mill(world, kMill);
    const SharedTold told = mill.enter(needing_approval(draw("A", 400)));
    world.loop.run_for(100ms);
    const Plan approved = world.ledger.plan(kMill, {{{Operation::draw, "A", {400}}}});
    const ledger::Transaction stuck = world.ledger.prove(kMill, approved).value();

    ASSERT_TRUE(mill->decline(restated(draw("A", 400)), wallet::Outcome::rejected, "bo"));
    world.loop.run_for(approval_arrives_first ? 900ms : 3000ms);
    EXPECT_EQ(told->final.has_value(), !approval_arrives_first);
    const ledger::Verdict verdict = world.ledger.submit(stuck)->verdict;
    mill.settle();
    EXPECT_EQ(verdict == ledger::Verdict::committed, approval_arrives_first);
    EXPECT_EQ(told->outcome(), approval_arrives_first ? Outcome::committed : Outcome::rejected);
    EXPECT_EQ(told->final.value().state.declined_by, approval_arrives_first ? "" : "bo");
  }
}

TEST(WalletApprovals, AWaitThatRunsOutGivesTheRequestAsItStands) {
  TestWorld world;
  TestParty mill(world, kMill);
  mill.enter(needing_approval(draw("A", 400)));
  std::vector<Answer> answers;
  for (const Duration patience : {1s, 60s}) {
    ASSERT_TRUE(mill->when_final(draw("A", 400).request(), patience,
                                 [&](const Answer& answer) { answers.push_back(answer); }));
  }
  world.loop.run_for(2s);
  ASSERT_TRUE(mill->approve(restated(draw("A", 400)), "bo"));
  world.loop.run_for(70s);
  ASSERT_EQ(answers.size(), 2U);
  EXPECT_TRUE(answers[0].state.is_held && answers[1].is_committed());
}

}  // namespace
}  // namespace pledger::pool
