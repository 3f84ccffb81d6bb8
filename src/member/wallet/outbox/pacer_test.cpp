// One wallet's real pacer and client, and the pace that it is given. All times are virtual.
#include "wallet/outbox/pacer.h"

#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/testing/paced_party.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

class PacerTest : public ::testing::Test {
 protected:
  static constexpr PacedParty::Shape kExporter{.cores = 8, .most_requests = 64, .full_at = 64};
  static constexpr PacedParty::Shape kBank{.cores = 32};

  void publish(Duration pace) {
    for (FakeNetwork::Validator& validator : network.validators) validator.false_pace = pace;
  }

  // Enters 20 requests a second for 10 s, and returns how many transactions commit meanwhile.
  size_t transactions_of(PacedParty& party) {
    waits = {};
    for (int count = 0; count < 200; ++count) {
      party.enter();
      loop.run_for(50ms);
    }
    return waits.of_records.size();
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger, 3};
  ledger::Transaction merge =
      ledger.prove(consortium::kMill, ledger.plan(consortium::kMill, {})).value();
  PacedParty::Waits waits;
};

TEST_F(PacerTest, APaceMakesTransactionsFewerAndFullerUntilItEnds) {
  PacedParty party(loop, network, merge, waits, kExporter);
  transactions_of(party);
  EXPECT_NEAR(transactions_of(party), 80, 1);
  publish(1s);
  transactions_of(party);
  EXPECT_NEAR(transactions_of(party), 10, 1);
  EXPECT_NEAR(waits.of_requests.size(), 200, 20);
  publish(0s);
  EXPECT_GE(transactions_of(party), 60U);
}

// Thousands of wallets may wake together, before any pace can reach them.
TEST_F(PacerTest, ThinTransactionsStartSlowlyUntilSomeHaveCommitted) {
  const PooledProving proving(loop, loop, ledger.prover(), 32, 1s);
  Pacer pacer(proving);
  const auto starts_in_a_proofs_time = [&] {
    size_t starts = 0;
    for (int step = 0; step < 20; ++step) {
      if (pacer.wait(loop.now(), {}, false) == Duration{})
        starts = pacer.on_start(loop.now(), false);
      loop.run_for(50ms);
    }
    for (size_t ended = 0; ended < starts; ++ended) pacer.on_end();
    return starts;
  };
  EXPECT_LE(starts_in_a_proofs_time(), 8U);
  for (int commits = 0; commits < 25; ++commits) pacer.on_commit(loop.now());
  EXPECT_EQ(starts_in_a_proofs_time(), 20U);
  loop.run_for(20s);
  EXPECT_LE(starts_in_a_proofs_time(), 8U);
}

TEST_F(PacerTest, AQuietWalletsSecondRequestWaitsForNoGap) {
  const PooledProving proving(loop, loop, ledger.prover(), 8, 1s);
  Pacer pacer(proving);
  const auto wait_of_a_request = [&] {
    loop.run_for(30ms);
    pacer.on_request(loop.now());
    const Duration wait = pacer.wait(loop.now(), {}, false).value();
    loop.run_for(wait);
    pacer.on_start(loop.now(), false);
    return wait;
  };
  for (int count = 0; count < 3; ++count) EXPECT_EQ(wait_of_a_request(), 0ms);
  // If it then turns out to be a stream, the other cores last until the first proof ends.
  for (int count = 0; count < 20; ++count) pacer.on_request(loop.now());
  for (int count = 0; count < 5; ++count) EXPECT_LT(wait_of_a_request(), 130ms);
  EXPECT_GT(loop.now(), Instant(850ms));
}

TEST_F(PacerTest, AFarWalletAsksForItsConfirmedPositionSooner) {
  const PooledProving proving(loop, loop, ledger.prover(), 8, 1s);
  Pacer pacer(proving);
  pacer.set_verdict_time(20ms);
  EXPECT_EQ(pacer.silence(), 450ms);
  pacer.set_verdict_time(200ms);
  EXPECT_EQ(pacer.silence(), 250ms);
}

TEST_F(PacerTest, ASlowFirstCommitLeavesNoCoreIdle) {
  const PooledProving proving(loop, loop, ledger.prover(), 8, 1s);
  Pacer pacer(proving);
  for (size_t start = 0; start < 11; ++start) {
    if (start >= 8) pacer.on_end();
    EXPECT_EQ(pacer.wait(loop.now(), {.records_out = start < 8 ? 0 : start - 7}, false), 0ms);
    pacer.on_start(loop.now(), false);
    loop.run_for(125ms);
  }
}

TEST_F(PacerTest, ABacklogStartsAtOnceOnlyIfTheFreeCoresClearItAndTheLedgerHasRoom) {
  const PooledProving proving(loop, loop, ledger.prover(), 40, 1s);
  Pacer pacer(proving);
  pacer.on_start(loop.now(), false);
  EXPECT_EQ(pacer.wait(loop.now(), {.backlog = 38}, false), 0ms);
  EXPECT_EQ(pacer.wait(loop.now(), {.backlog = 39}, false), 25ms);
  EXPECT_EQ(pacer.wait(loop.now(), {.validators_pace = 200ms, .backlog = 38}, false), 0ms);
  EXPECT_EQ(pacer.wait(loop.now(), {.validators_pace = 200ms, .backlog = 0.5}, false), 200ms);
  EXPECT_EQ(pacer.wait(loop.now(), {.relays_pace = 1s, .backlog = 38}, false), 1s);
  pacer.on_start(loop.now(), true);
  EXPECT_EQ(pacer.wait(loop.now(), {.backlog = 0.5}, false), 50ms);
  loop.run_for(100ms);
  pacer.on_start(loop.now(), true);
  EXPECT_EQ(pacer.wait(loop.now(), {.validators_pace = 200ms, .backlog = 0.5}, false), 100ms);
}

