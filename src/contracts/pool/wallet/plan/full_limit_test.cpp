// Nobody starves while many clerks keep a limit full.
#include <gtest/gtest.h>

#include "contracts/pool/wallet/plan/testing/by_hand.h"
#include "testing/known_bug.h"
#include "testing/seeds.h"

namespace pledger::pool::plan {
namespace {

// 150 requests a second, a quarter of them one clerk's. More is asked for than is repaid or
// granted, so almost every transaction has a refusal that the next grant would cover.
TEST(FullLimit, NoRequestWaitsLongBesideAStreamOfGrants) {
  for (const uint32_t seed : test_seeds(1, 3)) {
    std::mt19937 random(seed);
    const auto cents = [&] { return int64_t(1 + (random() % 1000)); };
    Party party({.seed = seed});
    party.open_room(10'000, 8);
    for (int note = 0; note < 8; ++note) party.rehearsal.open({{}, {1'000'000}, {1'000'000}});
    for (int request = 0; request < 4500; ++request) {
      const uint64_t clerk = random() % 4 == 0 ? 0 : random() % 100;
      const Operation operation = random() % 5 < 3 ? Operation::draw : Operation::repay;
      party.enter(operation, cents(), {.lane = {clerk}});
      if (request % 150 == 0) party.rehearsal.receive({.room = {cents()}});
      party.loop.run_for(6667us);
    }
    ASSERT_TRUE(party.settle());
    EXPECT_LT(party.longest_wait() / 1.0s, 10) << seed;
  }
}

// The grant comes while the large draw's refusal is being proved.
TEST(FullLimit, ARefusalThatAGrantLiftsDelaysNoColleague) {
  Party party;
  party.open_room(100'000, 40);
  std::vector<Rank> small;
  Rank large;
  for (uint64_t request = 0; request < 300; ++request) {
    if (request == 100) large = party.enter(Operation::draw, 150'000, {.lane = {1000}});
    if (request == 140) party.rehearsal.receive({.room = {1'000'000}});
    small.push_back(party.enter(Operation::draw, 10, {.lane = {request}}));
    party.loop.run_for(20ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.outcomes().at(100), Outcome::committed);
  for (const Rank rank : small) ASSERT_LT(party.wait_of(rank), 1400ms);
}

TEST(FullLimit, ARefusalThatAGrantLiftsIsProvedAgainAtOnce) {
  Party party;
  party.open_room(10, 1);
  const Rank drawn = party.enter(Operation::draw, 20);
  party.rehearsal.receive({.room = {10}});
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.outcomes(), std::vector{Outcome::committed});
  EXPECT_LT(party.wait_of(drawn), 1400ms);
}

// A program in Hong Kong sends 100 requests a second, each for up to a third of its limit.
TEST(FullLimit, AStreamOfLargeRequestsDoesNotFallBehind) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Party party({.commit = 215ms, .feed = 330ms});
  party.open_room(12'500, 8);
  for (int request = 0; request < 1000; ++request) {
    party.enter(random() % 2 == 0 ? Operation::draw : Operation::repay,
                int64_t(2'500 + (random() % 30'833)));
    party.loop.run_for(10ms);
  }
  ASSERT_TRUE(party.settle());
  const testing::KnownBug known("ANSWER-70");
  EXPECT_LT(party.longest_wait() / 1.0s, 6);
}

TEST(FullLimit, AQueueOfDrawsEndsSoonThoughEachGrantOfAStreamCoversOne) {
  Party party;
  party.open_room(10, 1);
  for (int grant = 0; grant < 60; ++grant) {
    for (int draw = 0; grant == 5 && draw < 100; ++draw) party.enter(Operation::draw, 10);
    party.rehearsal.receive({.room = {10}});
    party.loop.run_for(300ms);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.longest_wait() / 1.0s, 10);
}

// Of 25 draws a second for a minute, where each grant covers one.
Duration longest_wait_beside_grants(Duration between_grants) {
  Party party;
  party.open_room(10, 1);
  for (Duration now{}; now < 60s; now += 20ms) {
    if (now % 40ms == 0ms) party.enter(Operation::draw, 10, {.lane = {uint64_t(now / 40ms % 20)}});
    if (now % between_grants == 0ms) party.rehearsal.receive({.room = {10}});
    party.loop.run_for(20ms);
  }
  EXPECT_TRUE(party.settle());
  return party.longest_wait();
}

TEST(FullLimit, DrawsDoNotPileUpBesideGrantsThatEachCoverOne) {
  for (const Duration pause : {1000ms, 500ms, 300ms})
    EXPECT_LT(longest_wait_beside_grants(pause) / 1.0s, 10) << pause.count();
}

// Some grant is then always unspent, so no refusal is true, and the draws go only as grants come.
TEST(FullLimit, DrawsDoNotPileUpBesideMoreGrantsThanATransactionCanSpend) {
  const Duration longest = longest_wait_beside_grants(100ms);
  const testing::KnownBug known("ANSWER-12");
  EXPECT_LT(longest / 1.0s, 10);
}

// A release takes all the room, and the next is to be refused. A dropped proof has delayed both,
// and a grant then commits ahead of them. Before that little room was free, but the second release
// could have had what was kept for the cut.
TEST(FullLimit, AReleaseIsNotRefusedIfItsCutAndThenAGrantHaveAlwaysCoveredIt) {
  ByHand wallet(/*most_requests=*/1);
  for (int note = 0; note < 2; ++note) wallet.open({.room = {2'050}});
  wallet.cut(4'000);
  for (const int64_t cents : {4'100, 300}) wallet.enter(Operation::release, cents, {{1}});
  wallet.planner.forget_job_of(wallet.next().value().items.at(0).rank);
  wallet.open({});  // For the refusal to spend.
  const Job larger = wallet.next().value();
  const Job refusal = wallet.next().value();
  EXPECT_EQ(refusal.items.at(0).outcome, Outcome::no_room);
  wallet.judge.on_confirmed(refusal.id);

  wallet.open({.room = {3'000}});
  wallet.judge.on_books_changed();
  wallet.seal(larger);
  wallet.cut(-4'000);
  wallet.judge.on_books_changed();
  ASSERT_EQ(wallet.planner.review(refusal.id), Review::drop);
  EXPECT_EQ(wallet.next().value().items.at(0).outcome, Outcome::committed);
}

// The colleagues fill every transaction, and never fall behind themselves.
TEST(FullLimit, ABusyClerkAndAFileGetOnThoughColleaguesFillEveryTransaction) {
  for (const bool in_file : {false, true}) {
    Party party({.cores = 1, .most_requests = 4});
    party.open_room(1'000'000, 8);
    Rank last;
    for (int row = 0; row < 100; ++row)
      last = party.enter(Operation::draw, 1, {.lane = {0, in_file}});
    for (uint64_t request = 0; request < 800; ++request) {
      party.enter(Operation::draw, 1, {.lane = {1 + (request % 50)}});
      party.loop.run_for(250ms);
    }
    ASSERT_TRUE(party.settle());
    EXPECT_LT(party.wait_of(last) / 1.0s, 100) << in_file;
  }
}

}  // namespace
}  // namespace pledger::pool::plan
