// What must hold for any traffic. The rehearsal checks every job, and every refusal's truth.
#include <gtest/gtest.h>

#include "contracts/pool/wallet/plan/testing/by_hand.h"
#include "contracts/pool/wallet/plan/testing/dice.h"
#include "testing/seeds.h"

namespace pledger::pool::plan {
namespace {

using enum Operation;

TEST(Planner, AnswersEveryRequestWhateverFailsAndArrives) {
  for (const uint32_t seed : test_seeds(1, 300)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Party party(dice.settings());
    dice.open(party);
    party.rehearsal.fails = [&] { return dice.one_in(10); };
    Balances expected = party.rehearsal.balances();
    for (int64_t left = dice.below(150); left >= 0; --left) {
      party.enter(dice.operation(), dice.cents(), {.lane = {uint64_t(dice.below(5))}});
      if (dice.one_in(15)) {
        const Balances sent{{dice.cents()}, {}, {dice.below(2) * dice.cents()}};
        party.rehearsal.receive(sent);
        expected += sent;
      }
      if (dice.one_in(60)) party.rehearsal.restart();
      if (dice.one_in(3)) party.loop.run_for(dice.below(400) * 1ms);
    }
    ASSERT_TRUE(party.settle());
    ASSERT_EQ(party.rehearsal.balances(), expected + party.change);
  }
}

// Rows come in slices, as an import feeds them. Some await approval, and get it or not.
TEST(Planner, AFilesRowsGetTheOutcomesOfRunningThemInOrder) {
  size_t refused = 0;
  for (const uint32_t seed : test_seeds(1, 1800)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Party party(dice.settings());
    dice.open(party);
    party.rehearsal.fails = [&] { return dice.one_in(10); };
    const bool has_approvals = dice.one_in(3);
    Balances balances = party.rehearsal.balances();
    std::vector<Outcome> in_order;
    for (int64_t left = dice.below(120); left >= 0; --left) {
      const Operation operation = dice.operation();
      const Amount amount{dice.cents()};
      const bool is_held = has_approvals && dice.one_in(10);
      const Rank rank =
          party.enter(operation, amount.cents, {.lane = kFile, .is_blocked = is_held});
      std::optional<Outcome> ruling;
      if (is_held && dice.one_in(2)) ruling = Outcome::rejected;
      if (is_held) {
        party.loop.after(dice.below(20'000) * 1ms,
                         [&party, rank, ruling] { party.rehearsal.decide(rank, ruling); });
      }
      const auto refusal = ruling ? ruling : shortfall(balances, operation, amount);
      if (!refusal) balances += change_for_sender(operation, amount);
      in_order.push_back(refusal.value_or(Outcome::committed));
      if (dice.one_in(40)) party.loop.run_for(dice.below(2000) * 1ms);
    }
    for (int64_t restarts = dice.below(6); restarts > 0; --restarts) {
      party.loop.run_for(dice.below(4000) * 1ms);
      party.rehearsal.restart();
    }
    ASSERT_TRUE(party.settle());
    ASSERT_EQ(party.outcomes(), in_order);
    refused += std::ranges::count(in_order, Outcome::no_room);
  }
  EXPECT_GT(refused, 1000U);
}

TEST(Planner, OnlyRowsThatDependOnAnApprovalWaitForIt) {
  Party party;
  party.open_room(1000, 8);
  const Rank held = party.enter(draw, 600, {.lane = kFile, .is_blocked = true});
  party.enter(draw, 300, {.lane = kFile});
  party.enter(draw, 200, {.lane = kFile});
  party.enter(draw, 5000, {.lane = kFile});
  party.loop.run_for(60s);
  EXPECT_EQ(party.unanswered(), 2U);
  party.rehearsal.decide(held, std::nullopt);
  ASSERT_TRUE(party.settle());
  using enum Outcome;
  EXPECT_EQ(party.outcomes(), (std::vector{committed, committed, no_room, no_room}));
}

TEST(Planner, ARowIsNotRefusedForADrawThatCommitsOnceThePoolReopens) {
  ByHand wallet;
  wallet.open({.room = {1000}});
  wallet.set_frozen(true);
  const Rank first = wallet.enter(draw, 100, kFile);
  const Rank second = wallet.enter(repay, 100, kFile);
  const Job refusals = wallet.next().value();
  EXPECT_THAT(refusals.items, ::testing::Contains(Job::Item{first, Outcome::frozen}));

  wallet.set_frozen(false);
  wallet.planner.fail(refusals.id);
  EXPECT_EQ(wallet.next().value().items, (Items{{first}, {second}}));
}

TEST(Planner, ARowIsNotRefusedForADrawThatAFreezeThenStops) {
  ByHand wallet(1);
  wallet.open({.room = {800}});
  wallet.enter(draw, 700, kFile);
  const Rank row = wallet.enter(release, 400, kFile);
  const Job drawing = wallet.next().value();
  const Job refusal = wallet.next().value();
  wallet.judge.on_confirmed(refusal.id);
  EXPECT_EQ(wallet.planner.review(refusal.id), Review::wait);

  wallet.set_frozen(true);
  EXPECT_EQ(wallet.planner.review(drawing.id), Review::drop);
  EXPECT_EQ(wallet.planner.review(refusal.id), Review::drop);
  wallet.seal(wallet.next().value());
  EXPECT_EQ(wallet.next().value().items, Items{{row}});
}

TEST(Planner, ADrawWaitsForTheRowsThatWouldLiveOffItAfterAFreeze) {
  ByHand wallet(2);
  for (int note = 0; note < 2; ++note) wallet.open({.room = {1000}});
  for (const Operation operation : {draw, repay, draw}) wallet.enter(operation, 100, kFile);
  const Job first = wallet.next().value();
  const Job second = wallet.next().value();
  EXPECT_EQ(wallet.planner.review(first.id), Review::send);
  EXPECT_EQ(wallet.planner.review(second.id), Review::wait);
  wallet.judge.on_committed(first.id);
  EXPECT_EQ(wallet.planner.review(second.id), Review::send);
}

TEST(Planner, AColleagueGoesAheadOfAFlood) {
  for (const bool in_file : {false, true}) {
    Party party;
    party.open_room(1'000'000, 16);
    for (int row = 0; row < 2000; ++row) party.enter(draw, 100, {.lane = {1, in_file}});
    party.loop.run_for(1700ms);
    const Rank colleague = party.enter(draw, 100, {.lane = {2}});
    ASSERT_TRUE(party.settle());
    EXPECT_LT(party.wait_of(colleague), 1200ms);
  }
}

TEST(Planner, ClerksWhoRaceForALimitAreAnsweredInTwoRoundsAndASeal) {
  for (uint32_t seed = 1; seed <= 50; ++seed) {
    Dice dice(seed);
    Party party({.seed = seed});
    party.open_room(10'000, 8);
    for (uint64_t clerk = 0; clerk < 50; ++clerk) {
      party.enter(draw, dice.cents(), {.lane = {clerk}});
      party.loop.run_for(2ms);
    }
    ASSERT_TRUE(party.settle());
    EXPECT_LT(party.longest_wait(), 3s) << seed;
  }
}

TEST(Planner, ALargeDrawIsNotStarvedByABusyPartysSmallOnes) {
  Party party;
  party.open_room(10'000'000, 16);
  Rank large{};
  for (uint64_t step = 0; step < 4000; ++step) {
    party.enter(draw, 100, {.lane = {step % 50}});
    if (step == 1000) large = party.enter(draw, 9'000'000, {.lane = {50}});
    party.loop.run_for(5ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.wait_of(large), 4s);
}

TEST(Planner, APartyKeepsEnoughNotesForAllTheCoresThatItNeeds) {
  Party party({.cores = 256, .most_requests = 1});
  party.open_room(1'000'000'000, 8);
  Rank last{};
  for (int count = 0; count < 2000; ++count) {
    last = party.enter(draw, 100);
    party.loop.run_for(10ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.wait_of(last), 1500ms);
}

TEST(Planner, AFailedJobIsProvedAgainWithTheSameRequests) {
  Party party;
  party.open_room(1'000'000, 16);
  std::vector<Job> jobs;
  party.rehearsal.on_start = [&](const Job& job) { jobs.push_back(job); };
  party.rehearsal.fails = [&] { return party.loop.now() < Instant(1100ms); };
  party.enter(draw, 100);
  party.enter(draw, 200);
  for (int more = 0; more < 40; ++more) {
    party.loop.run_for(50ms);
    party.enter(draw, 1);
  }
  ASSERT_TRUE(party.settle());
  ASSERT_EQ(jobs[0].items.size(), 2U);
  EXPECT_EQ(std::ranges::count(jobs, jobs[0].items, &Job::items), 2);
}

TEST(Planner, SumsOfTheLargestAmountsDoNotOverflow) {
  Party party;
  party.open_room(notes::kMaxAmount.cents, 1);
  for (int row = 0; row < 100; ++row) {
    party.enter(row % 2 == 0 ? draw : repay, notes::kMaxAmount.cents, {.lane = kFile});
  }
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.outcomes(), std::vector(100, Outcome::committed));
}

TEST(Planner, ThousandsOfNotesCanBeSpentAtOnce) {
  Party party;
  party.open_room(4096 * 7, 4096);
  party.enter(draw, 4096 * 7);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.outcomes(), std::vector{Outcome::committed});
}

TEST(Planner, AnIdleWalletMergesItsNotesAndThenFallsSilent) {
  Party party;
  party.open_room(1'000'000, 500);
  party.loop.run_for(3h);
  EXPECT_LT(party.rehearsal.notes(), kNotesKept + kInputs);
  const size_t proofs = party.rehearsal.counts().proofs;
  party.loop.run_for(1h);
  EXPECT_EQ(party.rehearsal.counts().proofs, proofs);
}

// After a restart the refused payment could commit beside it, and the reserve's notes would cover
// both.
TEST(Planner, NothingTakesWhatARefusalLacksUntilThatHasCommitted) {
  ByHand wallet(1);
  wallet.open({.cash = {1000}});
  const Rank large = wallet.enter(pay, 1500);
  const Rank small = wallet.enter(pay, 1000);
  const Job refusal = wallet.next().value();
  const Job payment = wallet.next().value();
  EXPECT_EQ(refusal.items, (Items{{large, Outcome::no_cash}}));
  EXPECT_EQ(payment.items, Items{{small}});
  EXPECT_EQ(wallet.planner.review(payment.id), Review::wait);
  wallet.seal(refusal);
  wallet.seal(payment);
}

TEST(Planner, ReleasesToOneBankShareWhatIsKeptForItsCut) {
  ByHand wallet;
  wallet.open({{1000}});
  wallet.cut(600);
  const Items expected{{wallet.enter(draw, 401), Outcome::no_room},
                       {wallet.enter(release, 600)},
                       {wallet.enter(release, 500), Outcome::no_room},
                       {wallet.enter(draw, 400)}};
  EXPECT_THAT(wallet.next().value().items, ::testing::UnorderedElementsAreArray(expected));
}

TEST(Planner, AReleaseThatACutCoversWaitsForTheRepaymentsThatMakeItsRoom) {
  const auto registry = registry_of({notes::Role::exporter, notes::Role::bank});
  const auto note = [](int64_t room, int64_t debt) { return Balances{{room}, {debt}, {debt}}; };
  for (const std::vector<Balances>& notes : {std::vector{note(300, 1000)},
                                             {note(300, 0), note(0, 1000)},
                                             {note(300, 800), note(0, 200)},
                                             {note(300, 200), note(0, 200), note(0, 200)},
                                             {note(150, 200), note(150, 200), note(0, 200)}}) {
    ByHand wallet(1);
    for (const Balances& note : notes) wallet.open(note);
    wallet.cut(1200);
    for (const Rank rank : {wallet.enter(repay, 300, {{1}}), wallet.enter(repay, 300, {{1}}),
                            wallet.enter(release, 700)}) {
      SCOPED_TRACE(::testing::Message() << notes.size() << " notes, request " << rank.value);
      const std::optional<Job> job = wallet.next();
      ASSERT_TRUE(job);
      ASSERT_EQ(job->items, Items{{rank}});
      wallet.seal(*job);
    }
  }
}

TEST(Renewing, SpendsEachOfTheNotesOnceAndKeepsTheirSum) {
  ByHand wallet;
  Planner& planner = wallet.planner;
  std::vector<Piece> old;
  for (int64_t cents = 1; cents <= 8; ++cents) {
    planner.add(old.emplace_back(Piece{{ledger::Position(cents)}, {{cents}}}));
  }
  planner.add({{99}, {{1000}}});
  size_t inputs = 0;
  Balances made;
  while (const std::optional<Job> job = planner.renew(old)) {
    inputs += job->inputs.size();
    for (const Output& output : job->outputs) made += output.balances;
  }
  EXPECT_EQ(inputs, old.size());
  EXPECT_EQ(made, Balances{{36}});
}

}  // namespace
}  // namespace pledger::pool::plan