TEST_F(PacerTest, AWalletThatHasOutrunTheLedgerFollowsItsCommitsUntilItsBacklogIsGone) {
  const PooledProving proving(loop, loop, ledger.prover(), 1000, 1s);
  Pacer pacer(proving);
  const auto starts_at_once = [&] {
    size_t starts = 0;
    while (starts < 500 && pacer.wait(loop.now(), {.backlog = 2}, false) == 0ms) {
      starts = pacer.on_start(loop.now(), true);
    }
    for (size_t ended = 0; ended < starts; ++ended) pacer.on_end();
    return starts;
  };
  EXPECT_EQ(pacer.wait(loop.now(), {.records_out = 200, .backlog = 2}, false), std::nullopt);
  for (int commits = 0; commits < 40; ++commits) pacer.on_commit(loop.now());
  EXPECT_NEAR(starts_at_once(), 45, 5);
  pacer.wait(loop.now(), {}, false);
  EXPECT_EQ(starts_at_once(), 500U);
}

TEST_F(PacerTest, LateTimersCostAFileNoStarts) {
  const PooledProving proving(loop, loop, ledger.prover(), 320, 1s);
  Pacer pacer(proving);
  size_t starts = 0;
  for (int tick = 0; tick < 100; ++tick) {
    while (pacer.wait(loop.now(), {.backlog = 4000}, false) == 0ms) {
      starts = pacer.on_start(loop.now(), true);
    }
    loop.run_for(10ms);
  }
  EXPECT_GE(starts, 315U);
}

TEST_F(PacerTest, ASlowSearchThatFoundNothingIsFollowedByAShortRest) {
  const PooledProving proving(loop, loop, ledger.prover(), 8, 1s);
  Pacer pacer(proving);
  pacer.on_no_draft(loop.now() - 2ms, loop.now());
  EXPECT_EQ(pacer.wait(loop.now(), {}, false), 8ms);
  pacer.on_no_draft(loop.now() - 1s, loop.now());
  EXPECT_EQ(pacer.wait(loop.now(), {}, false), 25ms);
}

TEST_F(PacerTest, NoPaceKeepsFullTransactionsFromALedgerThatTakesThem) {
  PacedParty party(loop, network, merge, waits, kBank);
  publish(protocol::kSlowestPace);
  loop.run_for(10s);
  for (int count = 0; count < 2000; ++count) party.enter();
  loop.run_for(30s);
  EXPECT_GE(transactions_of(party), 310U);
}

TEST_F(PacerTest, OneValidatorsFalsePaceChangesNoWait) {
  const auto waits_with = [&](Duration lie) {
    network.validators[0].false_pace = lie;
    PacedParty party(loop, network, merge, waits, kExporter);
    transactions_of(party);
    loop.run_for(2s);
    loop.clear();
    return waits.of_requests;
  };
  const std::vector<Duration> honest = waits_with(0s);
  EXPECT_EQ(honest.size(), 200U);
  EXPECT_EQ(waits_with(protocol::kSlowestPace), honest);
}

TEST_F(PacerTest, CommitsThatBecomeSlowerForGoodCostNoTransactions) {
  PacedParty party(loop, network, merge, waits, kExporter);
  transactions_of(party);
  network.commit_time = 350ms;
  transactions_of(party);
  EXPECT_NEAR(transactions_of(party), 80, 1);
}

TEST_F(PacerTest, AnOutageStopsProofsAndLeavesNoTrace) {
  PacedParty party(loop, network, merge, waits, kExporter);
  transactions_of(party);
  network.validators.assign(3, {FakeNetwork::Health::unavailable});
  transactions_of(party);
  EXPECT_LE(party.in_flight(), 16U);
  network.validators.assign(3, {});
  EXPECT_TRUE(loop.run_until([&] { return party.is_idle(); }, 3s));
}

TEST_F(PacerTest, AWalletWhoseFeedIsBehindSlowsDownAsIfItWereAsked) {
  struct Cores final : Proving {
    size_t slots() const override { return 8; }
    Duration proof_time() const override { return 1s; }
    void prove(const ledger::LedgerId&, Built, Callback<Result<ledger::Transaction>>) override {}
  } const cores;
  Pacer pacer(cores);
  pacer.on_start(loop.now(), false);
  const auto gap = [&](uint64_t seals) {
    return pacer.wait(loop.now(), {.seals_behind = seals}, false);
  };
  EXPECT_EQ(gap(8), gap(0));
  EXPECT_EQ(gap(10), 1s);
  EXPECT_EQ(pacer.wait(loop.now(), {.relays_pace = 1s}, false), 1s);
  EXPECT_EQ(gap(UINT32_MAX), protocol::kSlowestPace);
}

}  // namespace
}  // namespace pledger::wallet
