// What clerks see when replies are lost, roots go stale and the terms change.
#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool {
namespace {

using consortium::kMill;
using consortium::kPress;
using Health = FakeNetwork::Health;

TEST(WalletFaults, NoOutageIsShownAsAFailureOrFreesANote) {
  for (const Health health :
       {Health::refusing, Health::silent, Health::unavailable, Health::busy}) {
    TestWorld world;
    TestParty press(world, kPress);
    world.set_health(health);
    const SharedTold first = press.enter(draw("A", 400));
    world.loop.run_for(30s);
    const SharedTold second = press.enter(draw("B", 500));
    world.loop.run_for(90s);
    EXPECT_TRUE(second->saved && !first->final && !second->final);
    EXPECT_EQ(press->counters().proofs, 1U) << "the only note is busy";
    world.set_health(Health::up);
    press.settle();
    EXPECT_TRUE(first->final->is_committed() && second->final->is_committed());
    EXPECT_EQ(press->counters().proofs_again, 0U);
    expect_can_spend_everything(press);
  }
}

TEST(WalletFaults, ThreeTimesWhatTheClusterTakesIsNotProvedAgainOrSentInAStorm) {
  TestWorld world;
  world.network.verifying_time = 50ms;
  world.network.longest_queue = 100ms;
  TestParty mill(world, kMill, {.share_transactions = false});
  for (int count = 0; count < 1200; ++count) {
    mill.enter(draw(std::to_string(count), 1, "clerk " + std::to_string(count)));
    world.loop.run_for(16ms);
  }
  mill.settle(90s);
  EXPECT_EQ(mill->counters().committed, 1200U);
  EXPECT_EQ(mill->counters().proofs_again, 0U);
  EXPECT_LT(mill->client().counts().busy, 2 * 1200U);
}

TEST(WalletFaults, TheFeedAnswersWhenEveryReplyIsLost) {
  TestWorld world;
  TestParty mill(world, kMill);
  world.set_health(Health::losing_replies);
  EXPECT_TRUE(mill.ask(draw("A", 400)).final->is_committed());
  EXPECT_EQ(mill->counters().proofs, 1U);
  expect_can_spend_everything(mill);
}

TEST(WalletFaults, AResendAfterTheRootHasLeftTheWindowGetsTheFirstReceipt) {
  TestWorld world;
  TestParty mill(world, kMill);
  const ledger::Position position = world.ledger.seals().back().header.end;
  for (auto& relay : world.network.relays) relay.stuck_at = world.ledger.seals().size();
  world.set_health(Health::losing_replies);
  const SharedTold told = mill.enter(draw("A", 400));
  world.loop.run_for(3s);
  add_seals(world, ledger::kWindowSeals + 1);
  world.set_health(Health::up);
  mill.settle();
  EXPECT_TRUE(told->final->is_committed());
  EXPECT_EQ(told->final->state.position, position);
  for (auto& relay : world.network.relays) relay.stuck_at.reset();
  world.loop.run_for(5s);
  EXPECT_EQ(mill.balances(), mill.on_ledger());
}

TEST(WalletFaults, AStaleRootIsProvedAgainOnce) {
  TestWorld world;
  TestParty mill(world, kMill);
  const SharedTold told = mill.enter(draw("A", 400));
  world.loop.run_for(100ms);
  add_seals(world, ledger::kWindowSeals);
  mill.settle();
  EXPECT_TRUE(told->final->is_committed());
  EXPECT_EQ(mill->counters().proofs_again, 1U);
  expect_can_spend_everything(mill);
}

// NET-5. The refusal waits for a confirmed position, and then meets a stale root.
TEST(WalletFaults, AProofThatAnOutageHeldBackIsNotBlamedOnTheMachine) {
  TestWorld world;
  TestParty mill(world, kMill);
  world.set_health(Health::silent);
  const SharedTold told = mill.enter(draw("A", 1'000'000'000));
  world.loop.run_for(20s);
  world.set_health(Health::up);
  ASSERT_TRUE(world.loop.run_until([&] { return mill->client().records_out() > 0; }, 60s));
  add_seals(world, ledger::kWindowSeals);
  EXPECT_TRUE(world.loop.run_until([&] { return told->final || mill->fault(); }, 60s));
  EXPECT_FALSE(mill->fault());
  EXPECT_EQ(mill->counters().proofs_again, 1U);
}

TEST(WalletFaults, AProverThatTakesTenSecondsSucceedsWhileEverySealIsUsed) {
  TestWorld world(consortium::sample_consortium(), 1, 10s);
  TestParty mill(world, kMill);
  const SharedTold told = mill.enter(draw("A", 400));
  while (!told->final) {
    add_seals(world, 1);
    world.loop.run_for(250ms);
  }
  EXPECT_TRUE(told->final->is_committed());
  EXPECT_EQ(mill->counters().proofs, 1U);
}

TEST(WalletFaults, AFreezeRefusesDrawsInFlightAndLetsRepaymentsThrough) {
  TestWorld world(consortium::sample_consortium(8));
  TestParty mill(world, kMill);
  const SharedTold drawing = mill.enter(draw("A", 400));
  const SharedTold repaying = mill.enter(repay("B", 100));
  world.loop.run_for(500ms);
  world.ledger.enact(consortium::SetFrozen{true});
  mill.settle();
  EXPECT_EQ(drawing->outcome(), Outcome::frozen);
  EXPECT_EQ(repaying->outcome(), Outcome::committed);
  EXPECT_EQ(mill->counters().proofs_again, 1U);

  const SharedTold late = mill.enter(draw("C", 400));
  world.loop.run_for(100ms);
  world.ledger.enact(consortium::SetFrozen{false});
  mill.settle();
  EXPECT_EQ(late->outcome(), Outcome::committed);
  expect_can_spend_everything(mill);
}

TEST(WalletFaults, ASuspensionDuringACrashGivesAClearAnswer) {
  TestWorld world;
  TestParty mill(world, kMill);
  mill.enter(draw("A", 400));
  world.loop.run_for(700ms);
  world.ledger.enact(consortium::SetSuspended{"mill", true});
  mill.cut_power_and_restart();
  mill.settle();
  EXPECT_EQ(outcome_of(mill.state_of(Operation::draw, "A")), Outcome::suspended);
  EXPECT_TRUE(mill.ask(repay("B", 100)).final->is_committed());
  EXPECT_EQ(mill->counters().faults, 0U);
}

TEST(WalletFaults, AnInvalidProofIsAFaultAndNotAnAnswer) {
  struct SpoilsOnce final : proof::Prover {
    Result<ledger::Proof> prove(const ledger::LedgerId& ledger, const ledger::Statement& statement,
                                const proof::Witness& witness) const override {
      if (!std::exchange(has_spoiled, true)) return ledger::Proof{};
      return proof::MockProver(proof::CpuCost::zero()).prove(ledger, statement, witness);
    }
    mutable bool has_spoiled = false;
  } prover;
  TestWorld world;
  world.proving.emplace(world.loop, world.loop, prover, 1, 1s);
  TestParty mill(world, kMill);
  const SharedTold told = mill.enter(draw("A", 400));
  world.loop.run_for(5s);
  EXPECT_FALSE(told->final);
  EXPECT_EQ(mill->fault().value().code, "invalid");
  mill.settle();
  EXPECT_TRUE(told->final->is_committed());
  EXPECT_FALSE(mill->fault());
}

}  // namespace
}  // namespace pledger::pool
