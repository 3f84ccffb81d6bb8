// A host's wallets share their Confirms. All times are virtual.
#include <gtest/gtest.h>

#include "crypto/random.h"
#include "testing/seeded_random.h"
#include "wallet/link/client.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

class SharedConfirms : public ::testing::Test {
 protected:
  SharedConfirms() {
    network.share_routes();
    network.confirm_time = 10ms;
    for (auto& client : clients) client.emplace(loop, network, network.directory());
    // An answer then says when its call reached the validator.
    for (FakeNetwork::Validator& validator : network.validators) {
      validator.lie = [this](protocol::Reply& reply) { reply.receipt.position = microseconds(); };
    }
  }

  uint64_t microseconds() const { return (loop.now() - began).count(); }

  Client::CallId confirm(size_t wallet) {
    return clients.at(wallet)->confirm(
        [this, asked = microseconds()](const protocol::Reply& reply) {
          EXPECT_GT(reply.receipt.position, asked + network.one_way.count() - 1);
          waits.emplace_back(microseconds() - asked);
        });
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  Instant began = loop.now();
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger, 5, 2};
  std::array<std::optional<Client>, 100> clients;
  std::vector<Duration> waits;
};

TEST_F(SharedConfirms, ABusyHostSendsTwentyASecondAndNoAnswerIsOlderThanItsQuestion) {
  for (int count = 0; count < 1000; ++count) {
    confirm(crypto::random_below(clients.size()));
    loop.run_for(Duration(crypto::random_below(4000)));
  }
  loop.run_for(1s);
  ASSERT_EQ(waits.size(), 1000);
  EXPECT_LE(std::ranges::max(waits), 70ms);
  EXPECT_LE(network.called.size(), 45);
}

TEST_F(SharedConfirms, AQuietHostWaitsForNobody) {
  for (size_t wallet = 0; wallet < 10; ++wallet, loop.run_for(100ms)) confirm(wallet);
  ASSERT_EQ(waits.size(), 10);
  EXPECT_LE(std::ranges::max(waits), 20ms);
}

TEST_F(SharedConfirms, TheOthersAreAnsweredWhateverBecomesOfTheCarrier) {
  size_t carrier = 10;
  for (const Duration after : {0ms, 51ms}) {
    for (const bool is_closed : {false, true}) {
      waits.clear();
      confirm(0);
      const Client::CallId call = confirm(++carrier);
      confirm(1);
      confirm(2);
      loop.run_for(after);
      is_closed ? clients.at(carrier).reset() : clients.at(carrier)->cancel(call);
      loop.run_for(300ms);
      EXPECT_EQ(waits.size(), 3);
    }
  }
}

TEST_F(SharedConfirms, AWalletThatOnlyJoinsStillHearsThePace) {
  for (FakeNetwork::Validator& validator : network.validators) validator.false_pace = 2s;
  for (int round = 0; round < 10; ++round, loop.run_for(200ms)) {
    for (const size_t wallet : {0, 1, 2}) confirm(wallet);
  }
  EXPECT_EQ(clients[2]->counts().envelopes, 0);
  EXPECT_EQ(clients[2]->pace_of_validators(), 2s);
}

}  // namespace
}  // namespace pledger::wallet
