// Two copies of an exporter's wallet want the same notes, and no numbered key.
#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool::giving_way_test {
namespace {

using consortium::kMill;

// NET-8. A transaction that needs many notes loses one of them to nearly each of the other copy's.
TEST(TwoCopies, AStreamOfSmallDrawsLetsTheOtherCopysLargeOnesHaveTheirTurn) {
  TestWorld world(consortium::sample_consortium(), /*slots=*/8);
  TestParty busy(world, kMill);
  TestParty other(world, kMill);
  const int64_t room = busy.balances().room.cents;
  std::vector<SharedTold> large;
  for (int tick = 0; tick < 200; ++tick) {
    const std::string ref = std::to_string(tick);
    busy.enter(draw("SMALL " + ref, 1));
    if (tick == 20) {
      large = {other.enter(draw("LARGE", room * 9 / 10)),
               other.enter(repay("BACK", room * 9 / 10))};
    }
    world.loop.run_for(200ms);
  }
  busy.settle();
  other.settle();
  for (const SharedTold& told : large) {
    EXPECT_EQ(told->outcome(), Outcome::committed);
    EXPECT_LT(told->wait / 1.0s, 15);
  }
}

}  // namespace
}  // namespace pledger::pool::giving_way_test
