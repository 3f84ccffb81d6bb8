// One clerk's single requests get the outcomes of running them one by one.
#include <gtest/gtest.h>

#include "contracts/pool/wallet/plan/testing/by_hand.h"
#include "contracts/pool/wallet/plan/testing/dice.h"
#include "testing/known_bug.h"
#include "testing/seeds.h"

namespace pledger::pool::plan {
namespace {

using enum Operation;

TEST(ClerksOrder, ALaterRepaymentDoesNotRescueADrawAtTheCostOfTheNext) {
  for (const Duration gap : {0ms, 20ms, 150ms, 400ms}) {
    for (const int64_t notes : {1, 8}) {
      Party party({.commit = 20ms + 3 * gap});
      party.open_room(1'000'000, notes);
      for (const auto& [operation, cents] :
           {std::pair{draw, 600'000}, {draw, 600'000}, {repay, 600'000}, {draw, 900'000}}) {
        party.enter(operation, cents);
        if (gap > 0ms) party.loop.run_for(gap);
      }
      ASSERT_TRUE(party.settle());
      using enum Outcome;
      EXPECT_EQ(party.outcomes(), (std::vector{committed, no_room, committed, committed}));
    }
  }
}

// One program's two transactions have left together.
class TwoOnTheirWay : public ::testing::TestWithParam<int> {
 protected:
  TwoOnTheirWay() {
    for (int note = 0; note < 2; ++note) wallet.open({.room = {1'000'000}});
    for (int count = 0; count < GetParam(); ++count) wallet.enter(draw, 1, {{1}});
    earlier = wallet.next().value();
    later = wallet.next().value();
    EXPECT_LT(earlier.items.back().rank, later.items.front().rank);
    EXPECT_EQ(wallet.planner.review(later.id), Review::wait) << "the earlier has yet to leave";
    EXPECT_EQ(wallet.planner.review(earlier.id), Review::send);
    EXPECT_EQ(wallet.planner.review(later.id), Review::send) << "it needs no commit or Confirm";
    wallet.judge.on_confirmed(later.id);
  }

  Outcome next_outcome_of_the_first() {
    const Job::Item first = wallet.next().value().items.front();
    EXPECT_EQ(first.rank, earlier.items.front().rank);
    return first.outcome;
  }

