// A wallet whose own machine is short of cores, among sound validators and relays.
#include "wallet/testing/slow_machine.h"

#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/outbox/pacer.h"
#include "wallet/sync/file_stream.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

class SlowMachineTest : public ::testing::Test {
 protected:
  SlowMachineTest() {
    for (int warming = 0; warming < 20; ++warming) confirm();
  }

  Duration confirm() {
    const Instant began = world.now();
    bool is_answered = false;
    client.confirm([&](const auto&) { is_answered = true; });
    EXPECT_TRUE(world.run_until([&] { return is_answered; }, 30s));
    const Duration took = world.now() - began;
    world.run_for(500ms);
    return took;
  }

  void close_seals(int count) {
    while (count-- > 0) ledger.seal(true);
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop world;
  consortium::TestLedger ledger;
  FakeNetwork network{world, ledger, 5, 4};
  SlowMachine machine{world, network};
  Client client{machine, machine, network.directory()};
  const ledger::Transaction merge =
      ledger.prove(consortium::kMill, ledger.plan(consortium::kMill, {})).value();
};

TEST_F(SlowMachineTest, ItSendsEachCallOnce) {
  machine.turn = 300ms;
  const Client::Counts before = client.counts();
  for (int round = 0; round < 20; ++round) {
    client.submit(merge, [](const auto&) {});
    confirm();
  }
  EXPECT_EQ(client.counts().envelopes - before.envelopes, client.counts().calls - before.calls);
}

TEST_F(SlowMachineTest, ItTakesNoRelayForLost) {
  Routes routes(machine, machine);
  routes.check(routes.best());
  world.run_for(1s);
  machine.turn = 300ms;
  const uint32_t route = routes.best();
  routes.ping(route);
  for (int turns = 0; turns < 5; ++turns) {
    machine.post([&] { EXPECT_FALSE(routes.is_down(route)); });
    world.run_for(machine.turn);
  }
}

TEST_F(SlowMachineTest, ItStillFindsOutThatARelayIsLost) {
  machine.turn = 100ms;
  network.relays[client.routes().best()].silent = true;
  EXPECT_LT(confirm(), 1500ms);
}

TEST_F(SlowMachineTest, ItIsSoonAsImpatientAsBefore) {
  machine.turn = 300ms;
  confirm();
  machine.turn = {};
  world.run_for(1s);
  network.relays[client.routes().best()].silent = true;
  EXPECT_LT(confirm(), 150ms);
}

TEST_F(SlowMachineTest, ItCatchesUpInLongRangesAndAsksForEachOnce) {
  constexpr ledger::SealNumber kLast = 600;
  close_seals(kLast);
  machine.turn = 300ms;
  FileStream stream(
      machine, client.feed_sources(), ledger::Part::scan, FileStream::AtEnd::stop,
      [&] {
        while (stream.take()) continue;
      },
      &client.seal_check());
  stream.know(kLast);
  stream.seek(1);
  EXPECT_TRUE(world.run_until([&] { return stream.next() > kLast; }, 15s));
  EXPECT_LT(network.fetched.size(), 50U);
  EXPECT_EQ(network.most_open_for_a_seal, 1U);
}

// A bank that made one proof at a time would need a second for each grant.
TEST_F(SlowMachineTest, ASlowLoopCostsItNoneOfItsProvers) {
  machine.turn = 4s;
  world.run_for(machine.turn - world.now().time_since_epoch() % machine.turn);
  struct Unprovable final : proof::Witness {
    ledger::ContractId contract() const override { return {}; }
    Result<> satisfies(const ledger::LedgerId&, const ledger::Statement&) const override {
      return {};
    }
  };
  PooledProving proving(machine, world, ledger.prover(), 32, 1s);
  bool has_ended = false;
  proving.prove(network.directory()->ledger, {merge.statement, std::make_shared<Unprovable>()},
                [&](const auto&) { has_ended = true; });
  EXPECT_TRUE(world.run_until([&] { return has_ended; }, 10s));
  EXPECT_EQ(proving.slots(), 32U);
}

TEST_F(SlowMachineTest, FarBehindItReadsBeforeItProvesButNotForEver) {
  const PooledProving proving(machine, world, ledger.prover(), 8, 1s);
  Pacer pacer(proving);
  const auto may_start = [&](uint64_t seals_behind) {
    return pacer.wait(world.now(), {.seals_behind = seals_behind, .backlog = 5}, false) == 0s;
  };
  EXPECT_FALSE(may_start(40));
  EXPECT_TRUE(may_start(2));
  EXPECT_FALSE(may_start(40));
  world.run_for(protocol::kSlowestPace);
  EXPECT_TRUE(may_start(40));
  pacer.on_start(world.now(), true);
  world.run_for(2s);
  EXPECT_FALSE(may_start(40));
}

TEST_F(SlowMachineTest, AHostsWalletThatHasMadeNoCallKnowsTheNewestSeal) {
  network.share_routes();
  Client busy(world, network, network.directory());
  close_seals(50);
  for (int call = 0; call < 10; ++call) busy.confirm([](const auto&) {});
  world.run_for(100ms);
  EXPECT_GE(Client(world, network, network.directory()).newest_seal(), 50U);
}

}  // namespace
}  // namespace pledger::wallet
