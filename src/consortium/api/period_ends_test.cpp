#include "consortium/api/period_ends.h"

#include "contracts/pool/wallet/test_viewer.h"

namespace pledger::wallet {
namespace {

class PeriodEndsTest : public ::testing::Test, protected FollowedWorld {
 protected:
  SharedSeal head() {
    return resume_view(ledger.id(), ledger.seals().back().header, {}, ledger.fields()).value();
  }
  void end_a_period() {
    const uint64_t time_ms = ledger.seals().back().header.unix_time_ms + 1000;
    ledger.enact(consortium::EndPeriod{time_ms});
    ledger.set_time(time_ms);
    add_strangers(1, 1);
  }
};

TEST_F(PeriodEndsTest, AnEndAmongSkippedSealsIsNotTakenForALaterSeal) {
  Store store(loop, loop, std::make_shared<MemoryStorage>());
  end_a_period();
  PeriodEnds skipping;
  ASSERT_TRUE(skipping.attach(store));
  skipping.on_skipped(*head());

  PeriodEnds restarted;
  ASSERT_TRUE(restarted.attach(store));
  add_strangers(1, 1);
  restarted.on_seal(*head(), {});
  EXPECT_TRUE(restarted.all().empty());
  end_a_period();
  restarted.on_seal(*head(), {});
  EXPECT_TRUE(restarted.find(ledger.anchor().seal));
}

}  // namespace
}  // namespace pledger::wallet
