#include "provers/spread_proving.h"

#include <gtest/gtest.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/witness_codec.h"
#include "testing/virtual_loop.h"

namespace pledger::provers {
namespace {

using namespace std::chrono_literals;

enum class Health : uint8_t { sound, dead, hung, lying };

struct FakeWorker final : Link {
  FakeWorker(Loop& loop, const proof::Prover& prover) : loop(loop), prover(prover) {}

  std::string name() const override { return "fake"; }

  void ask_cores(Duration, Callback<Result<uint16_t>> done) override {
    loop.post([this, done = std::move(done)]() mutable {
      done(health == Health::dead ? Result<uint16_t>(fail("unreachable", "it is down")) : 4);
    });
  }

  void ask_proof(Bytes job, Duration patience, Callback<Result<ledger::Proof>> done) override {
    ++jobs;
    Result<ledger::Proof> proof = prove_job(prover, pool::decode_witness, job);
    loop.after(health == Health::hung ? patience : 1s,
               [this, proof, done = std::move(done)]() mutable {
                 if (health == Health::lying) proof->bytes[9] ^= 1;
                 if (health == Health::dead || health == Health::hung)
                   proof = fail("timeout", "no answer");
                 done(proof);
               });
  }

  Loop& loop;
  const proof::Prover& prover;
  Health health = Health::sound;
  size_t jobs = 0;
};

class Spread : public ::testing::Test {
 protected:
  Spread() {
    for (FakeWorker*& worker : workers) {
      auto link = std::make_unique<FakeWorker>(loop, ledger.prover());
      worker = link.get();
      spread.add(std::move(link));
    }
    loop.run_for(1ms);
  }

  // Returns how long the last of them took.
  Duration prove(size_t count, bool should_hold = true) {
    const pool::Unproved built =
        build(ledger.state(), ledger.key(consortium::kAlder), plan).value();
    const Instant start = loop.now();
    size_t done = 0;
    for (size_t i = 0; i < count; ++i) {
      spread.prove(ledger.id(), {built.statement, built.witness}, [&](const auto& proved) {
        EXPECT_EQ(proved.has_value(), should_hold);
        EXPECT_TRUE(proved ? verifier.verify(ledger.id(), *proved)
                           : proved.error().code == "relation");
        ++done;
      });
    }
    EXPECT_TRUE(loop.run_until([&] { return done == count; }, 60s));
    return loop.now() - start;
  }

  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  pool::Plan plan =
      ledger.plan(consortium::kAlder, {{{pool::Operation::grant, "G", {5}, consortium::kMill}}});
  const proof::MockVerifier verifier{proof::CpuCost::zero()};
  wallet::PooledProving local{loop, loop, ledger.prover(), 2, 1s};
  SpreadProving spread{loop, local, loop, verifier};
  std::array<FakeWorker*, 2> workers{};
};

TEST_F(Spread, UsesEveryCoreAtOnce) {
  EXPECT_EQ(spread.slots(), 10U);
  EXPECT_EQ(prove(30), 3s);
  EXPECT_EQ(workers[0]->jobs, 12U);
}

TEST_F(Spread, ABadWorkerCostsOnlyTimeAndIsUsedAgainOnceItIsSound) {
  for (const Health health : {Health::dead, Health::hung, Health::lying}) {
    workers[0]->health = health;
    EXPECT_LE(prove(10), 3500ms);
    workers[0]->health = Health::sound;
    loop.run_for(10s);
    EXPECT_EQ(prove(10), 1s);
  }
}

TEST_F(Spread, OneThatKeepsLyingGetsLessAndLessWork) {
  for (FakeWorker* worker : workers) worker->health = Health::lying;
  for (int round = 0; round < 200; ++round) prove(1);
  EXPECT_LE(workers[0]->jobs, 10U);
}

TEST_F(Spread, ABadWitnessFailsWithTheWalletsOwnError) {
  plan.outputs[0].balances.room.cents += 1;
  prove(1, false);
}

}  // namespace
}  // namespace pledger::provers
