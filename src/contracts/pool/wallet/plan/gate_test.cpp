// Single requests beside files and floods, and rows that wait in great numbers.
#include <gtest/gtest.h>

#include "contracts/pool/wallet/plan/testing/party.h"
#include "testing/known_bug.h"

namespace pledger::pool::plan {
namespace {

using enum Operation;

constexpr uint64_t kFile = 1;
constexpr uint64_t kColleague = 2;

TEST(Gate, AColleagueDoesNotWaitForRowsThatDrawAndRepayInTurn) {
  for (const bool in_file : {false, true}) {
    for (const Duration later : {300ms, 1000ms, 5000ms}) {
      Party party;
      party.open_room(50'000'000, 8);
      party.rehearsal.open({{}, {50'000'000}, {50'000'000}});
      for (int row = 0; row < 6000; ++row) {
        party.enter(row % 2 == 0 ? draw : repay, 500'000, {.lane = kFile, .in_file = in_file});
      }
      party.loop.run_for(later);
      const Ticket draws = party.enter(draw, 1, {.lane = kColleague});
      const Ticket repays = party.enter(repay, 1, {.lane = kColleague + 1});
      ASSERT_TRUE(party.settle());
      EXPECT_LT(std::max(party.wait_of(draws), party.wait_of(repays)), 2600ms) << in_file;
    }
  }
}

TEST(Gate, TheLineStaysShortHoweverManyRowsWait) {
  for (const bool is_held : {false, true}) {
    for (const bool in_file : {false, true}) {
      Planner planner;
      planner.add({.balances = {.room = {1'000'000}}});
      for (Ticket ticket = 1; ticket <= 20'000; ++ticket) {
        planner.enter({ticket, {draw, "R", {1}}, kFile, in_file, is_held});
      }
      EXPECT_EQ(planner.totals().amounts, is_held ? 0 : 20'000);
      EXPECT_LT(planner.line_length(), 2200U);
    }
  }
}

TEST(Gate, ARowBehindThousandsThatAwaitApprovalWaitsOnlyIfItDependsOnThem) {
  Party party;
  party.open_room(10'000, 8);
  for (int row = 0; row < 5000; ++row) party.enter(draw, 1, {.in_file = true, .is_held = true});
  party.enter(draw, 4000, {.in_file = true});
  const Ticket last = party.enter(draw, 1001, {.in_file = true});
  party.loop.run_for(10s);
  EXPECT_EQ(party.unanswered(), 5001U);
  for (Ticket ticket = 1; ticket <= 5000; ++ticket) party.rehearsal.decide(ticket, std::nullopt);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.outcomes().at(last - 1), Outcome::no_room);
}

TEST(Gate, ARowBehindThousandsThatDependOnAnApprovalWaitsOnlyIfItDoesToo) {
  const auto is_paid_behind = [](size_t rows) {
    Party party;
    party.open_room(10'000, 8);
    party.rehearsal.open({.cash = {100}});
    const Ticket held = party.enter(draw, 10'000, {.in_file = true, .is_held = true});
    for (size_t row = 0; row < rows; ++row) party.enter(draw, 1, {.in_file = true});
    party.enter(pay, 10, {.in_file = true});
    party.loop.run_for(60s);
    const bool is_paid = party.unanswered() == rows + 1;
    party.rehearsal.decide(held, std::nullopt);
    EXPECT_TRUE(party.settle());
    EXPECT_EQ(party.outcomes().back(), Outcome::committed);
    return is_paid;
  };
  EXPECT_TRUE(is_paid_behind(10));
  const bool is_paid = is_paid_behind(2100);
  pledger::testing::expect_known_bug("POOL-14", [&] { EXPECT_TRUE(is_paid); });
}

TEST(Gate, ASingleRequestKeepsItsPlaceAheadOfAFileAcrossARestart) {
  Party party({.most_requests = 1});
  party.open_room(1000, 1);
  for (int row = 0; row < 100; ++row) party.enter(draw, 10, {.lane = kFile, .in_file = true});
  party.loop.run_for(100ms);
  const Ticket single = party.enter(draw, 500, {.lane = kColleague});
  party.loop.run_for(200ms);
  party.rehearsal.restart();
  ASSERT_TRUE(party.settle());
  std::vector expected(50, Outcome::committed);
  expected.resize(100, Outcome::no_room);
  expected.push_back(Outcome::committed);
  EXPECT_EQ(party.outcomes(), expected);
  EXPECT_LT(party.wait_of(single), 3s);
}

// The first file is either all covered, or at its limit so that it goes as runs.
TEST(Gate, FilesTakeTurns) {
  for (const bool needs_runs : {false, true}) {
    Party party({.cores = 2});
    party.open_room(1'000'000, 16);
    party.rehearsal.open({{}, {1'000'000}, {1'000'000}});
    Ticket last = 0;
    for (int row = 0; row < 3000; ++row) {
      last = party.enter(row % 2 == 0 ? draw : repay, needs_runs ? 10'000 : 1,
                         {.lane = kFile, .in_file = true});
    }
    party.loop.run_for(3s);
    for (int row = 0; row < 20'000; ++row) party.enter(draw, 1, {.lane = 2, .in_file = true});
    ASSERT_TRUE(party.settle());
    EXPECT_LT(party.wait_of(last), party.longest_wait() / 2) << needs_runs;
  }
}

}  // namespace
}  // namespace pledger::pool::plan
