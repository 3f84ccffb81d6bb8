#include "wallet/link/routes.h"

#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// Like a real clock, it moves on within a task: by a second, after so many readings.
class JumpingClock final : public Loop {
 public:
  explicit JumpingClock(Loop& loop) : loop_(loop) {}

  Instant now() const override { return loop_.now() + (readings_left-- > 0 ? 0s : 1s); }
  uint64_t unix_time_ms() const override { return loop_.unix_time_ms(); }
  void post(Task task) override { loop_.post(std::move(task)); }
  void after(Duration delay, Task task) override { loop_.after(delay, std::move(task)); }

  mutable int readings_left = INT_MAX;

 private:
  Loop& loop_;
};

TEST(Routes, APingThatBecomesLateWhileTheRelaysAreRankedLeavesThemAllInTheRanking) {
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network(loop, ledger, 5, 2);
  JumpingClock clock(loop);
  Routes routes(clock, network);
  routes.survey_if_due();
  loop.run_for(1s);
  routes.on_answer(1, 0);  // So that the first is the favourite.
  routes.on_sent(0);       // It has been quiet, so it gets a ping.

  for (int readings = 0; readings < 12; ++readings) {
    clock.readings_left = readings;
    EXPECT_LT(routes.best(), 2U);
    clock.readings_left = readings;
    EXPECT_EQ(routes.best_besides(std::array{0U}), 1U);
  }
}

// 21 relays in three sites, of which the first is the wallet's own.
class ManyRelays final : public Transport {
 public:
  explicit ManyRelays(Loop& loop) : loop_(loop) {}

  static bool is_near(uint32_t route) { return route < 7; }
  uint32_t routes() const override { return 21; }
  uint32_t sources() const override { return routes(); }
  void ping(uint32_t route, Duration timeout, Callback<Response> done) override {
    joined.insert(route);
    ++pings;
    if (silent.contains(route))
      return loop_.after(timeout, std::bind_front(std::move(done), Response{}));
    loop_.after(is_near(route) ? 2ms : 80ms,
                std::bind_front(std::move(done), Response{Response::kOk}));
  }
  void post(uint32_t route, uint32_t, Bytes, Duration, Callback<Response>) override {
    joined.insert(last_posted_to = route);
  }
  void get(uint32_t, const protocol::FeedRange&, Duration, const net::SharedControl&,
           Callback<Response>) override {}
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response>) override {}

  std::set<uint32_t> joined;
  std::set<uint32_t> silent;
  size_t pings = 0;
  uint32_t last_posted_to = 0;

 private:
  Loop& loop_;
};

TEST(Routes, AWalletJoinsFewOfManyRelaysYetFindsANearOneAndOutlivesItsSite) {
  constexpr size_t kWallets = 200;
  size_t joins = 0;
  std::map<uint32_t, size_t> wallets_by_relay;
  for (uint32_t trial = 0; trial < kWallets; ++trial) {
    SCOPED_TRACE(trial);
    const testing::SeededRandom random(trial);
    testing::VirtualLoop loop;
    ManyRelays relays(loop);
    Routes routes(loop, relays);
    const auto call_for = [&](Duration span) {
      for (; span > 0s; span -= 100ms) {
        routes.survey_if_due();
        routes.on_sent(routes.best());
        routes.on_returned(routes.best());
        loop.run_for(100ms);
      }
    };
    call_for(5min);
    ASSERT_TRUE(relays.is_near(routes.best()));
    joins += relays.joined.size();
    ++wallets_by_relay[routes.best()];

    relays.silent = {0, 1, 2, 3, 4, 5, 6};
    call_for(1200ms);
    ASSERT_FALSE(relays.is_near(routes.best()));
    relays.silent.clear();
    call_for(20s);
    ASSERT_TRUE(relays.is_near(routes.best()));
  }
  EXPECT_LT(joins, 7 * kWallets);
  for (const auto& [relay, wallets] : wallets_by_relay) EXPECT_LT(wallets, kWallets / 4);
}

struct RoutesOfClients : ::testing::Test {
  // It has called for long enough to know the relays.
  std::unique_ptr<Client> settled_client() {
    auto client = new_client();
    for (int count = 0; count < 300; ++count, loop.run_for(1s)) client->cancel(call(*client));
    return client;
  }
  std::unique_ptr<Client> new_client() {
    return std::make_unique<Client>(loop, relays, network.directory());
  }
  static Client::CallId call(Client& client) {
    return client.confirm([](const protocol::Reply&) {});
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger, 20, 1};
  ManyRelays relays{loop};
};

TEST_F(RoutesOfClients, AnElectionMakesAWalletJoinNoMoreRelays) {
  const auto client = settled_client();
  relays.joined.clear();
  call(*client);
  loop.run_for(2s);
  EXPECT_EQ(relays.joined.size(), 3);
}

TEST_F(RoutesOfClients, AHostsWalletsShareTheirPingsAndTheNewsOfALostRelay) {
  relays.share_routes();
  const auto first = settled_client();
  call(*first);
  const uint32_t lost = relays.last_posted_to;
  relays.silent = {lost};
  loop.run_for(500ms);

  relays.pings = 0;
  for (int wallet = 0; wallet < 100; ++wallet) {
    call(*new_client());
    ASSERT_NE(relays.last_posted_to, lost);
  }
  EXPECT_LE(relays.pings, 3);
}

TEST(Routes, RelaysThatAreAllSlowGetFewSecondCopies) {
  const testing::SeededRandom random(1);
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network(loop, ledger, 20, 3);
  Client client(loop, network, network.directory());
  const auto confirm_often = [&](int count) {
    for (; count > 0; --count) {
      client.confirm([](const protocol::Reply&) {});
      loop.run_for(1s);
    }
  };
  confirm_often(20);
  network.relays = {{.silent = true}, {.extra_delay = 400ms}, {.extra_delay = 400ms}};
  network.called.clear();
  confirm_often(8);
  EXPECT_LE(network.called.size(), 12);
}

// Whichever are dead, and although the last has just failed its pings too.
TEST(Routes, AWalletFindsTheOneRelayThatWorks) {
  for (uint32_t trial = 0; trial < 48; ++trial) {
    const testing::SeededRandom random(trial);
    testing::VirtualLoop loop;
    consortium::TestLedger ledger;
    FakeNetwork network(loop, ledger, 5, 3 + trial % 3);
    Client client(loop, network, network.directory());
    bool is_answered = false;
    const auto confirm = [&] {
      is_answered = false;
      client.confirm([&](const protocol::Reply&) { is_answered = true; });
    };
    confirm();
    loop.run_for(1s);
    const size_t survivor = trial / 3 % network.relays.size();
    for (FakeNetwork::Relay& relay : network.relays) relay.refuses = true;
    network.relays[survivor] = {.silent = true};
    confirm();
    loop.run_for(12s);
    network.relays[survivor] = {};
    EXPECT_TRUE(loop.run_until([&] { return is_answered; }, 8s)) << "trial " << trial;
  }
}

}  // namespace
}  // namespace pledger::wallet
