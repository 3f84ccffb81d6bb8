// A wallet among five regions, with 14 relays and 60 validators. All times are virtual.
#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/link/client.h"
#include "wallet/testing/view_from_home.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kRegions = ViewFromHome::kRegions;
constexpr uint32_t kHome = ViewFromHome::kHome;
constexpr Duration kProofTime = 1s;

class FarRegions : public ::testing::Test {
 protected:
  FarRegions() {
    network.commit_time = 196ms;
    network.confirm_time = 291ms;
  }

  void start_wallet() {
    view.joined.clear();
    client.emplace(loop, view, network.directory());
  }

  // As a wallet does it. Returns how long the record took.
  Duration enter_request() {
    client->confirm([](const auto&) {});
    loop.run_for(kProofTime);
    const Instant sent = loop.now();
    std::optional<Duration> wait;
    client->submit(draw, [&](const auto&) { wait = loop.now() - sent; });
    origin = network.called.back();
    EXPECT_TRUE(loop.run_until([&] { return wait.has_value(); }, 10s));
    return wait.value_or(10s);
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger, 60, 14};
  ViewFromHome view{loop, network};
  std::optional<Client> client;
  uint32_t origin = 0;
  ledger::Transaction draw =
      ledger
          .prove(consortium::kMill,
                 ledger.plan(consortium::kMill, {{{pool::Operation::draw, "A", {5}}}}))
          .value();
};

TEST_F(FarRegions, AWalletsFirstRecordStaysAtHomeAndFewRelaysAreJoined) {
  for (int wallet = 0; wallet < 100; ++wallet) {
    SCOPED_TRACE(wallet);
    start_wallet();
    EXPECT_LE(enter_request(), 210ms);
    EXPECT_EQ(view.region_of_relay(view.last_route), kHome);
    ASSERT_EQ(view.region_of_validator[origin], kHome);
    EXPECT_LE(view.joined.size(), 5);
  }
}

TEST_F(FarRegions, AQuietWalletSendsEachCallOnceAndSpreadsThemOverItsRegion) {
  start_wallet();
  enter_request();
  network.called.clear();
  for (int request = 0; request < 60; ++request, loop.run_for(30s)) enter_request();
  EXPECT_EQ(network.called.size(), 120);
  EXPECT_GE(client->usual_verdict_time(), 196ms);
  EXPECT_LE(client->usual_verdict_time(), 305ms);
  const std::set<uint32_t> called(network.called.begin(), network.called.end());
  EXPECT_EQ(called.size(), 10);
  for (const uint32_t id : called) EXPECT_EQ(view.region_of_validator[id], kHome);
}

TEST_F(FarRegions, TheFeedComesFromHomeWithinSeconds) {
  for (const uint32_t feed_relays : {0, 10}) {
    network.relays.resize(14 + feed_relays);
    network.feed_relays = feed_relays;
    for (int wallet = 0; wallet < 30; ++wallet) {
      start_wallet();
      client->confirm([](const auto&) {});
      FeedSources& sources = client->feed_sources();
      for (size_t seal = 0; seal < 16; ++seal, loop.run_for(250ms)) {
        const uint32_t source = sources.of_lane(seal % FeedSources::kLanes);
        sources.on_asked(source);
        sources.on_delivered(source);
      }
      for (size_t lane = 0; lane < FeedSources::kLanes; ++lane) {
        ASSERT_EQ(view.region_of_relay(sources.of_lane(lane)), kHome);
        ASSERT_EQ(sources.of_lane(lane) >= 14, feed_relays > 0);
      }
    }
  }
}

TEST_F(FarRegions, RelaysThatWereDownAtTheStartAreFoundOnceTheyAreBack) {
  for (uint32_t relay = kHome; relay < 14; relay += kRegions) network.relays[relay].silent = true;
  start_wallet();
  for (int request = 0; request < 5; ++request) enter_request();
  EXPECT_EQ(view.region_of_relay(view.last_route), 1);  // The next nearest.
  for (FakeNetwork::Relay& relay : network.relays) relay.silent = false;
  for (int request = 0; request < 20; ++request) enter_request();
  EXPECT_EQ(view.region_of_relay(view.last_route), kHome);
}

TEST_F(FarRegions, WhenTheValidatorsAtHomeRefuseARecordGoesToTheNextRegion) {
  start_wallet();
  enter_request();
  for (uint32_t id = 0; id < 60; ++id) {
    if (view.region_of_validator[id] == kHome)
      network.validators[id].health = FakeNetwork::Health::unavailable;
  }
  for (int request = 0; request < 20; ++request) {
    EXPECT_LE(enter_request(), 500ms);
    // A call that fails three times also changes its relay.
    const uint32_t by = view.region_of_relay(view.last_route);
    EXPECT_EQ(view.region_of_validator[network.called.back()], by == kHome ? 1 : by);
  }
}

class FullLinksAbroad : public FarRegions {
 protected:
  void fill_links() {
    for (FakeNetwork::Validator& validator : network.validators) validator.are_links_full = true;
    for (int request = 0; request < 8; ++request) enter_request();
    network.called.clear();
  }

  void set_health_at_home(FakeNetwork::Health health) {
    for (uint32_t id = 0; id < 60; ++id) {
      if (view.region_of_validator[id] == kHome) network.validators[id].health = health;
    }
  }

  bool has_called_abroad() const {
    return std::ranges::any_of(network.called,
                               [&](uint32_t id) { return view.region_of_validator[id] != kHome; });
  }
};

