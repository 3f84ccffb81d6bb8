// Nobody is told to part with real money on one validator's word.
#include "contracts/pool/wallet/test_lines.h"

namespace pledger::pool {
namespace {

using consortium::kAlder;
using consortium::kPress;

// A bank that has been asked for one payment.
struct AskedBank {
  AskedBank() {
    world.ledger.commit(kAlder, {Operation::grant, "G", {500}, kPress});
    world.ledger.commit(kPress, {Operation::draw, "D", {500}});
    world.ledger.commit(kPress, {Operation::pay, "P", {500}, kAlder});
    alder.settle();
    acceptance = answer(Operation::accept, book_of(alder).payments().open().begin()->second);
  }

  void hold_back_seals(bool is_held) {
    for (FakeNetwork::Relay& relay : world.network.relays) {
      relay.stuck_at = is_held ? std::optional(world.ledger.anchor().seal) : std::nullopt;
    }
  }

  TestWorld world;
  TestParty alder{world, kAlder};
  Order acceptance;
};

TEST(Certified, AnAcceptanceWaitsForItsSealAndADrawDoesNot) {
  AskedBank bank;
  bank.hold_back_seals(true);
  const SharedTold accepted = bank.alder.enter(bank.acceptance);
  bank.world.loop.run_for(3s);
  EXPECT_TRUE(bank.alder.ask(draw("D", 1)).final->is_committed());
  EXPECT_FALSE(accepted->final);
  EXPECT_FALSE(bank.alder.state_of(Operation::accept, bank.acceptance.ref).outcome);
  EXPECT_EQ(bank.alder->pending().size(), 1U);

  bank.hold_back_seals(false);
  bank.alder.settle();
  EXPECT_EQ(accepted->outcome(), Outcome::committed);
  EXPECT_EQ(accepted->final->state.clerk, bank.acceptance.clerk);
}

TEST(Certified, AnAcceptanceThatAValidatorOnlyClaimsToHaveCommittedIsSentAgain) {
  AskedBank bank;
  for (FakeNetwork::Validator& validator : bank.world.network.validators) {
    validator.health = FakeNetwork::Health::short_of_room;
    validator.lie = [&](protocol::Reply& reply) {
      if (reply.answer != protocol::Answer::busy) return;
      reply.answer = protocol::Answer::judged;
      reply.receipt.verdict = ledger::Verdict::committed;
      reply.receipt.position = bank.world.ledger.seals().back().header.end;
    };
  }
  const SharedTold accepted = bank.alder.enter(bank.acceptance);
  bank.world.loop.run_for(3s);
  EXPECT_FALSE(accepted->final);

  bank.world.set_health(FakeNetwork::Health::up);
  bank.world.ledger.commit(consortium::kMill, {Operation::draw, "ANOTHER", {1}});
  bank.alder.settle();
  EXPECT_EQ(accepted->outcome(), Outcome::committed);
  EXPECT_EQ(payments_of(bank.alder, true).at(0).status, PaymentStatus::accepted);
}

TEST(Certified, ARelayCannotTellAnAcceptanceFromADraw) {
  const auto traffic = [](bool accepts) {
    AskedBank bank;
    FakeNetwork& network = bank.world.network;
    bank.world.loop.run_for(Instant(5s) - bank.world.loop.now());
    network.envelopes.clear();
    network.fetched.clear();
    const SharedTold told = bank.alder.enter(accepts ? bank.acceptance : draw("D", 1));
    bank.world.loop.run_for(8s);
    EXPECT_EQ(told->outcome(), Outcome::committed);
    std::vector<std::pair<Instant, size_t>> calls;
    calls.reserve(network.envelopes.size());
    for (const auto& envelope : network.envelopes)
      calls.emplace_back(envelope.arrived, envelope.bytes);
    return std::pair(calls, network.fetched);
  };
  EXPECT_EQ(traffic(true), traffic(false));
}

}  // namespace
}  // namespace pledger::pool
