// What must hold for any traffic. The rehearsal checks every job, and every refusal's truth.
#include <gtest/gtest.h>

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
      party.enter(dice.operation(), dice.cents(), {.lane = uint64_t(dice.below(5))});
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
      const Ticket ticket =
          party.enter(operation, amount.cents, {.in_file = true, .is_held = is_held});
      std::optional<Outcome> ruling;
      if (is_held && dice.one_in(2)) ruling = Outcome::rejected;
      if (is_held) {
        party.loop.after(dice.below(20'000) * 1ms,
                         [&party, ticket, ruling] { party.rehearsal.decide(ticket, ruling); });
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
  const Ticket held = party.enter(draw, 600, {.in_file = true, .is_held = true});
  party.enter(draw, 300, {.in_file = true});
  party.enter(draw, 200, {.in_file = true});
  party.enter(draw, 5000, {.in_file = true});
  party.loop.run_for(60s);
  EXPECT_EQ(party.unanswered(), 2U);
  party.rehearsal.decide(held, std::nullopt);
  ASSERT_TRUE(party.settle());
  using enum Outcome;
  EXPECT_EQ(party.outcomes(), (std::vector{committed, committed, no_room, no_room}));
}

TEST(Planner, ARowIsNotRefusedForADrawThatCommitsOnceThePoolReopens) {
  const auto registry = registry_of({notes::Role::bank, notes::Role::exporter});
  Planner planner(kMaxRequestsPerTx);
  planner.add({.balances = {.room = {1000}}});
  planner.set_bar([](Operation operation) {
    return operation == draw ? std::optional(Outcome::frozen) : std::nullopt;
  });
  planner.enter({.ticket = 1, .request = {draw, "A", {100}}, .in_file = true});
  planner.enter({.ticket = 2, .request = {repay, "B", {100}}, .in_file = true});
  planner.on_confirmed(planner.mark());
  const Job refusal = planner.next(*registry, 8).value();
  EXPECT_EQ(refusal.items, (std::vector<Job::Item>{{1, Outcome::frozen}}));

  planner.set_bar([](Operation) { return std::nullopt; });
  planner.fail(refusal.id);
  EXPECT_EQ(planner.next(*registry, 8).value().items,
            (std::vector<Job::Item>{{1, Outcome::committed}, {2, Outcome::committed}}));
}

TEST(Planner, ARowIsNotRefusedForADrawThatAFreezeThenStops) {
  const auto registry = registry_of({notes::Role::bank, notes::Role::exporter});
  Planner planner(kMaxRequestsPerTx);
  planner.add({.balances = {{300}, {500}, {500}}});
  planner.enter({.ticket = 1, .request = {repay, "A", {500}}, .in_file = true});
  planner.enter({.ticket = 2, .request = {draw, "B", {700}}, .in_file = true});
  planner.enter({.ticket = 3, .request = {draw, "C", {400}}, .in_file = true});
  planner.enter({.ticket = 4, .request = {draw, "D", {900}}, .in_file = true});
  planner.on_confirmed(planner.mark());
  ASSERT_TRUE(planner.next(*registry, 8));
  // C lacks room only if B commits, and D lacks it either way.
  EXPECT_EQ(planner.take_rulings(), (std::vector<Job::Item>{{4, Outcome::no_room}}));
}

TEST(Planner, ADrawWaitsForTheRowsThatWouldLiveOffItAfterAFreeze) {
  const auto registry = registry_of({notes::Role::bank, notes::Role::exporter});
  Planner planner(2);
  for (ledger::Position at = 0; at < 2; ++at) planner.add({{at}, {.room = {1000}}});
  planner.enter({.ticket = 1, .request = {draw, "A", {100}}, .in_file = true});
  planner.enter({.ticket = 2, .request = {repay, "B", {100}}, .in_file = true});
  planner.enter({.ticket = 3, .request = {draw, "C", {100}}, .in_file = true});
  const Job first = planner.next(*registry, 8).value();
  const Job second = planner.next(*registry, 8).value();
  EXPECT_EQ(planner.review(first.id), Review::send);
  EXPECT_EQ(planner.review(second.id), Review::wait);
  planner.on_committed(first.id);
  EXPECT_EQ(planner.review(second.id), Review::send);
}

TEST(Planner, AColleagueGoesAheadOfAFlood) {
  for (const bool in_file : {false, true}) {
    Party party;
    party.open_room(1'000'000, 16);
    for (int row = 0; row < 2000; ++row) party.enter(draw, 100, {.lane = 1, .in_file = in_file});
    party.loop.run_for(1700ms);
    const Ticket colleague = party.enter(draw, 100, {.lane = 2});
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
      party.enter(draw, dice.cents(), {.lane = clerk});
      party.loop.run_for(2ms);
    }
    ASSERT_TRUE(party.settle());
    EXPECT_LT(party.longest_wait(), 3s) << seed;
  }
}

