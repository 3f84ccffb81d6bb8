// Single requests beside files and floods, and rows that wait in great numbers.
#include <gtest/gtest.h>

#include "contracts/pool/wallet/plan/testing/by_hand.h"
#include "contracts/pool/wallet/plan/testing/party.h"

namespace pledger::pool::plan {
namespace {

using enum Operation;

constexpr uint64_t kColleague = 2;

TEST(Docket, AColleagueDoesNotWaitForRowsThatDrawAndRepayInTurn) {
  for (const bool in_file : {false, true}) {
    for (const Duration later : {300ms, 1000ms, 5000ms}) {
      Party party;
      party.open_room(50'000'000, 8);
      party.rehearsal.open({{}, {50'000'000}, {50'000'000}});
      for (int row = 0; row < 6000; ++row) {
        party.enter(row % 2 == 0 ? draw : repay, 500'000, {.lane = {0, in_file}});
      }
      party.loop.run_for(later);
      const Rank draws = party.enter(draw, 1, {.lane = {kColleague}});
      const Rank repays = party.enter(repay, 1, {.lane = {kColleague + 1}});
      ASSERT_TRUE(party.settle());
      EXPECT_LT(std::max(party.wait_of(draws), party.wait_of(repays)), 2600ms) << in_file;
    }
  }
}

TEST(Docket, AnApprovedRowStaysAheadOfThoseThatWereBroughtForwardWithIt) {
  Party party;
  party.open_room(15, 1);
  party.rehearsal.open({.cash = {1000}});
  const Rank held = party.enter(draw, 10, {.lane = kFile, .is_blocked = true});
  party.enter(draw, 10, {.lane = kFile});
  for (int count = 0; count < 20; ++count) {
    party.enter(pay, 1, {.lane = {kColleague}});
    party.loop.run_for(2s);
  }
  party.rehearsal.decide(held, std::nullopt);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.outcomes().at(0), Outcome::committed);
  EXPECT_EQ(party.outcomes().at(1), Outcome::no_room);
}

// Its transactions wait for each other, so they must grow fuller.
TEST(Docket, OneClerksStreamKeepsUpWithSlowCommits) {
  Party party({.commit = 250ms});
  party.open_room(1'000'000'000, 16);
  for (int count = 0; count < 9000; ++count) {
    party.enter(draw, 100);
    party.loop.run_for(6667us);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.longest_wait() / 1.0s, 5);
}

TEST(Docket, SoDoesAStreamOfMoreThanOneTransactionForEachCommit) {
  Party party({.cores = 32, .commit = 250ms});
  party.open_room(1'000'000'000, 64);
  Rank last;
  for (int count = 0; count < 30'000; ++count) {
    last = party.enter(draw, 100);
    party.loop.run_for(1ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.wait_of(last) / 1.0s, 3);
  EXPECT_LT(party.longest_wait() / 1.0s, 10);
}

TEST(Docket, AColleagueDoesNotWaitForAFilesTransactionsThatQueueUpToBeSent) {
  Party party({.cores = 32, .commit = 100ms});
  party.open_room(1'000'000'000, 64);
  for (int row = 0; row < 10'000; ++row) party.enter(draw, 100, {.lane = kFile});
  std::vector<Rank> singles;
  for (int count = 0; count < 6; ++count) {
    party.loop.run_for(2s);
    singles.push_back(party.enter(draw, 1, {.lane = {kColleague}}));
  }
  ASSERT_TRUE(party.settle());
  for (const Rank single : singles) EXPECT_LT(party.wait_of(single) / 1.0s, 2.6);
}

TEST(Docket, AStartLooksAtFewRowsHoweverManyWait) {
  for (const bool in_file : {false, true}) {
    ByHand wallet;
    wallet.open({.room = {1'000'000}});
    for (int row = 0; row < 20'000; ++row) wallet.enter(draw, 1, {{0, in_file}});
    EXPECT_EQ(wallet.judge.totals().amounts, 20'000);
    size_t offered = 0;
    wallet.judge.begin().offer(/*with_rows=*/true, [&](const judging::Run::Offer&) {
      ++offered;
      return judging::Run::Reply::skip;
    });
    EXPECT_LT(offered, 2200U);
  }
}

TEST(Docket, ARowBehindThousandsThatAwaitApprovalWaitsOnlyIfItDependsOnThem) {
  Party party;
  party.open_room(10'000, 8);
  for (int row = 0; row < 5000; ++row) party.enter(draw, 1, {.lane = kFile, .is_blocked = true});
  party.enter(draw, 4000, {.lane = kFile});
  const Rank last = party.enter(draw, 1001, {.lane = kFile});
  party.loop.run_for(10s);
  EXPECT_EQ(party.unanswered(), 5001U);
  for (uint64_t rank = 1; rank <= 5000; ++rank) party.rehearsal.decide({rank}, std::nullopt);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.outcomes().at(last.value - 1), Outcome::no_room);
}

TEST(Docket, ARowBehindThousandsThatDependOnAnApprovalWaitsOnlyIfItDoesToo) {
  const auto is_paid_behind = [](size_t rows) {
    Party party;
    party.open_room(10'000, 8);
    party.rehearsal.open({.cash = {100}});
    const Rank held = party.enter(draw, 10'000, {.lane = kFile, .is_blocked = true});
    for (size_t row = 0; row < rows; ++row) party.enter(draw, 1, {.lane = kFile});
    party.enter(pay, 10, {.lane = kFile});
    party.loop.run_for(60s);
    const bool is_paid = party.unanswered() == rows + 1;
    party.rehearsal.decide(held, std::nullopt);
    EXPECT_TRUE(party.settle());
    EXPECT_EQ(party.outcomes().back(), Outcome::committed);
    return is_paid;
  };
  EXPECT_TRUE(is_paid_behind(10));
  const bool is_paid = is_paid_behind(2100);
  EXPECT_TRUE(is_paid);
}

TEST(Docket, ASingleRequestKeepsItsPlaceAheadOfAFileAcrossARestart) {
  Party party({.most_requests = 1});
  party.open_room(1000, 1);
  for (int row = 0; row < 100; ++row) party.enter(draw, 10, {.lane = kFile});
  party.loop.run_for(100ms);
  const Rank single = party.enter(draw, 500, {.lane = {kColleague}});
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
TEST(Docket, FilesTakeTurns) {
  for (const bool needs_runs : {false, true}) {
    Party party({.cores = 2});
    party.open_room(1'000'000, 16);
    party.rehearsal.open({{}, {1'000'000}, {1'000'000}});
    Rank last{};
    for (int row = 0; row < 3000; ++row) {
      last = party.enter(row % 2 == 0 ? draw : repay, needs_runs ? 10'000 : 1, {.lane = kFile});
    }
    party.loop.run_for(3s);
    for (int row = 0; row < 20'000; ++row) party.enter(draw, 1, {.lane = {2, true}});
    ASSERT_TRUE(party.settle());
    EXPECT_LT(party.wait_of(last), party.longest_wait() / 2) << needs_runs;
  }
}

}  // namespace
}  // namespace pledger::pool::plan
