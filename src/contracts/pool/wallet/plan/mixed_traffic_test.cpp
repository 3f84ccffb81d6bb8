// Files, floods and single requests together, with approvals, freezes, a reserve and restarts. The
// rehearsal checks every job, every refusal's truth, and that the reserve is left alone.
#include <gtest/gtest.h>

#include "contracts/pool/wallet/plan/testing/dice.h"
#include "testing/seeds.h"

namespace pledger::pool::plan {
namespace {

using enum Operation;

// Commits take long enough for a restart to come between a transaction and its verdict.
Rehearsal::Settings slow_settings(Dice& dice) {
  Rehearsal::Settings settings = dice.settings();
  settings.commit = (1 + dice.below(dice.one_in(2) ? 2000 : 50)) * 1ms;
  return settings;
}

void expect_every_request_to_end(uint32_t seed) {
  SCOPED_TRACE(seed);
  Dice dice(seed);
  Rehearsal::Settings settings = slow_settings(dice);
  if (dice.one_in(2)) settings.reserve = {{dice.below(2) * dice.cents()}, {}, {dice.cents()}};
  Party party(settings);
  if (settings.reserve != Balances{}) party.rehearsal.open(settings.reserve);
  dice.open(party);
  party.rehearsal.fails = [&] { return dice.one_in(15); };
  Balances expected = party.rehearsal.balances();
  for (int64_t steps = dice.below(40); steps >= 0; --steps) {
    const bool is_bulk = dice.one_in(8);
    const bool in_file = is_bulk && dice.one_in(2);
    const Want want{.lane = {uint64_t(in_file ? 10 + dice.below(2) : dice.below(4)), in_file}};
    for (int64_t left = dice.below(is_bulk ? 120 : 3); left >= 0; --left) {
      const int64_t cents = dice.cents();
      const Operation operation = dice.operation();
      dice.enter(party, operation, cents, want, dice.one_in(25));
    }
    if (dice.one_in(5)) {
      const Balances sent =
          dice.one_in(2) ? Balances{{dice.cents()}} : Balances{.cash = {dice.cents()}};
      party.rehearsal.receive(sent);
      expected += sent;
    }
    if (dice.one_in(12)) party.rehearsal.set_frozen(dice.one_in(2));
    if (dice.one_in(10)) party.rehearsal.restart();
    party.loop.run_for(dice.below(600) * 1ms);
  }
  ASSERT_TRUE(party.settle());
  ASSERT_EQ(party.rehearsal.balances(), expected + party.change);
}

TEST(MixedTraffic, EveryRequestEndsAndEveryRefusalIsTrue) {
  for (const uint32_t seed : test_seeds(1, 150)) expect_every_request_to_end(seed);
}

// A run of refusals waits for a doubtful one, which waits for the commits of a run that follows it.
// One seed in 10,000 meets that, so check these against the bug when the dice or the order change.
TEST(MixedTraffic, TwoRunsNeverWaitForEachOther) {
  for (const uint32_t seed : {600'554, 610'545, 880'723, 1'421'035, 1'421'089, 2'481'783}) {
    expect_every_request_to_end(seed);
  }
}

// After a restart, earlier requests yield to one that was sent and now needs over six notes.
TEST(MixedTraffic, ARequestThatOthersYieldToGetsItsMerge) { expect_every_request_to_end(220'221); }

// Room only falls here. So in any order that keeps the file's, no row commits after one that was
// refused less.
TEST(MixedTraffic, RowsKeepTheirOrderWhileColleaguesGoAhead) {
  size_t refused = 0;
  for (const uint32_t seed : test_seeds(1, 150)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Party party(slow_settings(dice));
    party.open_room(5000 + dice.below(15'000), 1 + dice.below(20));
    party.rehearsal.fails = [&] { return dice.one_in(15); };
    std::vector<int64_t> rows(1 + dice.below(100));
    for (int64_t& cents : rows) party.enter(draw, cents = dice.cents(), {.lane = kFile});
    for (uint64_t clerk = 1; clerk <= 15; ++clerk) {
      party.loop.run_for(dice.below(500) * 1ms);
      party.enter(draw, dice.cents(), {.lane = {clerk}});
      if (dice.one_in(6)) party.rehearsal.restart();
    }
    ASSERT_TRUE(party.settle());
    const std::vector<Outcome> outcomes = party.outcomes();
    int64_t least_refused = notes::kMaxAmount.cents;
    for (size_t row = 0; row < rows.size(); ++row) {
      if (outcomes[row] == Outcome::committed) {
        ASSERT_LT(rows[row], least_refused) << row;
      } else {
        least_refused = std::min(least_refused, rows[row]);
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 1000U);
}

// Each repayment needs debt and cash from the same six notes, though either alone needs fewer.
TEST(MixedTraffic, RepaymentsGetDebtAndCashFromScatteredNotesAndTheWalletThenRests) {
  for (const uint32_t seed : test_seeds(1, 150)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Party party(dice.settings());
    std::vector<int64_t> parts(1 + dice.below(80));
    for (int64_t& cents : parts) party.rehearsal.open({.drawn = {cents = dice.cents()}});
    int64_t arrived = 0;
    size_t repayments = 0;
    for (const int64_t cents : parts) {
      party.rehearsal.receive({.cash = {cents}});
      arrived += cents;
      party.loop.run_for(dice.below(100) * 1ms);
      if (dice.one_in(4)) party.enter(repay, std::exchange(arrived, 0), {.lane = {++repayments}});
    }
    if (arrived > 0) party.enter(repay, arrived, {.lane = {++repayments}});
    ASSERT_TRUE(party.settle());
    ASSERT_EQ(party.outcomes(), std::vector(repayments, Outcome::committed));
    // No proof is wasted: each answers a repayment, or makes fewer notes of many.
    ASSERT_LE(party.rehearsal.counts().transactions, repayments + 2 * parts.size());
    party.loop.run_for(15min);
    const size_t proofs = party.rehearsal.counts().proofs;
    party.loop.run_for(5min);
    ASSERT_EQ(party.rehearsal.counts().proofs, proofs);
  }
}

}  // namespace
}  // namespace pledger::pool::plan
