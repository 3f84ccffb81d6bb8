#include "contracts/pool/wallet/clock_error.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::pool {
namespace {

class WrongClock : public ::testing::Test {
 protected:
  // A record is sealed a second after a confirmation, and read that much later.
  void read_a_seal(int64_t error_ms, uint64_t lag_ms) {
    clock.on_confirmed(now_ms + error_ms);
    now_ms += 1000;
    clock.on_seal(now_ms, ++end, now_ms + lag_ms + error_ms);
    now_ms += lag_ms;
  }
  int64_t error_of(const ClockError& any) const {
    return int64_t(any.by_own_clock(now_ms) - now_ms);
  }

  testing::VirtualLoop loop;
  wallet::Store store{loop, loop, std::make_shared<wallet::MemoryStorage>()};
  ClockError clock{store};
  uint64_t now_ms = 1'800'000'000'000;
  ledger::Position end = 0;
};

TEST_F(WrongClock, IsNotSuspectedBecauseTheFeedIsLate) {
  for (int seal = 0; seal < 3; ++seal) read_a_seal(0, 600'000);
  EXPECT_EQ(error_of(clock), 0);
}

TEST_F(WrongClock, IsMeasuredAgainWheneverItIsSet) {
  for (const int64_t error_ms : {60'000, 0, -60'000, 600'000, 5'000, -5'000, 0}) {
    for (const uint64_t lag_ms : {9'000, 9'000, 50, 9'000}) read_a_seal(error_ms, lag_ms);
    EXPECT_NEAR(error_of(clock), error_ms, 50);
    EXPECT_EQ(clock.by_ledger(clock.by_own_clock(now_ms)), now_ms);
  }
}

TEST_F(WrongClock, IsRememberedWhileARestartedWalletReadsOldSeals) {
  for (int seal = 0; seal < 2; ++seal) read_a_seal(60'000, 0);
  ClockError restarted(store);
  ASSERT_TRUE(restarted.load());
  restarted.on_seal(now_ms, ++end, now_ms + 3'600'000);
  EXPECT_EQ(error_of(restarted), 60'000);
}

}  // namespace
}  // namespace pledger::pool
