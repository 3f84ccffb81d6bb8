#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "contracts/pool/wallet/plan/testing/party.h"

namespace pledger::wallet::plan {
namespace {

TEST(Planner, ClerksOfAnIdlePartyDoNotWaitForEachOther) {
  const auto slowest_of_six = [](Duration gap) {
    Party party;
    party.open_room(1'000'000);
    for (const int64_t cents : {500'000, 90'000, 1, 20'000, 3'000, 77'777}) {
      party.draw(cents);
      party.loop.run_for(gap);
    }
    EXPECT_TRUE(party.settle());
    EXPECT_EQ(party.refused, 0U);
    return party.slowest_single;
  };
  EXPECT_LE(slowest_of_six(110ms), rounds(1));
  // At this pace the limit would soon be gone, so the wallet waits to see whether more come.
  EXPECT_LE(slowest_of_six(10ms), rounds(1) + 120ms);
}

TEST(Planner, ABankWithLittleToSpareSeldomKeepsAGrantWaiting) {
  size_t late = 0;
  for (uint32_t seed = 1; seed <= 20; ++seed) {
    Party party;
    const auto amounts = uneven_amounts(100, seed);
    party.open_room(sum(amounts) / 5 * 6);
    notes::MemberId to = 0;
    for (const int64_t cents : amounts) {
      party.enter({.operation = Operation::grant, .amount = {cents}, .to = ++to});
      party.loop.run_for(200ms);
    }
    ASSERT_TRUE(party.settle());
    late += party.late;
  }
  EXPECT_LE(late, 20U);
}

TEST(Planner, WhatWasJustDrawnIsPaidOutInOneRound) {
  Party party;
  party.open_room(100'000'000, 1);
  party.draw(31'045'075);
  party.draw(7'211'109);
  ASSERT_TRUE(party.settle());
  party.slowest_single = {};
  party.enter({.operation = Operation::pay, .amount = {38'256'184}, .to = 1});
  party.draw(30'000'000);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.refused, 0U);
  EXPECT_LE(party.slowest_single, rounds(1));
}

TEST(Planner, FilesOfPaymentsAndOfRepaymentsFromPaidInCashFanOutToo) {
  const auto amounts = uneven_amounts(500);
  const Amount total{2 * sum(amounts)};
  for (const Operation operation : {Operation::pay, Operation::repay}) {
    Party party;
    if (operation == Operation::pay) {
      party.rehearsal.open({pool::as_debt(total)});
    } else {
      party.rehearsal.open({{.drawn = total}});
      party.rehearsal.open({{.cash = total}});
    }
    notes::MemberId to = 0;
    for (const int64_t cents : amounts) {
      party.enter({.operation = operation,
                   .amount = {cents},
                   .to = operation == Operation::pay ? std::optional(++to) : std::nullopt,
                   .in_file = true});
    }
    ASSERT_TRUE(party.settle());
    EXPECT_EQ(party.refused, 0U);
    EXPECT_LE(party.slowest_row, rounds(3));
  }
}

TEST(Planner, AFileThatNeedsMostOfTheLimitTakesTwoRounds) {
  for (const Operation operation : {Operation::draw, Operation::grant}) {
    Party party;
    const auto amounts = uneven_amounts(2000);
    party.open_room(sum(amounts) / 4 * 5);
    notes::MemberId to = 0;
    for (const int64_t cents : amounts) {
      party.enter({.operation = operation,
                   .amount = {cents},
                   .to = operation == Operation::grant ? std::optional(++to) : std::nullopt,
                   .in_file = true});
    }
    party.loop.run_for(300ms);
    party.draw(400'000);
    ASSERT_TRUE(party.settle());
    EXPECT_EQ(party.refused, 0U);
    EXPECT_LE(party.slowest_row, rounds(2));
    EXPECT_LE(party.slowest_single, rounds(1));
  }
}

TEST(Planner, SingleRequestsFindPiecesThroughoutALongFile) {
  Party party({.slots = 8, .spare_slots = 2});
  const auto amounts = uneven_amounts(2000);
  party.open_room(2 * sum(amounts));
  for (const int64_t cents : amounts) party.draw(cents, true);
  for (int single = 0; single < 60; ++single) {
    party.loop.run_for(700ms);
    party.draw(amounts[single]);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.refused, 0U);
  EXPECT_LE(party.slowest_single, rounds(1));
}

TEST(Planner, EightProversServeNearlyFiveRowsEach) {
  Party party({.slots = 8, .spare_slots = 2});
  const auto amounts = uneven_amounts(1000);
  party.open_room(sum(amounts) / 5 * 6);
  for (const int64_t cents : amounts) party.draw(cents, true);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.refused, 0U);
  EXPECT_LE(party.slowest_row, 1000s / 8 / 4);
  EXPECT_EQ(party.rehearsal.counts().most_proofs_at_once, 8U);
}

TEST(Planner, AStreamOfSmallRequestsDoesNotStarveALargeOne) {
  for (const size_t slots : {size_t{8}, kManySlots}) {
    Party party({.slots = slots});
    party.open_room(1'000'000);
    bool is_answered = false;
    for (int step = 0; step < 300 && !is_answered; ++step) {
      if (step == 20) {
        party.rehearsal.enter({.operation = Operation::draw, .amount = {990'000}},
                              [&](bool committed) { is_answered = committed; });
      }
      party.draw(30);
      party.loop.run_for(50ms);
    }
    EXPECT_TRUE(is_answered) << slots;
  }
}

TEST(Planner, AFloodIsAFileUnlessItComesInAFastStream) {
  const auto flood_can_wait = [](size_t earlier_requests) {
    Planner planner({.slots = kManySlots});
    for (uint16_t index = 0; index < 2000; ++index) {
      planner.add({{0, 0, index}, pool::as_room({1'000})});
    }
    Ticket ticket = 0;
    const auto enter = [&](size_t count) {
      while (count-- > 0) planner.admit({++ticket, Operation::draw, {500}});
      return planner.plan(Instant{});
    };
    while (ticket < earlier_requests) enter(10);
    return enter(300).at(0).can_wait;
  };
  EXPECT_TRUE(flood_can_wait(10));
  EXPECT_FALSE(flood_can_wait(500));
}

TEST(Planner, ADrawDoesNotOvertakeIntoADeadlock) {
  Party party;
  party.open_room(100, 1);
  party.draw(100, true);
  party.enter({.operation = Operation::repay, .amount = {100}, .in_file = true});
  party.draw(50);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.rehearsal.balances(), (Balances{{50}, {50}, {50}}));
}

// The rehearsal itself checks that every job fits the relation and spends only free, sealed pieces.
RC_GTEST_PROP(Planner, AnswersEveryRequestHoweverTheNotesAreCut, (uint32_t seed)) {
  std::mt19937 random(seed);
  const auto below = [&](int64_t bound) { return static_cast<int64_t>(random() % bound); };
  const std::array slots{size_t{1}, size_t{3}, kManySlots};
  Party party({.slots = slots.at(below(3)),
               .spare_slots = static_cast<size_t>(below(2)),
               .share_transactions = below(4) != 0,
               .max_pieces_in_note = static_cast<uint16_t>(below(4) == 0 ? 1 : notes::kMaxPieces)});
  const auto any_note = [&] {
    const auto count = static_cast<uint16_t>(1 + below(1 + below(40)));
    const auto part = [&] { return Amount{count + below(5'000)}; };
    const Balances mixture{part(), part(), part()};
    return pool::Output{below(8) == 0 ? mixture : balances_on(kSides.at(below(4)), part()), count};
  };
  for (int64_t notes = below(6); notes > 0; --notes) party.rehearsal.open(any_note());
  const Balances opening = party.rehearsal.balances();
  Balances expected = opening;
  const bool has_failures = below(2) == 0;
  party.rehearsal.fails = [&] { return has_failures && below(5) == 0; };

  size_t uncovered = 0;
  for (int64_t requests = below(200); requests > 0; --requests) {
    const auto operation = static_cast<Operation>(below(5));
    // Often all that there is, or a cent more.
    const int64_t have = most_on(source_of(operation), expected).cents;
    const int64_t cents = below(12) == 0 ? have + below(2) : below(1 + below(1'000));
    const Want want{.operation = operation,
                    .amount = {std::max<int64_t>(1, cents)},
                    .to = pool::has_counterparty(operation)
                              ? std::optional<notes::MemberId>(below(3))
                              : std::nullopt,
                    .lane = static_cast<uint64_t>(below(3)),
                    .in_file = below(3) == 0};
    if (covers(expected, want.needs())) {
      expected += want.change();
    } else {
      ++uncovered;
    }
    party.enter(want);
    if (below(10) == 0) party.loop.run_for(std::chrono::milliseconds(below(1'500)));
  }
  RC_ASSERT(party.settle());
  party.loop.run_for(3600s);
  RC_ASSERT(party.rehearsal.balances() == opening + party.change);
  // After a failure, a later request may have taken what an earlier one was counting on.
  RC_ASSERT(has_failures || (party.refused == uncovered && opening + party.change == expected));
}

}  // namespace
}  // namespace pledger::wallet::plan
