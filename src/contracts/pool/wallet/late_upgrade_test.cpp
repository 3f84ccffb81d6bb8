// A copy of a bank's wallet that was upgraded after another. Release 0.5 took the other's serials
// and stamps for requests, which this release does too if they are out of their places.
#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/wallet/test_lines.h"

namespace pledger::pool::late_upgrade_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using enum Operation;

class LateUpgrade : public ::testing::Test {
 protected:
  void SetUp() override {
    for (uint64_t number = 0; number < 3; ++number) {
      const Decision last{{grant, "G" + std::to_string(number), {1}, kMill}, Outcome::withdrawn};
      const Plan plan = world.ledger.plan(
          kAlder, {decision_of_stamp({kMill, number}), decision_for({kMill, number}), last});
      ASSERT_TRUE(world.ledger.submit(world.ledger.prove(kAlder, plan).value()));
      world.ledger.seal();
    }
    world.loop.run_for(2s);
    alder.cut_power_and_restart();
    alder.wait_until_ready();
  }

  static consortium::TestConsortium in_format3() {
    consortium::TestConsortium members = consortium::sample_consortium();
    members.format = ledger::Format::v3;
    return members;
  }

  TestWorld world{in_format3()};
  TestParty alder{world, kAlder};
};

TEST_F(LateUpgrade, LeavesTheCopyAbleToSwitchALine) {
  for (const Operation operation : {stop, resume})
    EXPECT_EQ(alder.ask(send(operation, "S", 0, kMill)).outcome(), Outcome::committed);
}

TEST_F(LateUpgrade, LeavesTheCopyAbleToAccept) {
  for (const char* ref : {"A", "B"}) {
    world.ledger.commit(kMill, {pay, ref, {10}, kAlder});
    world.loop.run_for(2s);
    const Payment payment = book_of(alder).payments().open().rbegin()->second;
    EXPECT_EQ(alder.ask(answer(accept, payment)).outcome(), Outcome::committed);
  }
}

}  // namespace
}  // namespace pledger::pool::late_upgrade_test
