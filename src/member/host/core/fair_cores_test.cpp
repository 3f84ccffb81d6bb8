#include "host/core/fair_cores.h"

#include <gtest/gtest.h>

#include "contracts/pool/wallet/test_party.h"

namespace pledger::host {
namespace {

class FairCoresTest : public ::testing::Test, public pool::TestWorld {
 protected:
  FairCores cores{{loop, ledger.prover(), 3, 2, std::chrono::seconds(1)}};
};

TEST_F(FairCoresTest, AFreeCoreGoesToTheMemberWithTheFewestThoughItAskedLast) {
  const auto busy = cores.share_on(loop);
  const auto ending = cores.share_on(loop);
  const auto quiet = cores.share_on(loop);
  std::vector held{ending->take_core([] {}), ending->take_core([] {}), busy->take_core([] {})};
  ASSERT_EQ(cores.load().busy, 3U);
  std::vector<wallet::Proving*> served;
  for (wallet::Proving* member : {busy.get(), quiet.get()}) {
    ASSERT_FALSE(member->take_core([&, member] {
      if (held.emplace_back(member->take_core([] {}))) served.push_back(member);
    }));
  }
  for (int freed = 0; freed < 2; ++freed) {
    held[freed].reset();
    loop.run_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(served, (std::vector{quiet.get(), busy.get()}));
}

TEST_F(FairCoresTest, WorkersCoresCountOnlyWhileTheyAreThere) {
  const auto member = cores.share_on(loop);
  std::vector<wallet::Proving::Core> held;
  std::function<void()> take_all = [&] {
    while (auto core = member->take_core(take_all)) held.push_back(core);
  };
  take_all();
  EXPECT_EQ(held.size(), 3U);
  cores.set_remote_cores(4);
  loop.run_for(std::chrono::milliseconds(1));
  EXPECT_EQ(held.size(), 7U);
  cores.set_remote_cores(0);
  held.clear();
  loop.run_for(std::chrono::milliseconds(1));
  EXPECT_EQ(held.size(), 3U);
}

TEST_F(FairCoresTest, OneMemberMayNotUseThemAll) { EXPECT_EQ(cores.share_on(loop)->slots(), 2U); }

// Wallets that each make one transaction, which needs a second of proving and its turn at the disk.
class OverloadedHost : public FairCoresTest {
 protected:
  void offer(int per_second, Duration span) {
    longest_making = longest_wait = {};
    made = 0;
    for (const Instant end = loop.now() + span; loop.now() < end;) {
      start(*wallets.emplace_back(plenty.share_on(loop)), loop.now());
      loop.run_for(Duration(std::chrono::seconds(1)) / per_second);
    }
  }

  void start(wallet::Proving& wallet, Instant entered) {
    auto core = wallet.take_core([=, this, &wallet] { start(wallet, entered); });
    if (!core) return;
    longest_wait = std::max(longest_wait, loop.now() - entered);
    disk_free_at = std::max(disk_free_at, loop.now()) + time_at_disk;
    const Duration making = disk_free_at - loop.now() + wallet.proof_time();
    loop.after(making, [=, this, &wallet]() mutable {
      wallet.on_made(making);
      core.reset();
      longest_making = std::max(longest_making, making);
      ++made;
    });
  }

  const FairCores plenty{{loop, ledger.prover(), 100'000, 8, std::chrono::seconds(1)}};
  std::vector<std::unique_ptr<wallet::Proving>> wallets;
  Duration time_at_disk = std::chrono::microseconds(100);
  Instant disk_free_at;
  Duration longest_making{};
  Duration longest_wait{};
  size_t made = 0;
};

TEST_F(OverloadedHost, RequestsWaitBeforeTheirProofsWhileTheDiskStaysBusy) {
  using namespace std::chrono_literals;
  time_at_disk = 2ms;
  offer(1000, 10s);
  EXPECT_LT(longest_making, 4s);
  offer(1000, 20s);
  EXPECT_LT(longest_making, 2s);
  EXPECT_GE(made, 9900U);

  time_at_disk = 100us;
  offer(1000, 7s);
  offer(1000, 1s);
  EXPECT_EQ(longest_wait, 0s);
}

TEST_F(OverloadedHost, ASoundHostHoldsNothingBackAtFirstOrAfterAShortStall) {
  using namespace std::chrono_literals;
  offer(2000, 3s);
  EXPECT_EQ(longest_wait, 0s);
  disk_free_at = loop.now() + 550ms;
  offer(2000, 3s);
  EXPECT_EQ(longest_wait, 0s);
}

TEST_F(OverloadedHost, TheBacklogOfATakeoverDoesNotHoldBackThoseThatFollow) {
  using namespace std::chrono_literals;
  time_at_disk = 600us;
  offer(50'000, 100ms);
  offer(1000, 8s);
  EXPECT_LT(longest_wait, 700ms);
}

}  // namespace
}  // namespace pledger::host
