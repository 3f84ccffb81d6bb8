// A wallet whose machine gives it fewer cores than it was told of, or more than it has notes.
#include <list>

#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool {
namespace {

// Each piece of work needs a second of one core, and all that are running share the cores evenly.
class SharedCores final : public Workers {
 public:
  SharedCores(Loop& loop, size_t cores) : cores(cores), loop_(loop) { tick(); }

  void run(Task work) override { running_.emplace_back(1s, std::move(work)); }

  size_t cores;

 private:
  static constexpr Duration kTick = 10ms;

  void tick() {
    const auto count = static_cast<int64_t>(std::max(running_.size(), cores));
    for (auto& [left, work] : running_) {
      left -= kTick * static_cast<int64_t>(cores) / count;
      if (left <= 0s) work();
    }
    running_.remove_if([](const auto& entry) { return entry.first <= 0s; });
    loop_.after(kTick, [this] { tick(); });
  }

  Loop& loop_;
  std::list<std::pair<Duration, Task>> running_;
};

TEST(FewCores, AWalletWhoseProofsRunLongMakesFewerAtOnceAndRecovers) {
  constexpr size_t kClaimed = 40;
  constexpr int kRequests = 200;
  TestWorld world(consortium::sample_consortium(8));
  SharedCores machine(world.loop, 1);
  world.proving.emplace(world.loop, machine, world.ledger.prover(), kClaimed, 1s);
  // Refusals need no notes, so that nothing but the provers limits how many are proved at once.
  TestParty mill(world, consortium::kMill, {.share_transactions = false});
  for (int request = 0; request < kRequests; ++request) {
    mill.enter(draw(std::to_string(request), 10'000'000));
  }
  for (int seal = 0; seal < 4 * 100; ++seal) {
    add_seals(world, 1);
    world.loop.run_for(250ms);
  }
  EXPECT_LE(world.proving->slots(), 3U);
  EXPECT_LE(mill->counters().proofs_again, kClaimed) << "only the first proofs may go stale";
  EXPECT_GE(mill->counters().refused, 50U);

  machine.cores = kClaimed;
  mill.settle();
  EXPECT_EQ(world.proving->slots(), kClaimed);
}

TEST(ManyCores, AWalletThatHasBeenBusyHasNotesForThemAfterARestartAndARest) {
  TestWorld world(consortium::sample_consortium(), 32);
  TestParty mill(world, consortium::kMill);
  const auto longest_wait_of_a_file = [&](const std::string& name) {
    std::vector<SharedTold> rows;
    while (rows.size() < 20 * kMaxRequestsPerTx) {
      // One clerk's transactions would go in turn, which has nothing to do with notes.
      wallet::Order order = draw(name + std::to_string(rows.size()), 1);
      order.clerk = "clerk " + std::to_string(rows.size() / kMaxRequestsPerTx);
      rows.push_back(mill.enter(order));
    }
    mill.settle();
    return std::ranges::max(rows, {}, &Told::wait)->wait;
  };
  EXPECT_GT(longest_wait_of_a_file("A"), 2s);
  longest_wait_of_a_file("B");
  mill.cut_power_and_restart();
  world.loop.run_for(300s);
  EXPECT_LT(longest_wait_of_a_file("C"), 1500ms);
}

// Its transactions go one for each commit only until it is 4,096 behind.
TEST(ManyCores, OneProgramOnASlowLinkFallsOnlySoFarBehind) {
  TestWorld world(consortium::sample_consortium(), 32);
  for (auto& validator : world.network.validators) validator.extra_delay = 200ms;
  TestParty mill(world, consortium::kMill);
  std::vector<SharedTold> all;
  for (int tenth = 0; tenth < 300; ++tenth) {
    for (int each = 0; each < 60; ++each)
      all.push_back(mill.enter(draw(std::to_string(all.size()), 1)));
    world.loop.run_for(100ms);
  }
  mill.settle();
  EXPECT_EQ(all.back()->outcome(), Outcome::committed);
  EXPECT_LT(std::ranges::max(all, {}, &Told::wait)->wait, 12s);
  EXPECT_LT(all.back()->wait, 3s);
}

}  // namespace
}  // namespace pledger::pool
