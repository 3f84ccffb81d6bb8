// One story for each rule of the choice of notes.
#include <gmock/gmock.h>

#include "contracts/pool/wallet/plan/testing/by_hand.h"
#include "contracts/pool/wallet/plan/testing/dice.h"
#include "testing/known_bug.h"
#include "testing/seeds.h"

namespace pledger::pool::plan {
namespace {

using enum Operation;

class Choosing : public ::testing::Test, protected ByHand {};

TEST_F(Choosing, RoomAndDebtComeBackInSeparateNotes) {
  open({{1000}, {500}, {500}});
  enter(draw, 100);
  const Job job = next().value();
  EXPECT_EQ(job.outputs.size(), 3U);
  for (const auto& output : job.outputs) {
    EXPECT_NE(output.balances.room == Amount{}, output.balances.drawn == Amount{});
  }
}

TEST_F(Choosing, ALaterRequestLeavesTheNotesThatAnEarlierOneHasClaimed) {
  open({{600}});
  enter(draw, 10);
  ASSERT_TRUE(next());
  open({{500}});
  open({{50}});
  enter(draw, 1000);
  const Rank small = enter(draw, 40);
  enter(draw, 60);
  const Job job = next().value();
  EXPECT_EQ(job.items, (std::vector<Job::Item>{{small, Outcome::committed}}));
  EXPECT_EQ(sum_of(job.inputs)[0], 50);
}

TEST_F(Choosing, AYoungProofGivesWayToOneThatAlsoCarriesAStuckRequest) {
  open({{1000}});
  enter(draw, 100);
  const Job first = next().value();
  enter(draw, 200);
  EXPECT_FALSE(next());
  const Job both = next({first.id}).value();
  EXPECT_EQ(both.replaces, std::vector{first.id});
  EXPECT_EQ(both.items.size(), 2U);
  EXPECT_EQ(planner.review(first.id), Review::drop);

  planner.fail(both.id);
  EXPECT_TRUE(next().value().replaces.empty());
}

// The first job nets the repayment against a later draw, and so leaves the note of debt free.
TEST_F(Choosing, AColleagueWhoReliesOnAJobIsDroppedWithIt) {
  open({{5000}});
  open({{}, {100}, {100}});
  const Rank first = enter(repay, 80);
  enter(draw, 1000);
  const Job netted = next().value();
  enter(repay, 50);
  const Job reliant = next().value();
  EXPECT_EQ(planner.review(reliant.id), Review::wait);
  set_frozen(true);
  EXPECT_EQ(planner.review(netted.id), Review::drop);
  EXPECT_EQ(planner.review(reliant.id), Review::drop);
  EXPECT_THAT(next().value().items, ::testing::Contains(Job::Item{first, Outcome::committed}));
}

TEST_F(Choosing, ALaterRepaymentInFlightDoesNotRescueARefusal) {
  open({{100}});
  open({{}, {1000}, {1000}});
  const Rank large = enter(draw, 500);
  const Job refusal = next().value();
  ASSERT_EQ(refusal.items, (Items{{large, Outcome::no_room}}));
  enter(repay, 1000);
  const Job repayment = next().value();
  EXPECT_EQ(planner.review(refusal.id), Review::wait);
  judge.on_confirmed(refusal.id);
  EXPECT_EQ(planner.review(refusal.id), Review::send);
  EXPECT_EQ(planner.review(repayment.id), Review::wait);
  judge.on_committed(refusal.id);
  EXPECT_EQ(planner.review(repayment.id), Review::send);
}

TEST_F(Choosing, ARepaymentIsNotKeptRefusedForLackOfADrawThatAThawLetsThrough) {
  open({{100}});
  set_frozen(true);
  const Rank drawn = enter(draw, 60, {{1}});
  const Rank repaid = enter(repay, 60, {{1}});
  const Job refusals = next().value();
  ASSERT_EQ(refusals.items, (Items{{drawn, Outcome::frozen}, {repaid, Outcome::no_debt}}));
  const Job later = planner.stand_in();
  judge.on_confirmed(later.id);
  judge.on_confirmed(refusals.id);
  ASSERT_EQ(planner.review(refusals.id), Review::send);
  set_frozen(false);
  planner.fail(refusals.id);
  EXPECT_EQ(next().value().items,
            (Items{{drawn, Outcome::committed}, {repaid, Outcome::committed}}));
}

TEST_F(Choosing, ARefusalTravelsWithTheRequestsAroundIt) {
  open({{100}, {500}, {500}});
  const Items expected{{enter(draw, 60, kFile), Outcome::committed},
                       {enter(draw, 50, kFile), Outcome::no_room},
                       {enter(repay, 30, kFile), Outcome::committed},
                       {enter(draw, 70, kFile), Outcome::committed}};
  const Job job = next().value();
  EXPECT_THAT(job.items, ::testing::UnorderedElementsAreArray(expected));
  seal(job);
}

TEST_F(Choosing, ARequestThatAGrantCoversAfterAllKeepsItsPlace) {
  open({{100}});
  const Rank first = enter(draw, 500);
  const Job refusal = next().value();
  open({{500}});
  enter(draw, 400);
  EXPECT_EQ(planner.review(refusal.id), Review::drop);
  EXPECT_EQ(next().value().items, (Items{{first}, {first.next(), Outcome::no_room}}));
}

TEST(IdleMerges, StopHurryingOnceTheyGainLittle) {
  Party party;
  party.open_room(5'000'000, 5000);
  party.loop.run_for(2min);
  const size_t merges = party.rehearsal.counts().merges;
  EXPECT_GE(merges, 8U);
  party.loop.run_for(10min);
  EXPECT_GT(party.rehearsal.counts().merges, merges + 10);
  EXPECT_LT(party.rehearsal.counts().merges, merges + 60);
}

TEST(IdleMerges, BeginWithinAMinuteOfTheWalletsStart) {
  Party party;
  party.open_room(8000, 8);
  party.loop.run_for(45s);
  party.enter(draw, 8000);
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.longest_wait(), 1200ms);
}

// Each repayment's cash comes just before it, so the large one needs all that is in the wallet.
void expect_a_large_repayment_to_get_through(uint32_t seed) {
  SCOPED_TRACE(seed);
  Dice dice(seed);
  Party party({.seed = seed});
  for (int note = 0; note < 2; ++note) party.rehearsal.open({.drawn = {400'000}});
  for (uint64_t step = 0; step < 1200; ++step) {
    const int64_t cents = step == 20 ? 20'000 : step == 30 ? 100'000 : dice.cents();
    party.rehearsal.receive({.cash = {cents}});
    party.loop.after(700ms, [=, &party] { party.enter(repay, cents, {.lane = {step % 8}}); });
    party.loop.run_for(50ms);
  }
  party.loop.run_for(1s);
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.longest_wait(), 10s);  // The stream lasts a minute.
}

TEST(Claims, AStreamOfSmallRepaymentsDoesNotStarveALargeOne) {
  for (const uint32_t seed : test_seeds(1, 10)) expect_a_large_repayment_to_get_through(seed);
}

TEST(Claims, LaterRequestsNeitherSpendNorMergeTheNotesOfTheFirst) {
  for (const uint32_t seed : {70, 10'185, 30'245}) expect_a_large_repayment_to_get_through(seed);
}

TEST(Claims, APaybackGetsPastThousandsOfSmallReservedNotes) {
  Party party({.reserve = {.cash = {20'000}}});
  for (int note = 0; note < 2000; ++note) party.rehearsal.open({.cash = {10}});
  party.rehearsal.open({.cash = {100}});
  party.enter(pay, 95);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.outcomes(), std::vector{Outcome::committed});
  EXPECT_LT(party.longest_wait(), 90s);
}

TEST(Claims, ARequestTakesATurnaroundForEachFactorOfSixInItsNotes) {
  const auto wait_on = [](size_t cores) {
    constexpr int64_t kNotes = 1296;
    Party party({.cores = cores});
    party.open_room(kNotes * 7, kNotes);
    party.enter(draw, kNotes * 7);
    EXPECT_TRUE(party.settle());
    EXPECT_EQ(party.outcomes(), std::vector{Outcome::committed});
    return party.longest_wait();
  };
  constexpr Duration kFourTurnaroundsAndSlack = 7s;
  EXPECT_LT(wait_on(300), kFourTurnaroundsAndSlack);
  // A proof removes five notes at most, so few cores set a floor of their own.
  const Duration on_eight = wait_on(8);
  EXPECT_LT(on_eight, 1296 / 5 * 1s / 8 + kFourTurnaroundsAndSlack);
  const pledger::testing::KnownBug mark("ANSWER-10");
  EXPECT_LT(on_eight, kFourTurnaroundsAndSlack);
}

}  // namespace
}  // namespace pledger::pool::plan
