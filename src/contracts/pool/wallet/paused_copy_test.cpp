// One copy of a bank's wallet switches a line while the machine of another is paused. That one
// wakes without its feed, and cannot tell the pause from a calendar that was set ahead.
#include "contracts/pool/wallet/test_lines.h"
#include "testing/known_bug.h"

namespace pledger::pool::paused_copy_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using enum Operation;

class PausedCopy : public ::testing::Test {
 protected:
  void cut_off_feed(bool is_cut_off) {
    for (auto& relay : world.network.relays)
      relay.stuck_at = is_cut_off ? std::optional(world.ledger.seals().size() - 1) : std::nullopt;
  }
  // Every calendar moves on, and no steady clock does.
  void pause() {
    world.loop.run_for(5s);
    cut_off_feed(true);
    world.loop.set_clock_error(1h);
  }
  void switch_at_the_other_copy(Operation operation) {
    Plan plan = world.ledger.plan(kAlder, {{{operation, "OTHER", {}, kMill}, Outcome::committed}});
    plan.keys = {pool::key_of(Stamp{kMill, 0, world.loop.unix_time_ms()})};
    ASSERT_TRUE(world.ledger.submit(world.ledger.prove(kAlder, plan).value()));
    world.ledger.set_time(world.loop.unix_time_ms());
    world.ledger.seal();
    world.loop.run_for(5s);
  }
  void enter(Operation operation) {
    alder.enter(send(operation, "OWN", 0, kMill));
    world.loop.run_for(5s);
  }
  std::optional<Outcome> ending_of(Operation operation) {
    cut_off_feed(false);
    alder.settle(120s);
    return outcome_of(alder.state_of(operation, "OWN"));
  }

  TestWorld world;
  TestParty alder{world, kAlder};
};

TEST_F(PausedCopy, KeepsALaterStop) {
  pause();
  switch_at_the_other_copy(resume);
  enter(stop);
  EXPECT_EQ(ending_of(stop), Outcome::committed);
}

TEST_F(PausedCopy, KeepsALaterStopAcrossARestart) {
  pause();
  switch_at_the_other_copy(resume);
  enter(stop);
  alder.cut_power_and_restart();
  EXPECT_EQ(ending_of(stop), Outcome::committed);
}

TEST_F(PausedCopy, WithdrawsAnEarlierStop) {
  pause();
  enter(stop);
  switch_at_the_other_copy(resume);
  EXPECT_EQ(ending_of(stop), Outcome::withdrawn);
}

TEST_F(PausedCopy, KeepsAnEarlierStopThatAwaitsApproval) {
  Order held = send(stop, "OWN", 0, kMill);
  held.needs_approval = true;
  alder.enter(held);
  pause();
  switch_at_the_other_copy(resume);
  cut_off_feed(false);
  world.loop.run_for(60s);
  ASSERT_EQ(outcome_of(alder.state_of(resume, "OTHER")), Outcome::committed);
  const wallet::Request request = held.request();
  ASSERT_TRUE(alder->approve({&request, 1}, "approver"));
  EXPECT_EQ(ending_of(stop), Outcome::committed);
}

TEST_F(PausedCopy, KeepsALaterResumption) {
  pause();
  switch_at_the_other_copy(stop);
  enter(resume);
  const std::optional<Outcome> ending = ending_of(resume);
  const pledger::testing::KnownBug mark("ANSWER-33");
  EXPECT_EQ(ending, Outcome::committed);
}

}  // namespace
}  // namespace pledger::pool::paused_copy_test
