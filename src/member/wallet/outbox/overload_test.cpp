// Wallets with the real pacer and client, in front of a ledger that is too slow for them.
#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/testing/paced_party.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

class Overload : public ::testing::TestWithParam<int> {
 protected:
  testing::SeededRandom random{static_cast<uint64_t>(GetParam())};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger, 60};
  ledger::Transaction draw =
      ledger
          .prove(consortium::kMill,
                 ledger.plan(consortium::kMill, {{{pool::Operation::draw, "A", {5}}}}))
          .value();
};

// Each request needs a transaction of its own, so no wallet can give way by filling them.
TEST_P(Overload, TwiceWhatTheClusterCanTakeDoesNotLowerWhatItTakes) {
  network.verifying_time = 10ms;
  PacedParty::Waits waits;
  const std::vector<Duration>& answers = waits.of_requests;
  std::deque<PacedParty> parties;
  while (parties.size() < 10) parties.emplace_back(loop, network, draw, waits, PacedParty::Shape{});
  for (int call = 0; call < 4000; ++call) {
    loop.after(call * 5ms, [&, call] { parties[call % 10].enter(); });
  }
  loop.run_for(20s);
  // It can take 1,900, since the first proof takes a second.
  EXPECT_GE(answers.size(), 1700U);
  for (const PacedParty& party : parties) EXPECT_LT(party.in_flight(), 100U);
  EXPECT_TRUE(loop.run_until([&] { return answers.size() == 4000; }, 25s));
  EXPECT_LT(std::ranges::max(waits.of_records), 15s);  // A longer wait would outlast the root.
}

INSTANTIATE_TEST_SUITE_P(Seeds, Overload, ::testing::Range(1, 101));

}  // namespace
}  // namespace pledger::wallet
