#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "contracts/pool/wallet/plan/testing/party.h"

namespace pledger::wallet::plan {
namespace {

std::vector<std::vector<int64_t>> fifty_amounts() {
  std::vector<std::vector<int64_t>> all{std::vector<int64_t>(50, 100'000), {}};
  for (int64_t clerk = 0; clerk < 50; ++clerk) all.back().push_back(50'000 + 1'999 * clerk);
  for (uint32_t seed = 1; seed <= 10; ++seed) all.push_back(uneven_amounts(50, seed));
  return all;
}

void draw_all(Party& party, const std::vector<int64_t>& amounts, Duration gap) {
  for (const int64_t cents : amounts) {
    party.draw(cents);
    if (gap > Duration{}) party.loop.run_for(gap);
  }
}

TEST(ExactFit, ClerksFillTheLimitToTheCentInTwoRounds) {
  for (const auto& amounts : fifty_amounts()) {
    for (const Duration gap : {0ms, 2ms}) {
      Party party;
      party.open_room(sum(amounts));
      draw_all(party, amounts, gap);
      party.draw(1);
      ASSERT_TRUE(party.settle());
      EXPECT_EQ(party.refused, 1U);
      EXPECT_EQ(party.rehearsal.balances().room, Amount{});
      EXPECT_LE(party.slowest_single, rounds(2) + 50 * gap) << amounts.front();
      EXPECT_LE(party.slowest_refusal, party.slowest_single + kSealWait) << amounts.front();
    }
  }
}

TEST(ExactFit, ThoseWhoLoseARaceAreToldOneSealAfterTwoRounds) {
  for (const auto& amounts : fifty_amounts()) {
    for (const Duration gap : {0ms, 2ms}) {
      Party party;
      party.open_room(sum(amounts) / 2);
      draw_all(party, amounts, gap);
      ASSERT_TRUE(party.settle());
      EXPECT_GT(party.refused, 0U);
      EXPECT_LE(party.slowest_refusal, rounds(2) + 50 * gap + kSealWait) << amounts.front();
    }
  }
}

TEST(ExactFit, AFewOrHundredsOfRequestsFillTheLimitInThreeRounds) {
  for (const auto& amounts : {uneven_amounts(8), uneven_amounts(120), uneven_amounts(500),
                              std::vector<int64_t>(100, 100'000)}) {
    Party party;
    party.open_room(sum(amounts));
    draw_all(party, amounts, {});
    party.draw(1);
    ASSERT_TRUE(party.settle());
    EXPECT_EQ(party.refused, 1U);
    EXPECT_EQ(party.rehearsal.balances().room, Amount{});
    EXPECT_LE(party.slowest_single, rounds(3)) << amounts.size();
    EXPECT_LE(party.slowest_refusal, party.slowest_single + kSealWait) << amounts.size();
  }
}

TEST(ExactFit, OneRequestForMostOfTheLimitGetsTheLargePiecesWhole) {
  for (uint32_t seed = 1; seed <= 5; ++seed) {
    Party party;
    auto amounts = uneven_amounts(200, seed);
    amounts.push_back(9 * sum(amounts));
    party.open_room(sum(amounts));
    draw_all(party, amounts, {});
    ASSERT_TRUE(party.settle());
    EXPECT_EQ(party.refused, 0U);
    EXPECT_LE(party.slowest_single, rounds(3)) << seed;
  }
}

TEST(ExactFit, ARushThatTheLimitEasilyCoversIsNotHeldBack) {
  Party party;
  party.open_room(1'000'000'000);
  draw_all(party, std::vector<int64_t>(50, 10'000), 10ms);
  ASSERT_TRUE(party.settle());
  EXPECT_EQ(party.late, 0U);
}

TEST(ExactFit, ARequestForOneCentDoesNotShatterTheChange) {
  for (const auto& [requests, shares] : {std::pair{3U, false}, {8U, false}, {50U, true}}) {
    for (uint32_t seed = 1; seed <= 100; ++seed) {
      Party party({.slots = kManySlots, .share_transactions = shares});
      size_t most_pieces = 0;
      party.rehearsal.on_start = [&](const Job& job) {
        for (const auto& note : job.outputs)
          most_pieces = std::max<size_t>(most_pieces, note.count);
      };
      auto amounts = uneven_amounts(requests, seed);
      amounts.push_back(1);
      party.open_room(sum(amounts) + seed % 2 * sum(amounts) / 20, 1 + seed / 2 % 5);
      draw_all(party, amounts, {});
      ASSERT_TRUE(party.settle());
      ASSERT_LE(most_pieces, kMaxInputs * amounts.size()) << requests << " requests, seed " << seed;
    }
  }
}

RC_GTEST_PROP(ExactFit, ALimitThatIsFilledBitByBitIsFilledInTheEnd, (uint32_t seed)) {
  std::mt19937 random(seed);
  auto amounts = uneven_amounts(1 + random() % 600, seed);
  if (seed % 2 == 0) std::ranges::generate(amounts, [&] { return 50'000 + random() % 100'000; });
  const uint64_t mean_gap_us = random() % 5'000'000 / amounts.size();
  Party party;
  party.open_room(sum(amounts));
  for (const int64_t cents : amounts) {
    party.draw(cents);
    party.loop.run_for(Duration(random() % (1 + 2 * mean_gap_us)));
  }
  RC_ASSERT(party.settle());
  RC_ASSERT(party.refused == 0U && party.slowest_single <= rounds(10));
}

}  // namespace
}  // namespace pledger::wallet::plan
