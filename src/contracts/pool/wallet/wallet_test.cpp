// What clerks see when nothing fails.
#include <random>

#include "contracts/pool/wallet/test_lines.h"
#include "testing/known_bug.h"
#include "wallet/requests/book_tables.h"

namespace pledger::pool {
namespace {

using consortium::kAlder;
using consortium::kMill;
using consortium::kPress;

TEST(Wallet, AnswersOnTheReceiptAndShowsItAtOnce) {
  TestWorld world;
  TestParty mill(world, kMill);
  const SharedTold told = mill.enter(draw(" inv-1 ", 400));
  EXPECT_EQ(mill.standing()->in_flight, Amount{400});
  EXPECT_EQ(mill.standing()->available, Amount{69'600});
  EXPECT_EQ(mill.balances().room, Amount{70'000});

  ASSERT_TRUE(world.loop.run_until([&] { return told->final.has_value(); }, 5s));
  EXPECT_LT(told->wait, 1050ms);
  EXPECT_EQ(told->saved->state.outcome, std::nullopt);
  EXPECT_TRUE(told->final->is_committed());
  EXPECT_EQ(mill.balances(), (Balances{{69'600}, {30'400}, {30'400}}));
  EXPECT_EQ(mill.standing()->in_flight, Amount{});
  EXPECT_EQ(mill.state_of(Operation::draw, "INV-1"), told->final->state);
  const auto history = mill.history();
  ASSERT_EQ(history.size(), 2U);
  EXPECT_EQ(history[1].clerk, "ana");
  EXPECT_EQ(Balances::of(history[1].after), mill.on_ledger());
}

TEST(Wallet, BalancesAreAlwaysAPrefixOfTheLedger) {
  TestWorld world;
  TestParty press(world, kPress);
  for (auto& relay : world.network.relays) relay.stuck_at = world.ledger.seals().size();
  world.ledger.commit(kAlder, {Operation::grant, "G", {5'000}, kPress});
  EXPECT_TRUE(press.ask(draw("D", 400)).final->is_committed());
  EXPECT_EQ(press.standing()->balances, (Balances{.room = {50'000}}));
  EXPECT_EQ(press.standing()->in_flight, Amount{400});
  std::optional<Result<>> current;
  press->when_current([&](Result<> result) { current = std::move(result); });
  world.loop.run_for(3s);
  EXPECT_EQ(current.value().error().code, "catching_up");
  for (auto& relay : world.network.relays) relay.stuck_at.reset();
  EXPECT_EQ(press.balances(), (Balances{{54'600}, {400}, {400}}));
}

TEST(Wallet, MoneyGoesRoundThroughABank) {
  TestWorld world;
  TestParty alder(world, kAlder);
  TestParty press(world, kPress);
  EXPECT_TRUE(alder.ask(send(Operation::grant, "G", 45'000, kPress)).final->is_committed());
  EXPECT_TRUE(press.ask(draw("D", 60'000)).final->is_committed());
  EXPECT_TRUE(press.ask(send(Operation::pay, "OUT", 45'000, kAlder)).final->is_committed());
  EXPECT_EQ(press.ask(repay("EARLY", 20'000)).outcome(), Outcome::no_cash);
  const Payment payment = book_of(alder).payments().open().begin()->second;
  EXPECT_TRUE(alder.ask(answer(Operation::accept, payment)).final->is_committed());
  EXPECT_TRUE(alder.ask(send(Operation::pay, "IN", 45'000, kPress)).final->is_committed());
  EXPECT_TRUE(press.ask(repay("R", 60'000)).final->is_committed());
  EXPECT_TRUE(press.ask(send(Operation::release, "L", 45'000, kAlder)).final->is_committed());
  alder.settle();
  EXPECT_EQ(press.balances(), (Balances{.room = {50'000}}));
  EXPECT_EQ(alder.balances(), (Balances{.room = {900'000}}));
  EXPECT_EQ(alder.history({.with_labels = wallet::kReceivedLabel}).size(), 2U);
}

TEST(Wallet, RepeatsBeforeDuringAndLongAfterCostNoProof) {
  TestWorld world;
  TestParty mill(world, kMill);
  std::vector<SharedTold> all;
  for (const Duration gap : {0ms, 0ms, 500ms, 510ms, 30ms, 100ms, 600'000ms}) {
    world.loop.run_for(gap);
    all.push_back(mill.enter(draw(all.size() % 2 == 0 ? "ks-2" : "ＫＳ-2", 400, "ben")));
  }
  mill.settle();
  for (const SharedTold& told : all) {
    EXPECT_EQ(told->final.value().state, all[0]->final->state);
    EXPECT_EQ(told->final->novelty, told == all[0] ? Novelty::fresh : Novelty::repeat);
  }
  EXPECT_EQ(mill->counters().proofs, 1U);
  EXPECT_EQ(mill.on_ledger().drawn, Amount{30'400});
}

TEST(Wallet, OtherContentUnderOneRefIsAConflict) {
  TestWorld world;
  TestParty mill(world, kMill);
  mill.enter(draw("A", 400));
  const Told during = mill.ask(draw("A", 401));
  EXPECT_TRUE(during.saved->is_conflict() && during.final->is_conflict());
  mill.settle();
  const Told after = mill.ask(draw("A", 402));
  EXPECT_TRUE(after.final->is_conflict());
  EXPECT_EQ(after.final->state.request.amount, Amount{400});
  EXPECT_TRUE(mill.ask(repay("A", 100)).final->is_committed());
  mill.settle();
  EXPECT_EQ(mill.on_ledger().drawn, Amount{30'300});
}

TEST(Wallet, ARefusalStaysUntilAClerkTriesAgain) {
  TestWorld world;
  TestParty alder(world, kAlder);
  TestParty press(world, kPress);
  const Told refused = press.ask(draw("BIG", 50'001));
  EXPECT_EQ(refused.outcome(), Outcome::no_room);
  EXPECT_LT(refused.wait, 1050ms);
  alder.ask(send(Operation::grant, "G", 1, kPress));
  press.settle();
  EXPECT_EQ(press.ask(draw("BIG", 50'001)).final->state, refused.final->state);

  Order again = draw("BIG", 50'001);
  again.try_again = true;
  const SharedTold first_click = press.enter(again);
  EXPECT_EQ(press.ask(again).final->novelty, Novelty::repeat);
  EXPECT_TRUE(first_click->final->is_committed());
  EXPECT_EQ(press.ask(again).final->state, first_click->final->state);
  press.settle();
  EXPECT_EQ(press.on_ledger().drawn, Amount{50'001});
}

TEST(Wallet, AGrantThatTheFeedHasNotShownYetCoversADraw) {
  TestWorld world;
  TestParty press(world, kPress);
  for (auto& relay : world.network.relays) relay.stuck_at = world.ledger.seals().size();
  world.ledger.commit(kAlder, {Operation::grant, "G", {5'000}, kPress});
  const SharedTold told = press.enter(draw("D", 55'000));
  world.loop.run_for(20s);
  EXPECT_FALSE(told->final);
  for (auto& relay : world.network.relays) relay.stuck_at.reset();
  press.settle();
  EXPECT_EQ(told->outcome(), Outcome::committed);
}

TEST(Wallet, OfClerksRacingForTheLimitExactlyWhatFitsCommits) {
  TestWorld world(consortium::sample_consortium(8));
  TestParty press(world, kPress);
  std::vector<SharedTold> all;
  for (int clerk = 0; clerk < 40; ++clerk) {
    all.push_back(press.enter(draw(std::to_string(clerk), 2'000, std::to_string(clerk))));
    world.loop.run_for(1ms);
  }
  press.settle();
  for (size_t clerk = 0; clerk < all.size(); ++clerk) {
    EXPECT_EQ(all[clerk]->outcome(), clerk < 25 ? Outcome::committed : Outcome::no_room);
  }
  EXPECT_EQ(press.on_ledger().room, Amount{});
}

TEST(Wallet, AHundredClerksOnOneNoteAllCommitInTwoRounds) {
  TestWorld world;
  TestParty press(world, kPress);
  std::vector<SharedTold> all;
  for (int clerk = 0; clerk < 100; ++clerk) {
    all.push_back(press.enter(draw(std::to_string(clerk), 100 + clerk, std::to_string(clerk))));
    world.loop.run_for(3ms);
  }
  press.settle();
  for (const SharedTold& told : all) {
    EXPECT_EQ(told->outcome(), Outcome::committed);
    EXPECT_LT(told->wait, 2500ms);
  }
  EXPECT_EQ(press.balances(), press.on_ledger());
}

TEST(Wallet, AFileIsCoveredInOrderAndGivesWayToAColleague) {
  TestWorld world(consortium::sample_consortium(8), 2);
  TestParty mill(world, kMill);
  std::vector<Order> rows;
  while (rows.size() < 1000) rows.push_back(draw(std::to_string(rows.size()), 50));
  rows.push_back(draw("7", 50));
  rows.push_back(draw("8", 1));
  rows.push_back(draw("TOO MUCH", 10'000'000));
  rows.push_back(repay("NEEDS THE DRAWS", 80'000));
  std::vector<Novelty> novelties;
  std::map<size_t, Answer> answers;
  ASSERT_TRUE(mill->enter_file(
      rows, [&](std::vector<Novelty> all) { novelties = std::move(all); },
      [&](size_t row, const Answer& answer) { answers.emplace(row, answer); }));
  world.loop.run_for(2300ms);
  EXPECT_LT(mill.ask(draw("URGENT", 300)).wait, 1550ms) << "two cores start a proof every 0.5 s";
  EXPECT_LT(answers.size(), 500U);

  mill.settle();
  ASSERT_EQ(answers.size(), rows.size());
  EXPECT_EQ(novelties.at(1000), Novelty::repeat);
  EXPECT_TRUE(answers[1001].is_conflict());
  EXPECT_EQ(outcome_of(answers[1002].state), Outcome::no_room);
  EXPECT_TRUE(answers[1003].is_committed());
  EXPECT_EQ(mill.on_ledger().drawn, Amount{300});
  EXPECT_LE(mill->counters().most_proofs_at_once, 3U);
}

TEST(Wallet, BadOrdersEnterNothing) {
  TestWorld world;
  TestParty mill(world, kMill, {.max_pending = 2});
  const auto code_of = [&](Order order) { return mill->enter(std::move(order), {}).error().code; };
  EXPECT_EQ(code_of(draw("", 1)), "bad_ref");
  EXPECT_EQ(code_of(draw("A", 0)), "bad_amount");
  EXPECT_EQ(code_of(draw("A", 1, std::string(300, 'x'))), "bad_clerk");
  EXPECT_EQ(code_of(send(Operation::grant, "A", 1, kPress)), "not_allowed");
  EXPECT_EQ(code_of(send(Operation::pay, "A", 1, 99)), "bad_counterparty");
  EXPECT_EQ(mill->enter_file({draw("A", 1), draw("B", -1)}, {}, {}).error().code, "bad_amount");
  EXPECT_EQ(mill->enter_file({draw("A", 1), draw("B", 1), draw("C", 1), draw("D", 1), draw("E", 1)},
                             {}, {})
                .error()
                .code,
            "too_many_pending");
  EXPECT_TRUE(mill->pending().empty());
}

// A store encrypts and writes a whole page for each place at which it adds rows.
TEST(Wallet, SavesATransactionsAnswersInFewPagesWhateverTheirReferences) {
  constexpr size_t kRowsInAPage = 20;
  TestWorld world;
  TestParty mill(world, kMill);
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto keys_after = [&](int draws) {
    while (draws-- > 0) mill.enter(draw("R" + std::to_string(random()), 1));
    mill.settle();
    world.loop.run_for(2s);
    return mill.storage->keys(wallet::kAnswersTable, {}, SIZE_MAX).value();
  };
  const std::vector<Bytes> before = keys_after(400);
  const std::vector<Bytes> after = keys_after(40);
  ASSERT_EQ(after.size(), before.size() + 40);
  std::set<size_t> pages;
  for (size_t row = 0; row < after.size(); ++row) {
    if (!std::ranges::binary_search(before, after[row])) pages.insert(row / kRowsInAPage);
  }
  const pledger::testing::KnownBug mark("ANSWER-53");
  EXPECT_LE(pages.size(), 4U);
}

TEST(Wallet, WithSharingOffEachRequestIsATransaction) {
  TestWorld world(consortium::sample_consortium(8));
  TestParty mill(world, kMill, {.share_transactions = false});
  for (int row = 0; row < 10; ++row) mill.enter(draw(std::to_string(row), 10));
  mill.settle();
  // An idle merge may be among them.
  EXPECT_EQ(mill->counters().proofs - mill->counters().housekeeping_proofs, 10U);
  EXPECT_EQ(mill->counters().proofs_again, 0U);
}

TEST(Wallet, ARefusalMakesTheSameCallsAtTheSameTimesAsADraw) {
  const auto calls_by_time = [](Order order) {
    TestWorld world;
    TestParty mill(world, kMill);
    mill.enter(std::move(order));
    std::vector<size_t> calls;
    while (calls.size() < 200) {
      world.loop.run_for(10ms);
      calls.push_back(world.network.called.size());
    }
    EXPECT_EQ(mill->counters().transactions, 1U);
    return std::pair(calls, world.network.fetched);
  };
  EXPECT_EQ(calls_by_time(draw("FITS", 1)), calls_by_time(draw("TOO MUCH", 1'000'000)));
}

}  // namespace
}  // namespace pledger::pool
