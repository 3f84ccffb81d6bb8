// A member with few notes and many cores, on which much work falls at once.
#include <gmock/gmock.h>

#include "contracts/pool/wallet/plan/testing/by_hand.h"

namespace pledger::pool::plan {
namespace {

class BanksFile : public ::testing::Test {
 protected:
  static constexpr MemberId kRows = 600;
  static constexpr size_t kCores = 100;

  Duration time_under(ledger::Format format) {
    std::vector roles(kRows + 1, notes::Role::exporter);
    roles[0] = notes::Role::bank;
    testing::VirtualLoop loop;
    Rehearsal bank(loop, {.registry = registry_of(roles), .cores = kCores, .format = format});
    bank.open({.room = {1'000'000'000}});
    size_t granted = 0;
    for (MemberId to = 1; to <= kRows; ++to) {
      bank.enter(
          {.request = {Operation::grant, std::to_string(to), {1000 + to}, to}, .lane = kFile},
          [&](Outcome outcome) { granted += outcome == Outcome::committed ? 1 : 0; });
    }
    loop.run_for(10ms);
    bank.enter({.request = {Operation::grant, "SINGLE", {5}, kRows}, .lane = {2}},
               [&](Outcome) { colleagues_wait = loop.now() - Instant(10ms); });
    EXPECT_TRUE(loop.run_until([&] { return granted == kRows; }, 60s));
    return loop.now() - Instant{};
  }

  Duration colleagues_wait = Duration::max();
};

TEST_F(BanksFile, HasEveryCoreAfterOneTurnaround) {
  EXPECT_LT(time_under(ledger::Format::v3), 2500ms + kRows * 1s / kCores);
  EXPECT_LT(colleagues_wait, 2500ms);
}

TEST_F(BanksFile, DoublesItsNotesInEachTurnaroundOnAnOlderLedger) {
  EXPECT_LT(time_under(ledger::Format::v2), 8 * 1300ms + kRows * 1s / kCores);
}

TEST(Rush, FindsANoteForEachCoreThoughItsFirstRequestWentAlone) {
  for (const int64_t cents : {100, 500'000}) {
    ByHand wallet;
    for (int note = 0; note < 8; ++note) wallet.open({.room = {1'000'000}});
    wallet.enter(Operation::draw, cents);
    // Near its limit, the next request may need all the notes at once.
    EXPECT_EQ(wallet.next().value().inputs.size(), cents == 100 ? 1U : 3U);
  }
}

// Its colleagues grant to three other exporters in turn, faster than its one core proves.
TEST(Rush, LetsARefusalHaveItsCounterpartysTransaction) {
  Party bank(
      {.registry = registry_of({notes::Role::bank, notes::Role::exporter, notes::Role::exporter,
                                notes::Role::exporter, notes::Role::exporter}),
       .cores = 1});
  bank.open_room(1'000'000, 8);
  std::optional<Instant> refused_at;
  for (uint64_t count = 0; count < 100; ++count) {
    bank.rehearsal.enter(
        {.request = {Operation::grant, std::to_string(count), {1}, 1 + count % 3}, .lane = {count}},
        [](Outcome) {});
    if (count == 10) {
      bank.rehearsal.enter({.request = {Operation::pay, "BACK", {1}, 4}, .lane = {1000}},
                           [&](Outcome) { refused_at = bank.loop.now(); });
    }
    bank.loop.run_for(300ms);
  }
  EXPECT_LT(refused_at.value_or(Instant::max()), Instant(10s));
}

TEST(Rush, FindsItsNotesReadyIfThereHasBeenOneBefore) {
  Party party({.cores = 32});
  party.open_room(1'000'000'000, 1);
  const auto longest_wait_of_a_rush = [&] {
    std::vector<Rank> ranks;
    for (uint64_t count = 0; count < 6000; ++count) {
      ranks.push_back(party.enter(Operation::draw, 100, {.lane = {count % 200}}));
      party.loop.run_for(1ms);
    }
    EXPECT_TRUE(party.settle());
    return party.wait_of(std::ranges::max(ranks, {}, std::bind_front(&Party::wait_of, &party)));
  };
  EXPECT_LT(longest_wait_of_a_rush(), 2500ms);
  party.loop.run_for(1h);
  EXPECT_LE(party.rehearsal.notes(), 2 * notes_for_a_rush(32));
  EXPECT_LT(longest_wait_of_a_rush(), 1400ms);
}

TEST(Rush, FindsNotesForEveryCoreThoughItIsTheWalletsFirst) {
  Party party({.cores = 32});
  party.open_room(100'000'000'000, 1);
  party.loop.run_for(10s);
  std::vector<Rank> ranks;
  for (uint64_t count = 0; count < 3000; ++count) {
    ranks.push_back(party.enter(Operation::draw, 100, {.lane = {count % 200}}));
    party.loop.run_for(1ms);
  }
  ASSERT_TRUE(party.settle());
  for (const Rank rank : ranks) ASSERT_LT(party.wait_of(rank), 1200ms);
}

TEST(Rush, NotesThatAreKeptForOneLeaveMostOfTheLimitInOneNote) {
  Party party({.cores = 32});
  party.open_room(100'000'000'000, 1);
  party.loop.run_for(1h);
  EXPECT_EQ(party.rehearsal.counts().transactions, 2U) << "one split, and one note too many";
  const Rank large = party.enter(Operation::draw, 85'000'000'000);
  ASSERT_TRUE(party.settle());
  EXPECT_LT(party.wait_of(large), 1100ms);
}

// Each of its transactions rests on the one before, so the last is sent long after the first.
TEST(Rush, ALongChainIsProvedNoFurtherAheadThanARootLasts) {
  Party party({.cores = 320, .most_requests = 2, .commit = 250ms});
  party.open_room(400, 1);
  for (int note = 0; note < 400; ++note) party.rehearsal.open({{}, {1000}, {1000}});
  party.enter(Operation::draw, 400);
  size_t most_ahead = 0;
  party.rehearsal.on_start = [&](const Job&) {
    const Rehearsal::Counts& counts = party.rehearsal.counts();
    most_ahead = std::max(most_ahead, counts.proofs - counts.transactions);
  };
  for (int count = 0; count < 200; ++count) {
    party.enter(Operation::repay, 1000);
    party.enter(Operation::draw, 1000);
  }
  ASSERT_TRUE(party.settle());
  EXPECT_LT(most_ahead * 250ms, 16s);
}

TEST(Rush, JoinsTheRequestThatBeganItAndCutsANoteForEachCore) {
  Party party({.cores = 32});
  party.open_room(1'000'000'000, 8);
  std::vector<Job> jobs;
  party.rehearsal.on_start = [&](const Job& job) { jobs.push_back(job); };
  for (uint64_t count = 0; count <= kMaxRequestsPerTx; ++count) {
    party.enter(Operation::draw, 100, {.lane = {count}});
    party.loop.run_for(500us);
  }
  ASSERT_EQ(jobs.size(), 2U);
  EXPECT_EQ(jobs[1].replaces, std::vector{jobs[0].id});
  size_t notes = 0;
  for (const Output& output : jobs[1].outputs) notes += output.pieces;
  EXPECT_GE(notes, 32U);
}

TEST(Rush, RequestsThatLackNotesHurryNoThinTransaction) {
  ByHand wallet(4);
  wallet.open({.room = {1000}});
  for (int count = 0; count < 7; ++count) wallet.enter(Operation::draw, 1);
  ASSERT_TRUE(wallet.next());
  ASSERT_FALSE(wallet.next());
  for (int count = 1; count <= 4; ++count) {
    wallet.enter(Operation::repay, 1);
    EXPECT_EQ(wallet.planner.backlog(), count / 4.0);
  }
}

TEST(Rush, ACounterpartyWhoseHintsAreUsedUpWaitsForTheNextAnchorAndHoldsUpNobody) {
  ByHand wallet(1);
  for (int note = 0; note < 60; ++note) wallet.open({.room = {1000}});
  for (uint32_t count = 0; count <= notes::kPeerCounters; ++count) {
    wallet.enter(Operation::release, 1);
    EXPECT_EQ(wallet.next().has_value(), count < notes::kPeerCounters);
  }
  const Rank draw = wallet.enter(Operation::draw, 1);
  EXPECT_EQ(wallet.next().value().items, Items{{draw}});
  wallet.planner.set_anchor({{.seal = 1}});
  EXPECT_TRUE(wallet.next());
}

}  // namespace
}  // namespace pledger::pool::plan