TEST_F(FullLinksAbroad, ARecordWaitsItsTurnAtHomeButNotForEver) {
  start_wallet();
  fill_links();
  set_health_at_home(FakeNetwork::Health::busy);
  bool is_answered = false;
  client->submit(draw, [&](const auto&) { is_answered = true; });
  loop.run_for(9s);
  EXPECT_FALSE(has_called_abroad());
  EXPECT_LT(network.called.size(), 20);
  EXPECT_TRUE(loop.run_until([&] { return is_answered; }, 2min));
}

TEST_F(FullLinksAbroad, ASlowRecordIsNotHedged) {
  start_wallet();
  fill_links();
  network.commit_time = 900ms;
  client->submit(draw, [](const auto&) {});
  loop.run_for(2s);
  EXPECT_EQ(network.called.size(), 1);
}

TEST_F(FullLinksAbroad, OneValidatorsWordIsNotEnough) {
  start_wallet();
  enter_request();
  network.validators[origin].are_links_full = true;
  for (int request = 0; request < 30; ++request) {
    enter_request();
    EXPECT_FALSE(client->routes().are_links_full());
  }
}

TEST_F(FullLinksAbroad, TheFeedIsReadAbroadOnlyOnceItIsFarBehindAtHome) {
  start_wallet();
  fill_links();
  FeedSources& sources = client->feed_sources();
  const std::vector<uint32_t> at_home{kHome, kHome + kRegions, kHome + 2 * kRegions};
  sources.on_delivered(kHome);
  sources.on_reached(client->newest_seal());
  EXPECT_FALSE(sources.best_besides(at_home));
  loop.run_for(3s);
  EXPECT_FALSE(sources.best_besides(at_home));
  loop.run_for(3s);
  EXPECT_TRUE(sources.best_besides(at_home));
}

// Only the relay at home can tell validators abroad that the call comes from afar.
TEST_F(FarRegions, ARecordThatMeetsBusyValidatorsKeepsToItsRelay) {
  start_wallet();
  enter_request();
  for (uint32_t id = 0; id < 60; ++id) {
    if (view.region_of_validator[id] != 0)
      network.validators[id].health = FakeNetwork::Health::busy;
  }
  for (int request = 0; request < 5; ++request) {
    client->submit(draw, [](const auto&) {});
    for (const Instant end = loop.now() + 3s; loop.now() < end; loop.run_for(1ms))
      ASSERT_EQ(view.region_of_relay(view.last_route), kHome);
  }
  EXPECT_GT(client->counts().busy, 15);
}

// The commit is everybody's, so an origin abroad would have been just as slow.
TEST_F(FarRegions, AShortStallOfTheWholeLedgerSendsNoLaterRecordAbroad) {
  view.place_validators({30, 12, 2, 4, 12});
  for (int wallet = 0; wallet < 20; ++wallet) {
    SCOPED_TRACE(wallet);
    start_wallet();
    for (int request = 0; request < 5; ++request) enter_request();
    network.commit_time = 380ms;
    for (int record = 0; record < 8; ++record) client->submit(draw, [](const auto&) {});
    loop.run_for(400ms);
    network.commit_time = 196ms;
    for (int request = 0; request < 5; ++request) {
      enter_request();
      ASSERT_EQ(view.region_of_validator[origin], kHome);
    }
  }
}

TEST_F(FarRegions, AMomentInWhichHomeIsBusySendsNoLaterRecordAbroad) {
  view.place_validators({30, 12, 2, 4, 12});
  start_wallet();
  enter_request();
  for (const auto health : {FakeNetwork::Health::busy, FakeNetwork::Health::up}) {
    for (const uint32_t id : {42, 43}) network.validators[id].health = health;
    enter_request();
  }
  EXPECT_EQ(view.region_of_validator[origin], kHome);
}

TEST_F(FarRegions, AQuietWalletsBurstStaysAtHome) {
  view.place_validators({30, 12, 2, 4, 12});
  start_wallet();
  enter_request();
  loop.run_for(30s);
  network.called.clear();
  for (int record = 0; record < 6; ++record, loop.run_for(10ms))
    client->submit(draw, [](const auto&) {});
  ASSERT_EQ(network.called.size(), 6);
  for (const uint32_t id : network.called) EXPECT_EQ(view.region_of_validator[id], kHome);
}

// It could otherwise answer all of that region's Confirms, and hold up all its records.
TEST_F(FarRegions, ARegionsOnlyValidatorGivesWayWhenItIsSlowAndGetsFewConfirms) {
  view.place_validators({29, 12, 1, 6, 12});
  const uint32_t only = 41;
  start_wallet();
  enter_request();
  enter_request();
  EXPECT_EQ(origin, only);

  network.validators[only].extra_hold = 300ms;
  network.called.clear();
  for (int request = 0; request < 60; ++request) enter_request();
  EXPECT_LE(std::ranges::count(network.called, only), 20);
}

TEST(Detours, SayNothingInOneSiteAndBearAnyText) {
  using protocol::Detours;
  const auto word = [](std::vector<std::optional<Duration>> all) {
    return protocol::write_detours(all);
  };
  EXPECT_EQ(word({30ms, 54ms, std::nullopt}), "");
  EXPECT_EQ(word({30ms, 55ms, std::nullopt, 1h}), "01-z");
  const Detours detours("0077-7\xff");
  EXPECT_EQ(detours.of(2), 175ms);
  EXPECT_EQ(detours.to_majority(), 175ms);
  for (const uint32_t unknown : {4, 6, 7}) EXPECT_GT(detours.of(unknown), Detours("z").of(0));
}

}  // namespace
}  // namespace pledger::wallet
