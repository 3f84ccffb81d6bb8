// A wallet among five regions, with 14 relays and 60 validators. All times are virtual.
#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/link/client.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kRegions = 5;
constexpr uint32_t kHome = 2;
constexpr std::array<std::array<int, kRegions>, kRegions> kRoundTripMs{{{2, 168, 196, 120, 95},
                                                                        {168, 2, 37, 80, 236},
                                                                        {196, 37, 2, 108, 212},
                                                                        {120, 80, 108, 2, 184},
                                                                        {95, 236, 212, 184, 2}}};
constexpr Duration kProofTime = 1s;

Duration round_trip(uint32_t from, uint32_t to) { return 1ms * kRoundTripMs.at(from).at(to); }

// The network as a wallet at home meets it. The first ping to a relay pays for a handshake.
class ViewFromHome final : public Transport {
 public:
  ViewFromHome(Loop& loop, FakeNetwork& network) : loop_(loop), network_(network) {}

  uint32_t routes() const override { return network_.routes(); }
  uint32_t sources() const override { return network_.sources(); }
  bool has_feed_relays() const override { return network_.has_feed_relays(); }

  void post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
            Callback<Response> done) override {
    join(route);
    last_route = route;
    network_.validators[validator].extra_delay =
        round_trip(region_of_relay(route), region_of_validator[validator]);
    network_.post(route, validator, std::move(envelope), timeout, told(route, std::move(done)));
  }
  void ping(uint32_t route, Duration timeout, Callback<Response> done) override {
    join(route);
    network_.ping(route, timeout, told(route, std::move(done)));
  }
  void measure(uint32_t source, Duration, Callback<Duration> done) override {
    const Duration way = round_trip(kHome, region_of_relay(source));
    if (!network_.relays[source].silent) loop_.after(way, std::bind_front(std::move(done), way));
  }
  void get(uint32_t, const protocol::FeedRange&, Duration, const net::SharedControl&,
           Callback<Response>) override {}
  void get_updates(uint32_t, uint64_t, Duration, Callback<Response>) override {}

  static uint32_t region_of_relay(uint32_t source) { return source % kRegions; }

  std::vector<uint32_t> region_of_validator;
  std::set<uint32_t> joined;
  uint32_t last_route = 0;

 private:
  void join(uint32_t route) {
    const Duration way = round_trip(kHome, region_of_relay(route));
    network_.relays[route].extra_delay = way;
    if (joined.insert(route).second) network_.relays[route].connected_at = loop_.now() + 2 * way;
  }

  Callback<Response> told(uint32_t route, Callback<Response> done) const {
    std::vector<std::optional<Duration>> round_trips;
    round_trips.reserve(region_of_validator.size());
    for (const uint32_t region : region_of_validator)
      round_trips.emplace_back(round_trip(region_of_relay(route), region));
    return [word = protocol::write_detours(round_trips),
            done = std::move(done)](Response response) mutable {
      response.detours = word;
      done(std::move(response));
    };
  }

  Loop& loop_;
  FakeNetwork& network_;
};

class FarRegions : public ::testing::Test {
 protected:
  FarRegions() {
    network.commit_time = 196ms;
    network.confirm_time = 291ms;
    place_validators({20, 12, 10, 6, 12});
  }

  void place_validators(const std::array<size_t, kRegions>& counts) {
    view.region_of_validator.clear();
    for (uint32_t region = 0; region < kRegions; ++region)
      view.region_of_validator.resize(view.region_of_validator.size() + counts[region], region);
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

// It could otherwise answer all of that region's Confirms, and hold up all its records.
TEST_F(FarRegions, ARegionsOnlyValidatorGivesWayWhenItIsSlowAndGetsFewConfirms) {
  place_validators({29, 12, 1, 6, 12});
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
