// A recovery loses a draw, and all of the history but the one stretch between waypoints before it.
#include "service/testing/story.h"
#include "testing/seeded_random.h"

namespace pledger::service::short_history_test {
namespace {

json status_of_new_draw(TestService& mill, const std::string& ref) {
  json answer = mill.call("enterer", "POST /v1/requests?wait=30", draw(ref, "1")).json();
  mill.loop.run_for(1s);
  return answer["status"];
}

// It may wait for the history, but must lose nothing by that. The seed places its waypoints.
bool goes_on_without_the_history(uint64_t seed) {
  const testing::SeededRandom seeded(seed);
  TestService mill(consortium::kMill);
  EXPECT_EQ(status_of_new_draw(mill, "OLD"), "committed");
  const ledger::SealNumber gone = mill.ledger.anchor().seal;
  constexpr ledger::SealNumber kSealsThatValidatorsKeepWhole = 128;
  for (ledger::SealNumber each = 0; each < kSealsThatValidatorsKeepWhole; ++each)
    mill.ledger.seal(/*even_if_empty=*/true);
  mill.loop.run_for(20s);
  const ledger::SealNumber kept = mill.ledger.anchor().seal;
  EXPECT_EQ(status_of_new_draw(mill, "LOST"), "committed");
  const pool::Balances before = mill.on_ledger();

  for (auto& relay : mill.network.relays) relay = {.refuses = true};
  mill.loop.run_for(5s);
  mill.network.recover(kept);
  for (auto& relay : mill.network.relays) {
    relay = {.tamper = [gone](ledger::SealNumber seal, ledger::Part, Bytes& file) {
      if (seal <= gone) file.clear();
    }};
  }
  mill.loop.run_for(200s);
  const std::string word = mill.call("", "GET /readyz").text;
  if (word != "recovered\n") {
    EXPECT_EQ(word, "catching_up\n");
    for (auto& relay : mill.network.relays) relay = {};
    mill.wait_until_ready();
  }

  json recovery = mill.call("viewer", "GET /v1/recovery").json();
  EXPECT_EQ(recovery["lost"].size(), 1U);
  const json seen{{"last", recovery["last"]}};
  EXPECT_EQ(mill.call("administrator", "POST /v1/recovery/confirm", seen).status, 200);
  mill.loop.run_for(30s);
  EXPECT_EQ(mill.on_ledger(), before);
  return word == "recovered\n";
}

TEST(ShortHistory, AWalletGoesOnWhereverItsWaypointsFall) {
  size_t waiting = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    waiting += goes_on_without_the_history(seed) ? 0 : 1;
  }
  EXPECT_EQ(waiting, 0U);
}

}  // namespace
}  // namespace pledger::service::short_history_test
