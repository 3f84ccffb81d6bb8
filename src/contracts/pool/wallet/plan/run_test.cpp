// Files whose rows depend on each other.
#include <gtest/gtest.h>

#include <deque>

#include "contracts/pool/wallet/plan/testing/by_hand.h"
#include "contracts/pool/wallet/plan/testing/dice.h"
#include "testing/seeds.h"

namespace pledger::pool::plan {
namespace {

using enum Operation;

// A row that a freeze refuses or an approver rejects changes nothing, and the others are judged
// without it. The rehearsal checks that every refusal was true at some place in the ledger's order.
TEST(Runs, FreezesFailuresApprovalsAndRestartsChangeNoOtherOutcome) {
  size_t frozen = 0;
  size_t refused = 0;
  for (const uint32_t seed : test_seeds(1, 500)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Rehearsal::Settings settings = dice.settings();
    settings.commit = (1 + dice.below(dice.one_in(2) ? 1000 : 50)) * 1ms;
    if (dice.one_in(4)) settings.reserve = {{dice.cents()}, {}, {dice.below(2) * dice.cents()}};
    Party party(settings);
    dice.open(party);
    Balances balances = party.rehearsal.balances();
    if (settings.reserve != Balances{}) party.rehearsal.open(settings.reserve);
    party.rehearsal.fails = [&] { return dice.one_in(15); };
    const bool has_approvals = dice.one_in(3);
    const bool pays = dice.one_in(3);
    std::vector<std::pair<Operation, Amount>> rows(1 + dice.below(250));
    for (auto& [operation, amount] : rows) {
      operation = pays ? dice.operation() : dice.below(5) < 2 ? repay : draw;
      amount = {dice.cents()};
      dice.enter(party, operation, amount.cents, {.lane = kFile}, has_approvals && dice.one_in(30));
    }
    for (int act = 0; act < 8; ++act) {
      party.loop.run_for(dice.below(act % 2 == 0 ? 3000 : 1200) * 1ms);
      party.rehearsal.set_frozen(act % 2 == 0);
      party.loop.run_for(dice.below(300) * 1ms);
      if (dice.one_in(4)) party.rehearsal.restart();
    }
    ASSERT_TRUE(party.settle());
    const std::vector<Outcome> outcomes = party.outcomes();
    for (size_t row = 0; row < rows.size(); ++row) {
      const auto [operation, amount] = rows[row];
      frozen += outcomes[row] == Outcome::frozen;
      if (outcomes[row] == Outcome::frozen || outcomes[row] == Outcome::rejected) continue;
      const auto refusal = shortfall(balances, operation, amount);
      ASSERT_EQ(outcomes[row], refusal.value_or(Outcome::committed)) << "row " << row;
      refusal ? void(++refused) : void(balances += change_for_sender(operation, amount));
    }
  }
  EXPECT_GT(frozen, 500U);
  EXPECT_GT(refused, 1000U);
}

// A program that finances shipments repays its oldest draws until the next one fits, and never
// awaits an answer. The limit holds thirty.
TEST(Runs, AProgramThatRollsItsLoansOverAtAFullLimitDoesNotFallBehind) {
  constexpr int64_t kAverage = 450'000;
  for (const Duration commit : {20ms, 300ms}) {
    Dice dice(test_seed(1));
    Party party({.commit = commit});
    const auto shipment = [&] { return kAverage / 3 + dice.below(4 * kAverage / 3); };
    std::deque<int64_t> financed;
    int64_t room = 30 * kAverage;
    while (room > 2 * kAverage) {
      const int64_t cents = financed.emplace_back(shipment());
      party.rehearsal.open({.drawn = {cents}, .cash = {cents}});
      room -= cents;
    }
    party.rehearsal.open({.room = {room}});
    for (int64_t wanted = shipment(), left = 2'000; left > 0; --left) {
      if (wanted <= room) {
        party.enter(draw, financed.emplace_back(wanted));
        room -= std::exchange(wanted, shipment());
      } else {
        party.enter(repay, financed.front());
        room += financed.front();
        financed.pop_front();
      }
      party.loop.run_for(10ms);
    }
    ASSERT_TRUE(party.settle());
    EXPECT_THAT(party.outcomes(), ::testing::Each(Outcome::committed));
    EXPECT_LT(party.longest_wait(), 5s);
  }
}

TEST(Runs, AFarProgramsRefusalsDoNotWaitForEachOthersCommits) {
  Party party({.commit = 300ms});
  party.open_room(1'000, 1);
  for (int count = 0; count < 1'000; ++count) {
    party.enter(draw, 2'000);
    party.loop.run_for(10ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.longest_wait(), 2s);
}

// The rows count as having overtaken, either their own first row or a colleague's request.
TEST(Runs, ARestartWithAReserveAndAnApprovalKeepsTheOrder) {
  for (const bool is_colleagues : {false, true}) {
    for (const size_t most_requests : {1, 64}) {
      Party party({.most_requests = most_requests, .reserve = {.cash = {500}}});
      party.rehearsal.open({.cash = {500}});
      party.rehearsal.open({{}, {1000}, {100}});
      const Rank held =
          party.enter(repay, 80, {.lane = {is_colleagues, !is_colleagues}, .is_blocked = true});
      if (is_colleagues) party.enter(repay, 80, {.lane = kFile});
      party.enter(draw, 50, {.lane = kFile});
      party.enter(pay, 30, {.lane = kFile});
      if (!is_colleagues) party.rehearsal.decide(held, std::nullopt);
      party.loop.run_for(400ms);
      party.rehearsal.restart();
      if (is_colleagues) party.rehearsal.decide(held, std::nullopt);
      ASSERT_TRUE(party.settle());
      const std::vector<Outcome> outcomes = party.outcomes();
      EXPECT_EQ(std::vector(outcomes.end() - 3, outcomes.end()), std::vector(3, Outcome::committed))
          << is_colleagues << " " << most_requests;
    }
  }
}

Duration time_of_a_file_at_its_limit(int64_t notes_of_debt) {
  Party party;
  party.open_room(1000, 8);
  const Amount debt{1'000'000 / notes_of_debt};
  for (int note = 0; note < notes_of_debt; ++note) party.rehearsal.open({{}, debt, debt});
  for (int64_t row = 0; row < 640; ++row) {
    party.enter(row % 4 == 3 ? repay : draw, 500 + row * 37 % 500, {.lane = kFile});
  }
  EXPECT_TRUE(party.settle());
  EXPECT_GT(std::ranges::count(party.outcomes(), Outcome::no_room), 200);
  return party.longest_wait();
}

// With a turnaround for each transaction this would take 13 s at least.
TEST(Runs, AFileAtItsLimitIsProvedOnAllCores) { EXPECT_LT(time_of_a_file_at_its_limit(8), 8s); }

TEST(Runs, AFileAtItsLimitWithOneNoteOfDebtTakesATurnaroundForManyRefusals) {
  EXPECT_LT(time_of_a_file_at_its_limit(1), 25s);
}

TEST(Runs, OneThatFollowsAFailedJobWaitsUntilThatHasBeenProvedAgain) {
  ByHand wallet(2);
  for (int note = 0; note < 2; ++note) wallet.open({.room = {1000}});
  for (const Operation operation : {draw, repay, draw}) wallet.enter(operation, 100, kFile);
  const Job first = wallet.next().value();
  const Job second = wallet.next().value();
  ASSERT_EQ(wallet.planner.review(first.id), Review::send);
  wallet.planner.fail(first.id);
  EXPECT_EQ(wallet.planner.review(second.id), Review::wait);
  EXPECT_EQ(wallet.next().value().items, first.items);
  wallet.seal(first);
  wallet.seal(second);
}

// The first switch has passed its clerk's waiting draw, so it loses its turn with its job.
TEST(Runs, ASwitchThatLosesItsTurnStaysAheadOfAColleaguesLaterOne) {
  constexpr judging::LaneId kClerk{1};
  for (const auto& [first, last] : {std::pair{stop, resume}, {resume, stop}}) {
    for (const judging::LaneId colleague : {judging::LaneId{2}, kFile}) {
      ByHand wallet;
      wallet.open({.room = {1000}});
      wallet.judge.enter({.request = {draw, "WAITS", {1}}, .lane = kClerk, .is_blocked = true});
      const Rank earlier = wallet.enter(first, 0, kClerk);
      const Rank ended_elsewhere = wallet.enter(draw, 1);
      ASSERT_EQ(wallet.next().value().items.size(), 2U);
      const Rank later = wallet.enter(last, 0, colleague);
      const Job follower = wallet.next().value();
      wallet.planner.settle(ended_elsewhere);
      ASSERT_EQ(wallet.planner.review(follower.id), Review::drop);
      EXPECT_EQ(wallet.next().value().items,
                (Items{{earlier, Outcome::committed}, {later, Outcome::committed}}));
    }
  }
}

}  // namespace
}  // namespace pledger::pool::plan
