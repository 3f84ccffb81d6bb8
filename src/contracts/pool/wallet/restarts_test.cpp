// What clerks see when power fails, disks fill, and copies of a wallet compete.
#include <random>

#include "contracts/pool/wallet/test_party.h"
#include "crypto/random.h"
#include "testing/seeded_random.h"
#include "testing/seeds.h"

namespace pledger::pool {
namespace {

using consortium::kAlder;
using consortium::kMill;
using consortium::kPress;
using Health = FakeNetwork::Health;

std::vector<HistoryEntry> without_clerks(std::vector<HistoryEntry> history) {
  for (HistoryEntry& entry : history) entry.clerk.clear();
  return history;
}

TEST(WalletRestarts, ARequestWhoseAttemptWasLostIsProvedAgainAfterARestart) {
  TestWorld world;
  TestParty mill(world, kMill);
  world.set_health(Health::silent);
  mill.enter(draw("A", 400));
  world.loop.run_for(3s);
  mill.cut_power_and_restart();
  world.loop.run_for(3s);
  EXPECT_FALSE(mill->ready());
  EXPECT_EQ(mill->counters().proofs, 0U);
  world.set_health(Health::up);
  mill.settle();
  EXPECT_EQ(outcome_of(mill.state_of(Operation::draw, "A")), Outcome::committed);
  EXPECT_EQ(mill->counters().proofs, 1U);
}

bool has_a_partly_spent_note(const consortium::Restored& restored) {
  std::map<std::pair<ledger::Position, uint8_t>, int> spent;
  for (const auto& [id, piece] : restored.unspent)
    --spent.try_emplace({id.position, id.slot}, piece.held.note.content.count).first->second;
  return std::ranges::any_of(spent, [](const auto& note) { return note.second > 0; });
}

TEST(WalletRestarts, CopiesAndRestoresAgreeOnChangeThatWasCutIntoPieces) {
  for (const uint64_t seed : test_seeds(1, 1)) {
    const testing::SeededRandom random(seed);
    TestWorld world(consortium::sample_consortium(), 32);
    TestParty first(world, kMill);
    TestParty second(world, kMill);
    Balances expected = first.balances();
    bool has_spent_part_of_a_note = false;
    for (int round = 0; round < 6; ++round) {
      for (int row = 0; row < 70; ++row) {
        const Order order = draw(std::to_string(round * 100 + row), 1 + row % 3);
        expected += change_for_sender(Operation::draw, order.amount);
        first.enter(order);
        if (round > 0 && row % 2 == 0) second.enter(order);
      }
      second.enter(repay(std::to_string(round), 101));
      expected += change_for_sender(Operation::repay, {101});
      world.loop.run_for(1s + 1ms * crypto::random_below(2000));
      TestParty& unlucky = round % 2 == 0 ? second : first;
      unlucky.cut_power_and_restart();
      unlucky.wait_until_ready();
      has_spent_part_of_a_note |= has_a_partly_spent_note(world.ledger.restore(kMill));
    }
    first.settle();
    second.settle();
    ASSERT_TRUE(has_spent_part_of_a_note) << seed;

    TestParty restored(world, kMill);
    TestParty light(world, kMill, {.feed = wallet::FeedMode::light});
    for (TestParty* copy : {&first, &second, &restored, &light})
      EXPECT_EQ(copy->balances(), expected) << seed;
    for (TestParty* copy : {&first, &second, &light}) copy->cut_power();
    expect_can_spend_everything(restored);
  }
}

TEST(WalletRestarts, ABacklogTakesEveryCoreAtOnceAfterARestartButNotLater) {
  TestWorld world(consortium::sample_consortium(), 4);
  TestParty mill(world, kMill);
  const auto enter_many = [&](const std::string& prefix) {
    for (int row = 0; row < 400; ++row) mill.enter(draw(prefix + std::to_string(row), 1));
    world.loop.run_for(100ms);
  };
  enter_many("WARM-");  // The wallet then has notes enough for several transactions.
  mill.settle();
  world.loop.run_for(10s);
  const uint64_t proofs = mill->counters().proofs;
  enter_many("A-");
  EXPECT_EQ(mill->counters().proofs, proofs + 1);

  mill.cut_power_and_restart();
  mill.wait_until_ready();
  world.loop.run_for(1ms);
  EXPECT_EQ(mill->counters().proofs, 4U);
  expect_can_spend_everything(mill);
}

TEST(WalletRestarts, CallersWhoWaitShareSyncsAndWhateverIsCalledPendingIsSaved) {
  TestWorld world(consortium::sample_consortium(), 8);
  TestParty mill(world, kMill);
  world.loop.run_for(2s);
  const size_t syncs = mill.storage->syncs();
  size_t committed = 0;
  for (int row = 0; row < 100; ++row, world.loop.run_for(5ms)) {
    const auto count = [&](const Answer& answer) { committed += answer.is_committed() ? 1 : 0; };
    ASSERT_TRUE(mill->enter(draw(std::to_string(row), 1), {.final = count, .patience = 30s}));
  }
  EXPECT_TRUE(world.loop.run_until([&] { return committed == 100; }, 5s));
  EXPECT_LT(mill.storage->syncs() - syncs, 10U);

  for (const std::string ref : {"ITS WAIT ENDS", "ANOTHER ASKS"}) {
    bool is_told = false;
    const auto tell = [&](const Answer& answer) { is_told = !answer.state.outcome; };
    if (ref == "ITS WAIT ENDS") {
      ASSERT_TRUE(mill->enter(draw(ref, 1), {.final = tell, .patience = 100ms}));
    } else {
      ASSERT_TRUE(mill->enter(draw(ref, 1), {.final = [](const Answer&) {}, .patience = 30s}));
      ASSERT_TRUE(mill->when_final(draw(ref, 1).request(), 0s, tell));
    }
    ASSERT_TRUE(world.loop.run_until([&] { return is_told; }, 101ms));
    mill.cut_power_and_restart();
    mill.wait_until_ready();
    mill.settle();
    EXPECT_EQ(outcome_of(mill.state_of(Operation::draw, ref)), Outcome::committed);
  }
}

TEST(WalletRestarts, ARetryAfterALostReplyAndACrashCountsOnce) {
  TestWorld world;
  TestParty mill(world, kMill);
  TestParty copy(world, kMill);
  world.set_health(Health::losing_replies);
  mill.enter(draw("A", 400));
  world.loop.run_for(1010ms);
  mill.cut_power_and_restart();
  const SharedTold at_copy = copy.enter(draw("A", 400, "cy"));
  world.set_health(Health::up);
  mill.wait_until_ready();
  const Told retried = mill.ask(draw("A", 400, "ben"));
  copy.settle();
  EXPECT_TRUE(retried.final->is_committed() && at_copy->final->is_committed());
  EXPECT_EQ(retried.final->state.position, at_copy->final->state.position);
  EXPECT_EQ(mill.on_ledger().drawn, Amount{30'400});
  expect_can_spend_everything(copy);
}

TEST(WalletRestarts, OfTwoCopiesWithOtherContentOneGetsAConflict) {
  TestWorld world;
  TestParty mill(world, kMill);
  TestParty copy(world, kMill);
  const SharedTold first = mill.enter(draw("A", 400));
  world.loop.run_for(50ms);
  const SharedTold second = copy.enter(draw("A", 500));
  const SharedTold companion = copy.enter(draw("B", 7));
  copy.settle();
  EXPECT_TRUE(first->final->is_committed());
  EXPECT_TRUE(second->final->is_conflict());
  EXPECT_TRUE(companion->final->is_committed());
  EXPECT_EQ(mill.balances().drawn, Amount{30'407});
}

TEST(WalletRestarts, OfTwoCopiesWithTheSameRequestOnlyOneIsToldThatItWasItsOwn) {
  TestWorld world;
  TestParty mill(world, kMill);
  TestParty copy(world, kMill);
  Order order = draw("A", 400);
  order.clerk = "ann";
  const SharedTold first = mill.enter(order);
  world.loop.run_for(50ms);
  order.clerk = "bea";
  const SharedTold second = copy.enter(order);
  copy.settle();
  EXPECT_EQ(first->final->novelty, wallet::Novelty::fresh);
  EXPECT_EQ(first->final->state.clerk, "ann");
  EXPECT_TRUE(second->final->is_committed());
  EXPECT_EQ(second->final->novelty, wallet::Novelty::repeat);
  EXPECT_EQ(copy.history().back().clerk, "");
}

TEST(WalletRestarts, ARequestThatAnotherCopyUncoversIsRefused) {
  TestWorld world;
  TestParty press(world, kPress);
  TestParty copy(world, kPress);
  press.enter(draw("A", 30'000));
  world.loop.run_for(50ms);
  EXPECT_EQ(copy.ask(draw("B", 30'000)).outcome(), Outcome::no_room);
  expect_can_spend_everything(copy);
}

TEST(WalletRestarts, NothingIsSentOrAcknowledgedWhileTheDiskIsFull) {
  TestWorld world;
  TestParty mill(world, kMill);
  mill.storage->set_full(true);
  const SharedTold told = mill.enter(draw("A", 400));
  world.loop.run_for(10s);
  EXPECT_FALSE(told->saved);
  EXPECT_TRUE(mill->fault());
  EXPECT_FALSE(mill->enter(draw("B", 1), {}));
  EXPECT_EQ(mill.on_ledger().drawn, Amount{30'000});
  mill.storage->set_full(false);
  mill.settle();
  EXPECT_TRUE(told->final->is_committed());
  EXPECT_FALSE(mill->fault());
}

TEST(WalletRestarts, PowerFailsAtEachWrite) {
  const std::vector<Order> orders{draw("A", 400), repay("B", 30'100), draw("C", 10'000'000),
                                  send(Operation::release, "D", 50, kAlder)};
  bool was_cut = true;
  for (size_t syncs = 0; was_cut; ++syncs) {
    SCOPED_TRACE(syncs);
    TestWorld world;
    TestParty mill(world, kMill);
    mill.storage->cut_power_after(syncs);
    std::vector<SharedTold> before;
    for (const Order& order : orders) {
      if (mill.storage->has_power()) before.push_back(mill.enter(order));
      world.loop.run_until([&] { return !mill.storage->has_power(); }, 900ms);
    }
    was_cut = world.loop.run_until([&] { return !mill.storage->has_power(); }, 10s);
    mill.cut_power_and_restart();
    mill.wait_until_ready();
    for (size_t index = 0; index < orders.size(); ++index) {
      const Told after = mill.ask(orders[index]);
      EXPECT_EQ(after.outcome(), index == 2 ? Outcome::no_room : Outcome::committed);
      const Told earlier = index < before.size() ? *before[index] : Told{};
      EXPECT_TRUE(!earlier.saved || after.final->novelty == Novelty::repeat);
      EXPECT_TRUE(!earlier.final || after.final->state == earlier.final->state);
    }
    EXPECT_EQ(mill.balances(), (Balances{{99'650}, {300}, {300}}));
    expect_can_spend_everything(mill);
  }
}

TEST(WalletRestarts, ASeedAndAnOldBackupRestoreTheSameBalancesAndHistory) {
  TestWorld world;
  TestParty mill(world, kMill);
  mill.ask(draw("A", 400));
  mill.enter(draw("ABANDONED ONCE", 500));
  world.loop.run_for(700ms);
  const auto backup = mill.storage->after_power_cut();
  add_seals(world, ledger::kWindowSeals);
  world.ledger.commit(kAlder, {Operation::grant, "G", {5'000}, kMill});
  mill.ask(draw("REFUSED", 1'000'000));
  mill.ask(repay("B", 30'700));
  mill.settle();

  TestParty from_backup(world, kMill, {}, backup);
  TestParty from_seed(world, kMill);
  for (TestParty* restored : {&from_backup, &from_seed}) {
    EXPECT_EQ(restored->balances(), mill.balances());
    EXPECT_EQ(without_clerks(restored->history()), without_clerks(mill.history()));
    EXPECT_EQ(restored->ask(draw("REFUSED", 1'000'000)).outcome(), Outcome::no_room);
    EXPECT_TRUE(restored->ask(draw("A", 401)).final->is_conflict());
    EXPECT_EQ((*restored)->counters().proofs, 0U);
  }
  expect_can_spend_everything(from_seed);
}

TEST(WalletRestarts, SmallNotesAreDrawnInStepsThatSurviveRestarts) {
  auto members = consortium::sample_consortium();
  members.members[kPress].small_notes = 1'200;
  TestWorld world(members, 64);
  TestParty press(world, kPress);
  press.enter(draw("ALL", 50'000));
  for (const Duration run : {1500ms, 2010ms, 900ms}) {
    world.loop.run_for(run);
    press.cut_power_and_restart();
  }
  press.settle();
  EXPECT_EQ(outcome_of(press.state_of(Operation::draw, "ALL")), Outcome::committed);
  EXPECT_EQ(press.on_ledger().room, Amount{});
}

TEST(WalletRestarts, AFilesRowsGetTheOutcomesOfRunningThemInOrder) {
  for (const uint32_t seed : test_seeds(1, 10)) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    TestWorld world(consortium::sample_consortium(1 + seed % 8), 1 + seed % 4);
    TestParty press(world, kPress);
    std::vector<Order> rows{repay("0", 100), draw("1", 100)};
    while (rows.size() < 40) {
      const std::string ref = std::to_string(rows.size());
      const int64_t cents = 1 + random() % 30'000;
      rows.push_back(random() % 2 == 0 ? draw(ref, cents) : repay(ref, cents));
    }
    Balances balances = press.balances();
    bool is_saved = false;
    ASSERT_TRUE(press->enter_file(rows, [&](const auto&) { is_saved = true; }, {}));
    ASSERT_TRUE(world.loop.run_until([&] { return is_saved; }, 1s));
    for (int restarts = 0; restarts < 4; ++restarts) {
      world.loop.run_for(random() % 3000 * 1ms);
      press.cut_power_and_restart();
    }
    press.wait_until_ready();
    press.settle(120s);
    for (const Order& row : rows) {
      const Operation operation = from_wallet(row.operation);
      const auto refusal = shortfall(balances, operation, row.amount);
      if (!refusal) balances += change_for_sender(operation, row.amount);
      ASSERT_EQ(outcome_of(press.state_of(operation, row.ref)),
                refusal.value_or(Outcome::committed))
          << "row " << row.ref;
    }
  }
}

TEST(WalletRestarts, AnIdleWalletMergesItsDustAndThenRests) {
  for (const uint64_t seed : test_seeds(1, 3)) {
    SCOPED_TRACE(seed);
    const testing::SeededRandom random(seed);
    auto members = consortium::sample_consortium();
    members.members[kPress].small_notes = 250;
    TestWorld world(members);
    TestParty press(world, kPress);
    world.loop.run_for(150s);
    EXPECT_EQ(world.ledger.restore(kPress).unspent.size(), 6U);
    world.loop.run_for(5min);
    EXPECT_EQ(press->counters().proofs, 49U);  // Each merge but the last takes six notes.
  }
}

TEST(WalletRestarts, TwoCopiesUnderRandomFaultsAgreeWithTheLedger) {
  for (const uint32_t seed : test_seeds(1, 12)) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    TestWorld world(consortium::sample_consortium(seed % 2 == 0 ? 1 : 64), 1 + seed % 4);
    std::array copies{TestParty(world, kMill), TestParty(world, kMill)};
    std::vector<SharedTold> all;
    for (int step = 0; step < 60; ++step) {
      TestParty& copy = copies[random() % 2];
      const auto number = random() % 40;
      Order order = draw(std::to_string(number), static_cast<int64_t>(1 + number * number * 20));
      if (number % 3 == 0) order.operation = to_wallet(Operation::repay);
      if (copy->ready()) all.push_back(copy.enter(order));
      if (random() % 8 == 0) copy.cut_power_and_restart();
      if (random() % 8 == 0) world.set_health(static_cast<Health>(random() % 6));
      if (random() % 3 == 0) world.set_health(Health::up);
      world.loop.run_for(std::chrono::milliseconds(random() % 600));
    }
    world.set_health(Health::up);
    for (TestParty& copy : copies) copy.wait_until_ready();
    for (TestParty& copy : copies) copy.settle(300s);
    for (const SharedTold& told : all) {
      if (!told->saved) continue;
      const wallet::Request& request = told->saved->state.request;
      const auto state = copies[0]->find(request.operation, request.ref).value();
      ASSERT_TRUE(state && state->outcome);
      EXPECT_TRUE(!told->final || told->outcome() == outcome_of(*state));
    }
    EXPECT_EQ(without_clerks(copies[0].history()), without_clerks(copies[1].history()));
    expect_can_spend_everything(copies[0]);
  }
}

}  // namespace
}  // namespace pledger::pool
