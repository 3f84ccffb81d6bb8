#include "wallet/sync/fresh_seal.h"

#include "contracts/pool/wallet/test_viewer.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

class FreshSealTest : public ::testing::Test, protected FollowedWorld {
 protected:
  Result<uint64_t> await() {
    std::optional<Result<uint64_t>> result;
    fresh.await(2s, [&](Result<uint64_t> given) { result = std::move(given); });
    loop.run_for(3s);
    return result.value();
  }

  std::unique_ptr<Viewer> viewer = open(consortium::kMill);
  Client client{loop, network, network.directory()};
  FreshSeal fresh{loop, client, *viewer->follower};
};

TEST_F(FreshSealTest, AnIdleLedgerIsReadUpToThePresent) {
  loop.run_for(60s);
  const uint64_t asked_ms = loop.unix_time_ms();
  const size_t seals = ledger.seals().size();
  EXPECT_GT(await().value(), asked_ms);
  EXPECT_EQ(ledger.seals().size(), seals + 1);
  EXPECT_EQ(viewer->follower->head()->header.number, seals + 1);
}

TEST_F(FreshSealTest, AWalletThatIsCutOffClosesNoPeriod) {
  loop.run_for(1s);
  for (auto& relay : network.relays) relay.silent = true;
  EXPECT_EQ(await().error().code, "catching_up");
}

}  // namespace
}  // namespace pledger::wallet
