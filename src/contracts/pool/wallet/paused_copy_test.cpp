// One copy of a bank's wallet switches a line while the machine of another is paused. That one
// wakes without its feed, and cannot tell the pause from a calendar that was set ahead.
#include "contracts/pool/wallet/test_lines.h"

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
  void switch_at_the_other_copy(Operation operation, uint64_t entry = kMaxKeyValue) {
    LedgerRequest request{operation, "OTHER", {}, kMill, uint16_t(stamps)};
    if (operation == terms) request.details = pack({.terms = LineTerms{}});
    Plan plan = world.ledger.plan(kAlder, {{request, Outcome::committed}});
    plan.keys = {pool::key_of(Stamp{kMill, stamps++, entry})};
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

  uint64_t stamps = 0;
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

TEST_F(PausedCopy, KeepsAnEarlierStop) {
  pause();
  enter(stop);
  switch_at_the_other_copy(resume);
  EXPECT_EQ(ending_of(stop), Outcome::committed);
}

// The other copy's stamp has the earliest time there is, as a slow clock of release 0.6 would give.
TEST_F(PausedCopy, WithdrawsAnEarlierResumptionWhateverTheStopsStampSays) {
  Order held = send(resume, "OWN", 0, kMill);
  held.needs_approval = true;
  alder.enter(held);
  pause();
  switch_at_the_other_copy(stop, /*entry=*/1);
  cut_off_feed(false);
  world.loop.run_for(60s);
  EXPECT_EQ(ending_of(resume), Outcome::withdrawn);
}

TEST_F(PausedCopy, KeepsOnlyTermsThatWereEnteredBeyondTheOthersPosition) {
  world.ledger.commit(consortium::kPress, {draw, "MOVES THE LEDGER ON", {1}});
  world.loop.run_for(5s);
  const ledger::Position at_entry = alder->follower().head()->header.end;
  Order held = send(terms, "OWN", 0, kMill);
  held.details = pack({.terms = LineTerms{}});
  held.needs_approval = true;
  alder.enter(held);
  world.loop.run_for(2s);
  alder.cut_power_and_restart();
  switch_at_the_other_copy(terms, at_entry - 1);
  EXPECT_TRUE(alder.state_of(terms, "OWN").is_held);
  switch_at_the_other_copy(terms, at_entry);
  EXPECT_EQ(ending_of(terms), Outcome::withdrawn);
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

// The service takes a resumption only once the wallet has caught up.
TEST_F(PausedCopy, KeepsALaterResumption) {
  pause();
  switch_at_the_other_copy(stop);
  cut_off_feed(false);
  ASSERT_TRUE(world.loop.run_until(
      [&] { return alder->find(to_wallet(stop), "OTHER").value().has_value(); }, 60s));
  enter(resume);
  EXPECT_EQ(ending_of(resume), Outcome::committed);
}

}  // namespace
}  // namespace pledger::pool::paused_copy_test
