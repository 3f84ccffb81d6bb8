// A file's rows get the outcomes of running them in order, whatever interrupts the wallet.
#include <random>

#include "contracts/pool/wallet/test_party.h"
#include "testing/seeds.h"

namespace pledger::pool {
namespace {

// Loses some proofs, so that a later part of the file commits while an earlier one does not.
struct LosingProvers final : Workers {
  LosingProvers(Workers& real, std::mt19937& random) : real(real), random(random) {}

  void run(Task work) override {
    if (!is_losing || random() % 3 != 0) real.run(std::move(work));
  }

  Workers& real;
  std::mt19937& random;
  bool is_losing = true;
};

TEST(FileOrder, PowerCutsLostRepliesAndStaleRootsChangeNoOutcome) {
  for (const uint32_t seed : test_seeds(1, 16)) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    TestWorld world;
    LosingProvers provers(world.loop, random);
    world.proving.emplace(world.loop, provers, world.ledger.prover(), 1 + seed % 8, 1s);
    TestParty press(world, consortium::kPress);
    Balances balances = press.balances();
    std::vector<Order> rows;
    std::vector<Outcome> expected;
    for (int row = 0; row < 200; ++row) {
      const auto cents = static_cast<int64_t>(1 + random() % (seed % 2 == 0 ? 30'000 : 3'000));
      const bool repays = random() % (row < 100 ? 4 : 2) == 1;
      rows.push_back(repays ? repay(std::to_string(row), cents) : draw(std::to_string(row), cents));
      const Operation operation = from_wallet(rows.back().operation);
      expected.push_back(shortfall(balances, operation, {cents}).value_or(Outcome::committed));
      if (expected.back() == Outcome::committed) balances += change_for_sender(operation, {cents});
    }
    ASSERT_TRUE(press->enter_file(rows, {}, {}));

    for (int fault = 0; fault < 6; ++fault) {
      world.loop.run_for(std::chrono::milliseconds(100 + random() % 1500));
      const auto kind = random() % 4;
      if (kind == 0) add_seals(world, ledger::kWindowSeals);
      if (kind == 1) world.set_health(FakeNetwork::Health::losing_replies);
      world.loop.run_for(std::chrono::milliseconds(random() % 300));
      if (random() % 4 != 0) press.cut_power_and_restart();
      world.set_health(FakeNetwork::Health::up);
    }
    provers.is_losing = false;
    press.cut_power_and_restart();
    press.wait_until_ready();
    press.settle(600s);
    for (size_t row = 0; row < rows.size(); ++row) {
      const auto state = press.state_of(from_wallet(rows[row].operation), rows[row].ref);
      ASSERT_EQ(outcome_of(state), expected[row]) << "row " << row;
    }
  }
}

// A row that the freeze refuses changes nothing, and every other row is judged without it.
TEST(FileOrder, ShortFreezesChangeNoOutcomeOfTheRowsThatTheyMiss) {
  size_t frozen = 0;
  for (const uint32_t seed : test_seeds(1, 60)) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    TestWorld world(consortium::sample_consortium(8), 1 + seed % 8);
    TestParty press(world, consortium::kPress);
    Balances balances = press.balances();
    std::vector<Order> rows;
    while (rows.size() < 30) {
      const std::string ref = std::to_string(rows.size());
      const auto cents = static_cast<int64_t>(1 + random() % 30'000);
      rows.push_back(random() % 5 < 2 ? repay(ref, cents) : draw(ref, cents));
    }
    ASSERT_TRUE(press->enter_file(rows, {}, {}));
    for (int act = 0; act < 6; ++act) {
      world.loop.run_for(std::chrono::milliseconds(random() % 3000));
      world.ledger.enact(consortium::SetFrozen{act % 2 == 0});
    }
    press.settle(120s);
    for (const Order& row : rows) {
      const Operation operation = from_wallet(row.operation);
      const auto outcome = outcome_of(press.state_of(operation, row.ref));
      frozen += outcome == Outcome::frozen;
      if (outcome == Outcome::frozen) continue;
      ASSERT_EQ(outcome, shortfall(balances, operation, row.amount).value_or(Outcome::committed))
          << "row " << row.ref;
      if (outcome == Outcome::committed) balances += change_for_sender(operation, row.amount);
    }
  }
  EXPECT_GT(frozen, 60U);
}

TEST(FileOrder, ASingleRequestStaysAheadOfTheFileAcrossAPowerCut) {
  TestWorld world(consortium::sample_consortium(8), 1);
  TestParty press(world, consortium::kPress);
  const int64_t room = press.balances().room.cents;
  std::vector<Order> rows;
  while (rows.size() < 500) rows.push_back(draw(std::to_string(rows.size()), room / 500));
  ASSERT_TRUE(press->enter_file(rows, {}, {}));
  press.enter(draw("HALF", room / 2));
  world.loop.run_for(900ms);
  press.cut_power_and_restart();
  press.wait_until_ready();
  press.settle();
  EXPECT_EQ(outcome_of(press.state_of(Operation::draw, "HALF")), Outcome::committed);
  EXPECT_EQ(outcome_of(press.state_of(Operation::draw, "249")), Outcome::committed);
  EXPECT_EQ(outcome_of(press.state_of(Operation::draw, "250")), Outcome::no_room);
}

}  // namespace
}  // namespace pledger::pool