  ByHand wallet;
  Job earlier;
  Job later;
};

TEST_P(TwoOnTheirWay, TheEarlierIsOvertakenIfAFreezeComesBetween) {
  wallet.judge.on_committed(later.id);
  wallet.set_frozen(true);
  wallet.planner.fail(earlier.id);
  EXPECT_EQ(next_outcome_of_the_first(), Outcome::withdrawn);
  const auto withdrawn = wallet.judge.take_withdrawn();
  EXPECT_EQ(withdrawn.size(), earlier.items.size());
  EXPECT_TRUE(std::ranges::all_of(withdrawn, &judging::Judge::Withdrawal::is_overtaken));
}

TEST_P(TwoOnTheirWay, BothAreRefusedIfTheFreezeStopsBoth) {
  wallet.set_frozen(true);
  wallet.planner.fail(earlier.id);
  const std::optional<Job> too_soon = wallet.next();
  EXPECT_FALSE(too_soon) << "the later one may yet commit";
  wallet.planner.fail(later.id);
  EXPECT_EQ(next_outcome_of_the_first(), Outcome::frozen);
}

TEST_P(TwoOnTheirWay, TheEarlierKeepsItsOutcomeThroughAStaleRoot) {
  wallet.judge.on_committed(later.id);
  wallet.planner.fail(earlier.id);
  EXPECT_EQ(next_outcome_of_the_first(), Outcome::committed);
}

INSTANTIATE_TEST_SUITE_P(RequestsOpen, TwoOnTheirWay, ::testing::Values(65, 4'096, 4'097));

// ANSWER-57. Were the thaw to come between the two, the draw would commit after its lane had moved
// on.
TEST(ClerksOrder, NothingPassesARefusalForAFreeze) {
  for (const Operation later : {repay, draw}) {
    ByHand wallet(/*most_requests=*/1);
    for (int note = 0; note < 4; ++note) wallet.open({{1'000}, {1'000}, {1'000}});
    wallet.set_frozen(true);
    wallet.enter(draw, 1, {{1}});
    wallet.enter(later, 1, {{1}});
    wallet.enter(repay, 1, {{2}});
    std::vector<JobId> jobs;
    for (int count = 0; count < 3; ++count)
      wallet.judge.on_confirmed(jobs.emplace_back(wallet.next().value().id));
    EXPECT_EQ(wallet.planner.review(jobs[0]), Review::send);
    EXPECT_EQ(wallet.planner.review(jobs[1]), Review::wait);
    EXPECT_EQ(wallet.planner.review(jobs[2]), Review::send) << "that is a colleague's";
    wallet.judge.on_committed(jobs[0]);
    EXPECT_EQ(wallet.planner.review(jobs[1]), Review::send);
  }
}

// So a clerk's refusals go at one transaction for each commit, however many cores there are.
TEST(ClerksOrder, AFreezeRefusesALongQueueOfDrawsAsQuicklyAsTheyWouldCommit) {
  Party party({.most_requests = 1, .commit = 500ms});
  party.open_room(1'000'000, 24);
  party.rehearsal.set_frozen(true);
  party.loop.run_for(1s);
  for (int count = 0; count < 40; ++count) party.enter(draw, 1);
  ASSERT_TRUE(party.settle());
  EXPECT_THAT(party.outcomes(), ::testing::Each(Outcome::frozen));
  const testing::KnownBug known("ANSWER-83");
  EXPECT_LT(party.longest_wait() / 1.0s, 10);
}

// A suspended bank's clerk grants to two exporters in turn.
TEST(ClerksOrder, RefusalsForAFreezeGatherByCounterpartyAndAThawOvertakesThosePassed) {
  ByHand wallet;
  for (int note = 0; note < 4; ++note) wallet.open({.room = {1'000}});
  wallet.set_frozen(true);
  for (const uint64_t rank : {1, 2, 3, 4}) {
    wallet.judge.enter(
        {.rank = {rank}, .request = {grant, std::to_string(rank), {10}, rank % 2}, .lane = {1}});
  }
  const Job first = wallet.next().value();
  ASSERT_EQ(first.items, (Items{{{1}, Outcome::frozen}, {{3}, Outcome::frozen}}));
  wallet.seal(first);
  wallet.set_frozen(false);
  EXPECT_EQ(wallet.next().value().items,
            (Items{{{2}, Outcome::withdrawn}, {{4}, Outcome::committed}}));
}

// The thaw fails the proof that was to pass it.
TEST(ClerksOrder, AThawOvertakesNoRefusalThatOnlyAProofHasPassed) {
  ByHand wallet;
  for (int note = 0; note < 4; ++note) wallet.open({.room = {1'000}});
  wallet.set_frozen(true);
  for (const uint64_t rank : {1, 2, 3}) {
    wallet.judge.enter(
        {.rank = {rank}, .request = {grant, std::to_string(rank), {10}, rank % 2}, .lane = {1}});
  }
  const Job first = wallet.next().value();
  ASSERT_EQ(first.items, (Items{{{1}, Outcome::frozen}, {{3}, Outcome::frozen}}));
  wallet.set_frozen(false);
  ASSERT_EQ(wallet.planner.review(first.id), Review::drop);
  ASSERT_TRUE(wallet.next());
  EXPECT_EQ(wallet.next().value().items, (Items{{{2}, Outcome::committed}}));
}

// Another copy has taken 40 of the room, unseen. The first draw would still fit, but the second
// would not have after it.
TEST(ClerksOrder, APassedDrawIsOvertakenIfALaterOneNeededItsRoomBeforeARepayment) {
  for (const size_t most_requests : {1, 2}) {
    ByHand wallet(most_requests);
    for (const int64_t cents : {30, 90, 30}) wallet.open({.room = {cents}});
    wallet.open({{}, {110}, {110}});
    const Rank first = wallet.enter(draw, 30, {{1}});
    const Job lost = wallet.next().value();
    ASSERT_EQ(wallet.planner.review(lost.id), Review::send);
    wallet.enter(draw, 90, {{1}});
    wallet.enter(repay, 110, {{1}});
    std::vector<Job> later;
    while (const std::optional<Job> job = wallet.next()) {
      wallet.judge.on_confirmed(later.emplace_back(*job).id);
      ASSERT_EQ(wallet.planner.review(job->id), Review::send);
    }
    ASSERT_EQ(later.size(), 3 - most_requests);
    wallet.books[{Counter::room}] -= 40;
    wallet.planner.finish(later.back().id);
    const auto withdrawn = wallet.judge.take_withdrawn();
    ASSERT_EQ(withdrawn.size(), 1U);
    EXPECT_EQ(withdrawn.front().rank, first);
  }
}

// The repayment was proved while the draw was still to commit.
TEST(ClerksOrder, AProofDoesNotPassARequestThatAFreezeHasRefusedMeanwhile) {
  ByHand wallet(/*most_requests=*/1);
  for (int note = 0; note < 4; ++note) wallet.open({{1'000}, {1'000}, {1'000}});
  const Rank drawn = wallet.enter(draw, 1, {{1}});
  wallet.enter(repay, 1, {{1}});
  const Job first = wallet.next().value();
  const Job repayment = wallet.next().value();
  wallet.judge.on_confirmed(repayment.id);
  wallet.set_frozen(true);
  ASSERT_EQ(wallet.planner.review(first.id), Review::drop);
  ASSERT_EQ(wallet.next().value().items, (Items{{drawn, Outcome::frozen}}));
  EXPECT_EQ(wallet.planner.review(repayment.id), Review::drop);
}

// On old books the two might not both fit the line, and the ledger's order would decide which does.
TEST(ClerksOrder, APaymentPassesAnotherOnlyOnConfirmedBooks) {
  ByHand wallet;
  for (int note = 0; note < 40; ++note) wallet.open({{}, {50}, {50}});
  wallet.enter(pay, 1, {{1}});
  const Job earlier = wallet.next().value();
  wallet.enter(pay, 1, {{1}});
  const Job later = wallet.next().value();
  EXPECT_EQ(wallet.planner.review(earlier.id), Review::send);
  EXPECT_EQ(wallet.planner.review(later.id), Review::wait);
  wallet.judge.on_confirmed(later.id);
  EXPECT_EQ(wallet.planner.review(later.id), Review::send);
}

// One program's refusal has left, and its repayment would cover that draw.
class ARefusalOnItsWay : public ::testing::Test {
 protected:
  void send(std::initializer_list<int64_t> draws) {
    wallet.judge.set_has_refusal_keys(true);
    wallet.open({.room = {100}});
    wallet.open({{}, {1'000}, {1'000}});
    for (const int64_t cents : draws) refused = wallet.enter(draw, cents, {{1}});
    refusal = wallet.next().value();
    wallet.enter(repay, 1'000, {{1}});
    repayment = wallet.next().value();
    wallet.judge.on_confirmed(refusal.id);
    wallet.judge.on_confirmed(repayment.id);
    EXPECT_EQ(wallet.planner.review(refusal.id), Review::send);
    EXPECT_EQ(wallet.planner.review(repayment.id), Review::wait);
    wallet.judge.on_refusals_saved(refusal.id);
  }

  Items items_once_it_has_failed() {
    wallet.planner.fail(refusal.id);
    return wallet.next().value().items;
  }

  ByHand wallet;
  Rank refused;
  Job refusal;
  Job repayment;
};

TEST_F(ARefusalOnItsWay, IsPassedOnceItIsSavedAndThenKeptThroughAStaleRoot) {
  send({500});
  wallet.seal(repayment);
  EXPECT_EQ(items_once_it_has_failed(), (Items{{refused, Outcome::no_room}}));
}

TEST_F(ARefusalOnItsWay, IsOvertakenIfItLosesToAnotherCopy) {
  send({500});
  wallet.seal(repayment);
  wallet.judge.on_other_copys_requests();
  EXPECT_EQ(items_once_it_has_failed(), (Items{{refused, Outcome::withdrawn}}));
}

TEST_F(ARefusalOnItsWay, IsNotPassedIfItRestsOnItsOwnTransaction) {
  send({60, 60});
  EXPECT_EQ(wallet.planner.review(repayment.id), Review::wait);
}

// Across regions. Every transaction has a few refusals, and passes the one before it.
TEST(ClerksOrder, AStreamWithRefusalsKeepsUpWithSlowCommits) {
  Party party({.cores = 32, .commit = 250ms, .feed = 350ms});
  party.open_room(1'000'000'000, 32);
  std::vector<Rank> ranks;
  for (int count = 0; count < 4000; ++count) {
    ranks.push_back(party.enter(draw, count % 16 == 0 ? 2'000'000'000 : 100));
    party.loop.run_for(2ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.wait_of(ranks.back()), 1700ms);
}

// Across regions, and with no cash to spare. Each invoice's cash goes to the other bank.
TEST(ClerksOrder, AStreamOfDrawsAndTheirPaymentsKeepsUp) {
  Party party({.registry = registry_of({notes::Role::bank, notes::Role::bank}),
               .commit = 215ms,
               .feed = 330ms});
  party.open_room(10'000'000, 8);
  Rank last;
  for (int64_t cents = 100; cents < 250; ++cents) {
    party.enter(draw, cents);
    last = party.enter(pay, cents);
    party.loop.run_for(170ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.wait_of(last) / 1.0s, 1.5);
}

// The held row holds up none of the others, which are then parked until they go.
TEST(ClerksOrder, HoldsForARowThatWasPassedBehindAHeldOne) {
  ByHand wallet;
  for (int note = 0; note < 2; ++note) wallet.open({.room = {1'000}});
  const judging::LaneId file{1, /*is_file=*/true};
  const auto grant_to = [&](uint64_t rank, MemberId to, bool is_held) {
    wallet.judge.enter({.rank = {rank},
                        .request = {grant, std::to_string(rank), {10}, to},
                        .lane = file,
                        .is_blocked = is_held,
                        .awaits_a_person = is_held});
  };
  grant_to(1, 0, /*is_held=*/true);
  for (const uint64_t rank : {2, 3, 4}) grant_to(rank, rank % 2, /*is_held=*/false);
  const Job first = wallet.next().value();
  ASSERT_EQ(first.items, (Items{{{2}, Outcome::committed}, {{4}, Outcome::committed}}));
  wallet.seal(first);
  wallet.set_frozen(true);
  EXPECT_EQ(wallet.next().value().items, (Items{{{3}, Outcome::withdrawn}}));
}

// A request that awaits approval counts as entered when it is approved. One that a freeze refuses
// or has overtaken changes nothing. Some streams are long enough to be floods.
TEST(ClerksOrder, FreezesFailuresApprovalsAndRestartsChangeNoOtherOutcome) {
  size_t refused = 0;
  for (const uint32_t seed : test_seeds(1, 600)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Rehearsal::Settings settings = dice.settings();
    settings.commit = (1 + dice.below(dice.one_in(2) ? 2000 : 50)) * 1ms;
    if (dice.one_in(3)) settings.reserve = {{dice.cents()}, {}, {dice.below(2) * dice.cents()}};
    Party party(settings);
    dice.open(party);
    Balances balances = party.rehearsal.balances();
    if (settings.reserve != Balances{}) party.rehearsal.open(settings.reserve);
    party.rehearsal.fails = [&] { return dice.one_in(15); };
    struct Asked {
      size_t index = 0;
      Rank rank{};
      Operation operation{};
      Amount amount;
      Instant entered;
    };
    std::vector<Instant> restarts;
    std::vector<std::pair<Instant, Instant>> freezes;
    const auto restart = [&] {
      restarts.push_back(party.loop.now());
      party.rehearsal.restart();
    };
    const auto set_frozen = [&](bool is_frozen) {
      const Instant now = party.loop.now();
      // The wallet learns of a thaw with the next seal.
      if (!freezes.empty()) freezes.back().second = std::min(freezes.back().second, now + 300ms);
      if (is_frozen) freezes.emplace_back(now, Instant::max());
      party.rehearsal.set_frozen(is_frozen);
    };
    std::vector<Asked> in_order;
    std::vector<Asked> held;
    const auto approve_one = [&] {
      const auto chosen = held.begin() + dice.below(int64_t(held.size()));
      party.rehearsal.decide(chosen->rank, std::nullopt);
      in_order.push_back(*chosen);
      held.erase(chosen);
    };
    const bool has_approvals = dice.one_in(2);
    const bool has_freezes = dice.one_in(3);
    const int64_t requests_to_a_pause = 1 + dice.below(dice.one_in(3) ? 100 : 5);
    const size_t count = 1 + dice.below(dice.one_in(3) ? 200 : 30);
    for (size_t index = 0; index < count; ++index) {
      Asked asked{index, {}, dice.operation(), {dice.cents()}, party.loop.now()};
      const bool is_held = has_approvals && dice.one_in(8);
      asked.rank = party.enter(asked.operation, asked.amount.cents, {.is_blocked = is_held});
      (is_held ? held : in_order).push_back(asked);
      if (!held.empty() && dice.one_in(10)) approve_one();
      if (!dice.one_in(requests_to_a_pause)) continue;
      party.loop.run_for(dice.below(1500) * 1ms);
      if (has_freezes && dice.one_in(4)) set_frozen(dice.one_in(2));
      if (dice.one_in(6)) restart();
    }
    set_frozen(false);
    for (int rounds = 0; rounds < 3 || !held.empty(); ++rounds) {
      if (!held.empty()) approve_one();
      party.loop.run_for(dice.below(3000) * 1ms);
      if (dice.one_in(3)) restart();
    }
    ASSERT_TRUE(party.settle());
    const std::vector<Outcome> outcomes = party.outcomes();
    const auto has_committed = [&](const Asked& one) {
      return outcomes[one.index] == Outcome::committed;
    };
    Instant last_loss = Instant::min();  // The answer to an earlier request that a freeze ended.
    for (auto asked = in_order.begin(); asked != in_order.end(); ++asked) {
      const auto [index, rank, operation, amount, entered] = *asked;
      const Instant began = entered;
      const Instant ended = entered + party.wait_of(rank);
      // It must have lost its outcome to a freeze, and a later one may have gone ahead.
      const bool has_cause =
          last_loss >= began || std::ranges::any_of(freezes, [&](const auto& freeze) {
            return freeze.first <= ended && freeze.second >= began;
          });
      const bool was_passed =
          std::any_of(asked + 1, in_order.end(), has_committed) ||
          (asked + 1 != in_order.end() &&
           std::ranges::any_of(restarts, [&](Instant at) { return began <= at && at <= ended; }));
      if (outcomes[index] == Outcome::frozen ||
          (outcomes[index] == Outcome::withdrawn && has_cause && was_passed)) {
        last_loss = std::max(last_loss, ended);
        continue;
      }
      const auto refusal = shortfall(balances, operation, amount);
      ASSERT_EQ(outcomes[index], refusal.value_or(Outcome::committed)) << "request " << index;
      refusal ? void(++refused) : void(balances += change_for_sender(operation, amount));
    }
  }
  EXPECT_GT(refused, 1000U);
}

}  // namespace
}  // namespace pledger::pool::plan
