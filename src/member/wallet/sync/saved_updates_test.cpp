// Founders on disks from before a change refuse only a wallet that tells them of the change.
#include "contracts/pool/wallet/test_viewer.h"
#include "relay/test_validators.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// It answers no call and no read, and notes how many updates each would have named.
struct UpdatesOnly final : Transport {
  uint32_t routes() const override { return 1; }
  uint32_t sources() const override { return 1; }
  void follow(const ledger::SharedSet& set) override { version = set->version(); }
  void ping(uint32_t, Duration, Callback<Response>) override {}
  void post(uint32_t, uint32_t, Bytes, Duration, Callback<Response>) override {
    named_by_calls.insert(version);
  }
  void get(uint32_t, const protocol::FeedRange&, Duration, const net::SharedControl&,
           Callback<Response>) override {
    named_by_reads.insert(version);
  }
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response> done) override {
    done({Response::kOk, ledger::encode_updates(served->updates_from(0))});
  }

  ledger::SharedSet served;
  uint64_t version = 0;
  std::set<uint64_t> named_by_calls;
  std::set<uint64_t> named_by_reads;
};

class SavedUpdates : public ::testing::Test, protected FollowedWorld {
 protected:
  SavedUpdates() {
    for (ledger::ValidatorInfo& founder : founders.charter.validators) {
      founder.envelope = crypto::exchange_key(crypto::random_key());
    }
  }

  // From a start to a power cut.
  UpdatesOnly run_wallet(ledger::SharedSet served) {
    UpdatesOnly transport;
    transport.served = std::move(served);
    Store store(loop, loop, storage);
    Client client(loop, transport, KnownValidators::of(founders.charter));
    const auto follower =
        Follower::open({loop, loop, client, store, consortium::check_acts}, ledger.id(),
                       notes::viewing_key(ledger.key(consortium::kMill)), {})
            .value();
    follower->catch_up([] {});
    loop.run_for(30s);
    storage = storage->after_power_cut();
    return transport;
  }

  relay::TestValidators founders{3};
  std::shared_ptr<MemoryStorage> storage = std::make_shared<MemoryStorage>();
};

TEST_F(SavedUpdates, ARestartedWalletNamesThemFromItsFirstCallAndRead) {
  ASSERT_TRUE(run_wallet(founders.with_the_last_leaving()).named_by_calls.contains(1));

  for (int restart = 0; restart < 2; ++restart) {
    const UpdatesOnly old_disks = run_wallet(ledger::ValidatorSet::of_founders(founders.charter));
    EXPECT_EQ(old_disks.named_by_calls, std::set<uint64_t>{1});
    EXPECT_EQ(old_disks.named_by_reads, std::set<uint64_t>{1});
  }
}

TEST_F(SavedUpdates, ANewWalletTakesARecoveryThoughItSavedALostChangeFirst) {
  const ledger::SealNumber kept = founders.close_seal();
  ASSERT_TRUE(run_wallet(founders.with_the_last_leaving()).named_by_calls.contains(1));
  EXPECT_EQ(ledger::epoch_of(run_wallet(founders.recovered_at(kept)).version), 1);
}

}  // namespace
}  // namespace pledger::wallet
