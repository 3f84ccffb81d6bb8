// What becomes of a clerk's open draws if the pool is frozen while the wallet is down.
#include "contracts/pool/wallet/test_party.h"
#include "wallet/requests/book_tables.h"

namespace pledger::pool::bindings_test {
namespace {

class OpenAtARestart : public ::testing::Test {
 protected:
  // Each gets a transaction of its own, which no validator hears of.
  void leave_open(std::initializer_list<const char*> refs) {
    world.set_health(wallet::FakeNetwork::Health::silent);
    for (const char* ref : refs) {
      mill.enter(draw(ref, 100));
      world.loop.run_for(3s);
    }
  }

  void restart_in_a_freeze() {
    world.ledger.enact(consortium::SetFrozen{true});
    mill.cut_power_and_restart();
    world.set_health(wallet::FakeNetwork::Health::up);
    mill.wait_until_ready();
    mill.settle();
  }

  std::string ending_of(const char* ref) {
    const wallet::RequestState state = mill.state_of(Operation::draw, ref);
    return std::string(to_string(outcome_of(state).value())) + state.declined_by;
  }

  static consortium::TestConsortium members_in(ledger::Format format) {
    consortium::TestConsortium members = consortium::sample_consortium(8);
    members.format = format;
    return members;
  }
  explicit OpenAtARestart(ledger::Format format = ledger::Format::v4) : world(members_in(format)) {}

  TestWorld world;
  TestParty mill{world, consortium::kMill};
};

TEST_F(OpenAtARestart, ALoneDrawIsRefused) {
  leave_open({"ALONE"});
  restart_in_a_freeze();
  EXPECT_EQ(ending_of("ALONE"), "frozen");
}

TEST_F(OpenAtARestart, ADrawThatALaterOneMayYetPassIsOvertakenAndCanBeTriedAgain) {
  leave_open({"EARLIER", "LATER"});
  restart_in_a_freeze();
  EXPECT_EQ(ending_of("EARLIER"), "withdrawn(overtaken)");
  EXPECT_EQ(ending_of("LATER"), "frozen");

  const TestParty restored(world, consortium::kMill);
  EXPECT_EQ(restored.state_of(Operation::draw, "EARLIER").declined_by, wallet::kOvertaken);

  world.ledger.enact(consortium::SetFrozen{false});
  world.loop.run_for(2s);
  wallet::Order again = draw("EARLIER", 100);
  again.try_again = true;
  EXPECT_TRUE(mill.ask(again).final->is_committed());
}

struct OpenAtARestartInFormat3 : OpenAtARestart {
  OpenAtARestartInFormat3() : OpenAtARestart(ledger::Format::v3) {}
};

TEST_F(OpenAtARestartInFormat3, ADrawThatIsOvertakenJustBeforeTheSwitchSaysSoOnTheLedger) {
  leave_open({"EARLIER", "LATER"});
  world.ledger.enact(consortium::SetFrozen{true});
  mill.cut_power_and_restart();
  world.set_health(wallet::FakeNetwork::Health::up);
  mill.wait_until_ready();
  const auto is_ruled = [&] {
    return !mill.state_of(Operation::draw, "EARLIER").declined_by.empty();
  };
  ASSERT_TRUE(world.loop.run_until(is_ruled, 30s));
  world.ledger.switch_format();
  mill.settle();
  const TestParty restored(world, consortium::kMill);
  EXPECT_EQ(restored.state_of(Operation::draw, "EARLIER").declined_by, wallet::kOvertaken);
}

// That release kept no table of bindings, and a later draw may have committed long ago.
TEST_F(OpenAtARestart, ADrawThatRelease06HadTakenUpIsOvertaken) {
  leave_open({"OLD"});
  ASSERT_TRUE(mill->store().clear({wallet::kBoundTable}));
  world.loop.run_for(2s);
  restart_in_a_freeze();
  EXPECT_EQ(ending_of("OLD"), "withdrawn(overtaken)");
}

}  // namespace
}  // namespace pledger::pool::bindings_test
