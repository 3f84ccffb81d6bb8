// Exactly once, when the ledger keeps a request's key only for the window of roots.
#include "contracts/pool/wallet/test_party.h"
#include "crypto/random.h"
#include "notes/decline.h"

namespace pledger::pool {
namespace {

using consortium::kMill;

// Every transaction that has this request alone carries the same keys.
ledger::RequestKey ledger_key_of(TestWorld& world, MemberId member, const LedgerRequest& request) {
  return world.ledger.prove(member, world.ledger.plan(member, {{request}}))->statement.keys.front();
}

// A row with the member's own tag, which no release would write.
void add_unreadable_row(TestWorld& world, MemberId member, const ledger::ContractId& contract) {
  consortium::TestLedger& ledger = world.ledger;
  const notes::DeclineWitness witness(contract,
                                      {.key = ledger.key(member),
                                       .sender = ledger.state()->registry().membership(member),
                                       .salt = crypto::random<ledger::Salt>()});
  auto framed = notes::assemble({ledger.id(), contract}, witness.frame, ledger.anchor(),
                                witness.transcript());
  framed->statement.own_box.front() ^= 1;
  framed->statement.own_box.at(40) ^= 1;
  ASSERT_EQ(ledger.apply(ledger::Transaction{framed->statement})->verdict,
            ledger::Verdict::committed);
  ledger.seal();
}

TEST(RequestKeys, ABackupWithThePendingRequestDoesNotRepeatItLongAfterItsKeyExpired) {
  TestWorld world;
  TestParty mill(world, kMill);
  mill.enter(draw("A", 400));
  world.loop.run_for(100ms);
  const auto backup = mill.storage->after_power_cut();
  mill.settle();
  add_seals(world, 3 * ledger::kWindowSeals);

  TestParty restored(world, kMill, {}, backup);
  restored.settle();
  EXPECT_EQ(restored.state_of(Operation::draw, "A"), mill.state_of(Operation::draw, "A"));
  EXPECT_EQ(restored->counters().proofs, 0U);
  EXPECT_EQ(restored.on_ledger().drawn, Amount{30'400});
}

TEST(RequestKeys, ACopyWhoseFeedLagsByMoreThanTheWindowDoesNotRepeatARequest) {
  TestWorld world;
  TestParty copy(world, kMill);
  for (auto& relay : world.network.relays) relay.stuck_at = world.ledger.seals().size();
  world.ledger.commit(kMill, {Operation::draw, "A", {400}});
  add_seals(world, 2 * ledger::kWindowSeals);
  const SharedTold told = copy.enter(draw("A", 400));
  world.loop.run_for(10s);
  EXPECT_FALSE(told->final);
  for (auto& relay : world.network.relays) relay.stuck_at.reset();
  copy.settle();
  EXPECT_TRUE(told->final.value().is_committed());
  EXPECT_EQ(copy.on_ledger().drawn, Amount{30'400});
}

TEST(RequestKeys, AChanceMatchOnlyDelaysARequestEvenOnAnIdleLedger) {
  TestWorld world;
  TestParty mill(world, kMill);
  ledger::Transaction stranger =
      world.ledger.prove(consortium::kPress, world.ledger.plan(consortium::kPress, {})).value();
  stranger.statement.keys.front() = ledger_key_of(world, kMill, {Operation::draw, "A", {400}});
  std::ranges::sort(stranger.statement.keys);
  ASSERT_EQ(world.ledger.apply(stranger)->verdict, ledger::Verdict::committed);

  const SharedTold told = mill.enter(draw("A", 400));
  world.loop.run_for(10s);
  EXPECT_FALSE(told->final);
  mill.settle(200s);
  EXPECT_TRUE(told->final.value().is_committed());
  EXPECT_EQ(mill->counters().faults, 0U);
}

TEST(RequestKeys, AnOwnRowOfThePoolThatDoesNotOpenStopsAllProvingAcrossRestarts) {
  TestWorld world;
  TestParty mill(world, kMill);
  mill.enter(draw("STALE", 400));
  world.loop.run_for(100ms);
  add_unreadable_row(world, kMill, contract());
  add_seals(world, ledger::kWindowSeals);
  for (int start = 0; start < 2; ++start) {
    world.loop.run_for(10s);
    EXPECT_EQ(mill->fault().value().code, "unreadable_row");
    EXPECT_EQ(mill->enter(draw("B", 1), {}).error().code, "unreadable_row");
    EXPECT_EQ(mill.on_ledger().drawn, Amount{30'000});
    mill.cut_power_and_restart();
  }
}

TEST(RequestKeys, AnotherContractsRowWithTheMembersTagStopsNothing) {
  TestWorld world;
  world.ledger.enact(consortium::Deploy{"other/1"});
  TestParty mill(world, kMill);
  add_unreadable_row(world, kMill, proof::contract_id("other/1"));
  world.loop.run_for(1s);
  EXPECT_TRUE(mill.ask(draw("A", 400)).final->is_committed());
}

}  // namespace
}  // namespace pledger::pool