TEST(Planner, ALargeDrawIsNotStarvedByABusyPartysSmallOnes) {
  Party party;
  party.open_room(10'000'000, 16);
  Ticket large = 0;
  for (uint64_t step = 0; step < 4000; ++step) {
    party.enter(draw, 100, {.lane = step % 50});
    if (step == 1000) large = party.enter(draw, 9'000'000, {.lane = 50});
    party.loop.run_for(5ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.wait_of(large), 4s);
}

TEST(Planner, APartyKeepsEnoughNotesForAllTheCoresThatItNeeds) {
  Party party({.cores = 256, .most_requests = 1});
  party.open_room(1'000'000'000, 8);
  Ticket last = 0;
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
    party.enter(row % 2 == 0 ? draw : repay, notes::kMaxAmount.cents, {.in_file = true});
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

// A successor that got 500 more would pay the first request out of the reserve's note.
TEST(Planner, WithAReserveNothingOvertakesARefusalThatIsNotCertain) {
  const auto registry = registry_of({notes::Role::bank, notes::Role::exporter});
  Planner planner(1);
  planner.add({{1}, {.cash = {5000}}});
  planner.add({{2}, {.cash = {1000}}});
  planner.set_reserve({.cash = {5000}});
  planner.enter({.ticket = 1, .request = {pay, "LARGE", {1500}, 1}});
  planner.enter({.ticket = 2, .request = {pay, "SMALL", {1000}, 1}});
  EXPECT_EQ(planner.next(*registry, 8).value().items.at(0), (Job::Item{1, Outcome::no_cash}));
  EXPECT_FALSE(planner.next(*registry, 8));

  planner.on_confirmed(planner.mark());
  EXPECT_EQ(planner.next(*registry, 8).value().items.at(0), (Job::Item{2, Outcome::committed}));
  EXPECT_EQ(planner.take_rulings(), (std::vector<Job::Item>{{1, Outcome::no_cash}}));
}

TEST(Planner, AReleaseIsNotRefusedBeforeTheOneThatTakesItsShareOfACutIsSealed) {
  const auto registry = registry_of({notes::Role::exporter, notes::Role::bank});
  Planner planner;
  planner.add({{1}, {{1000}}});
  planner.set_reserve({{600}});
  planner.enter({.ticket = 1, .request = {release, "A", {600}, 1}, .reserved = {{600}}});
  planner.enter({.ticket = 2, .request = {release, "B", {500}, 1}, .reserved = {{500}}});
  planner.on_confirmed(planner.mark());
  EXPECT_EQ(planner.next(*registry, 8).value().items,
            (std::vector<Job::Item>{{1, Outcome::committed}}));
  EXPECT_TRUE(planner.take_rulings().empty());
}

TEST(Planner, AReleaseThatACutCoversWaitsForTheRepaymentsThatMakeItsRoom) {
  const auto registry = registry_of({notes::Role::exporter, notes::Role::bank});
  const auto note = [](int64_t room, int64_t debt) { return Balances{{room}, {debt}, {debt}}; };
  for (const std::vector<Balances>& notes : {std::vector{note(300, 1000)},
                                             {note(300, 0), note(0, 1000)},
                                             {note(300, 800), note(0, 200)},
                                             {note(300, 200), note(0, 200), note(0, 200)},
                                             {note(150, 200), note(150, 200), note(0, 200)}}) {
    Planner planner(1);
    ledger::Position position = 0;
    for (const Balances& balances : notes) planner.add({{++position}, balances});
    planner.set_reserve({{1200}});
    planner.enter({.ticket = 1, .request = {repay, "A", {300}}, .lane = 1});
    planner.enter({.ticket = 2, .request = {repay, "B", {300}}, .lane = 1});
    planner.enter(
        {.ticket = 3, .request = {release, "C", {700}, 1}, .lane = 2, .reserved = {{700}}});
    for (const Ticket ticket : {1, 2, 3}) {
      SCOPED_TRACE(::testing::Message() << notes.size() << " notes, ticket " << ticket);
      const std::optional<Job> job = planner.next(*registry, 8);
      ASSERT_TRUE(job);
      ASSERT_EQ(job->items, (std::vector<Job::Item>{{ticket, Outcome::committed}}));
      planner.finish(job->id);
      for (const Piece& input : job->inputs) planner.remove(input);
      for (const Output& output : job->outputs) planner.add({{++position}, output.balances});
      planner.settle(ticket);
    }
  }
}

TEST(Renewing, SpendsEachOfTheNotesOnceAndKeepsTheirSum) {
  Planner planner;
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
