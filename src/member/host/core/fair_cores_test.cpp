#include "host/core/fair_cores.h"

#include <gtest/gtest.h>

#include "contracts/pool/wallet/test_party.h"

namespace pledger::host {
namespace {

class FairCoresTest : public ::testing::Test, public pool::TestWorld {
 protected:
  const FairCores cores{{loop, ledger.prover(), 3, 2, std::chrono::seconds(1)}};
};

TEST_F(FairCoresTest, AFreeCoreGoesToTheMemberWithTheFewestThoughItAskedLast) {
  const auto busy = cores.share_on(loop);
  const auto ending = cores.share_on(loop);
  const auto quiet = cores.share_on(loop);
  ASSERT_TRUE(busy->take_core([] {}) && ending->take_core([] {}) && ending->take_core([] {}));
  std::vector<wallet::Proving*> served;
  for (wallet::Proving* member : {busy.get(), quiet.get()}) {
    ASSERT_FALSE(member->take_core([&, member] {
      if (member->take_core([] {})) served.push_back(member);
    }));
  }
  for (int freed = 0; freed < 2; ++freed) {
    ending->free_core();
    loop.run_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(served, (std::vector{quiet.get(), busy.get()}));
}

TEST_F(FairCoresTest, OneMemberMayNotUseThemAll) { EXPECT_EQ(cores.share_on(loop)->slots(), 2U); }

}  // namespace
}  // namespace pledger::host
