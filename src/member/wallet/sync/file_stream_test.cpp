// One wallet's stream of scan files, on a ledger that seals every 250 ms. All times are virtual.
#include "wallet/sync/file_stream.h"

#include <gtest/gtest.h>

#include "testing/seeded_random.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// The parameter is the number of relays.
class BusyFeed : public ::testing::TestWithParam<uint32_t> {
 protected:
  BusyFeed() {
    stream.seek(1);
    follow(8);
  }

  // Returns the longest time from a seal's closing until the wallet had it.
  Duration follow(size_t seals, const std::function<void()>& before_each = [] {}) {
    longest_lag = {};
    for (size_t count = 0; count < seals; ++count) {
      before_each();
      ledger.seal(true);
      closed_at[ledger.seals().size()] = loop.now();
      loop.run_for(250ms);
    }
    const auto missing = closed_at.find(stream.next());
    return std::max(longest_lag, missing == closed_at.end() ? 0s : loop.now() - missing->second);
  }

  void take() {
    while (const auto file = stream.take()) {
      if (closed_at.contains(file->seal))
        longest_lag = std::max(longest_lag, loop.now() - closed_at[file->seal]);
      if (std::exchange(last_reply, file->reply) != file->reply) bytes_taken += file->reply->size();
    }
  }

  testing::SeededRandom random{GetParam()};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger, 5, GetParam()};
  FeedSources sources{loop, network};
  SealCheck check{loop, network, *network.directory()};
  FileStream stream{loop,  sources, ledger::Part::scan, FileStream::AtEnd::poll, [this] { take(); },
                    &check};
  std::map<ledger::SealNumber, Instant> closed_at;
  Duration longest_lag{};
  std::shared_ptr<const Bytes> last_reply;
  size_t bytes_taken = 0;
};

TEST_P(BusyFeed, EachSealIsAskedForAndSentOnce) {
  network.fetched.clear();
  network.feed_bytes = bytes_taken = 0;
  EXPECT_LT(follow(100), 15ms);
  EXPECT_EQ(network.fetched.size(), 100);
  EXPECT_EQ(network.feed_bytes, bytes_taken);
}

// With a lag of under one seal, its roots are among those that other wallets name at that moment.
TEST_P(BusyFeed, ARelayThatSlowsAWalletByDegreesCannotHoldItBackByASeal) {
  for (const Duration step : {1ms, 5ms, 40ms}) {
    FakeNetwork::Relay& relay = network.relays[sources.of_lane(0)];
    EXPECT_LT(follow(600, [&] { relay.feed_delay += step; }), 250ms);
    relay.feed_delay = {};
    follow(40);
  }
}

TEST_P(BusyFeed, SlowRelaysGetAtMostTwoRequestsForASeal) {
  for (FakeNetwork::Relay& relay : network.relays) relay.feed_delay = 700ms;
  follow(100);
  EXPECT_EQ(network.most_open_for_a_seal, 2);
}

TEST_P(BusyFeed, ItCatchesUpAtOnceAfterALongOutage) {
  for (const FakeNetwork::Relay& outage :
       {FakeNetwork::Relay{.silent = true}, {.refuses = true}, {.stops_midway = true}}) {
    network.relays.assign(GetParam(), outage);
    follow(400);
    network.relays.back() = {};
    follow(12);
    EXPECT_LT(follow(20), 250ms);
  }
}

TEST_P(BusyFeed, OldSealsArriveThoughRelaysSuddenlyNeedLongForEach) {
  follow(300);
  for (const Duration time : {1s, 10s}) {
    network.relays.assign(GetParam(), {});
    stream.seek(1);
    stream.know(300);
    ASSERT_TRUE(loop.run_until([&] { return stream.next() > 300; }, 1s));  // Its ranges are long.
    network.relays.assign(GetParam(), {.time_for_each_seal = time});
    stream.seek(1);
    EXPECT_TRUE(loop.run_until([&] { return stream.next() > 3; }, 60s));
  }
}

INSTANTIATE_TEST_SUITE_P(Relays, BusyFeed, ::testing::Values(2, 3, 6));

// Two relays are for calls, and the rest for the feed.
class FeedRelays : public BusyFeed {
 protected:
  static constexpr uint32_t kForCalls = 2;

  FeedRelays() {
    network.feed_relays = GetParam() - kForCalls;
    follow(8);
    for (FakeNetwork::Relay& relay : network.relays) relay.feed_requests = 0;
  }

  std::span<FakeNetwork::Relay> for_feed() { return std::span(network.relays).subspan(kForCalls); }
  size_t asked_of_relays_for_calls() const {
    return network.relays[0].feed_requests + network.relays[1].feed_requests;
  }
};

TEST_P(FeedRelays, WhileTheyAreMerelyFullTheRelaysForCallsAreLeftAlone) {
  size_t seal = 0;
  const auto refuse_or_delay_most = [&] {
    const bool is_full = seal++ % 5 < 3;
    for (FakeNetwork::Relay& relay : for_feed()) {
      relay.limits_feed = is_full && seal < 100;
      relay.feed_delay = is_full ? 700ms : 0ms;
    }
  };
  EXPECT_LT(follow(200, refuse_or_delay_most), 2s);
  EXPECT_EQ(asked_of_relays_for_calls(), 0);
}

TEST_P(FeedRelays, IfNoneDeliversTheRelaysForCallsServeUntilTheyAreBack) {
  for (const FakeNetwork::Relay& outage :
       {FakeNetwork::Relay{.silent = true}, {.refuses = true}, {.limits_feed = true}}) {
    std::ranges::fill(for_feed(), outage);
    EXPECT_LT(follow(40), 5s);
    EXPECT_LT(follow(100), 1500ms);
    std::ranges::fill(for_feed(), FakeNetwork::Relay{});
    follow(30);
    const size_t asked = asked_of_relays_for_calls();
    EXPECT_LT(follow(40), 15ms);
    EXPECT_EQ(asked_of_relays_for_calls(), asked);
  }
}

TEST_P(FeedRelays, TheLastThatWorksCannotSlowAWalletByDegrees) {
  std::ranges::fill(for_feed().subspan(1), FakeNetwork::Relay{.refuses = true});
  follow(40);
  EXPECT_LT(follow(600, [&] { for_feed().front().feed_delay += 5ms; }), 500ms);
}

TEST_P(FeedRelays, IfAllDenyASealThatAValidatorNamesARelayForCallsIsAsked) {
  for (Duration phase = 0ms; phase < 1s; phase += 100ms) {
    std::ranges::fill(for_feed(), FakeNetwork::Relay{});
    follow(40);
    std::ranges::fill(for_feed(), FakeNetwork::Relay{.stuck_at = ledger.seals().size()});
    loop.run_for(10s + phase);
    ledger.seal(true);
    stream.know(ledger.seals().size());
    EXPECT_TRUE(loop.run_until([&] { return stream.next() > ledger.seals().size(); }, 6s));
  }
}

TEST_P(FeedRelays, AFalseWordOfASealCostsOneRoundOfTheRelays) {
  loop.run_for(10s);
  stream.know(ledger.seals().size() + 100);
  loop.run_for(10s);
  network.fetched.clear();
  loop.run_for(10s);
  EXPECT_LE(network.fetched.size(), 20);  // Two polls, each held for a second.
}

INSTANTIATE_TEST_SUITE_P(Relays, FeedRelays, ::testing::Values(4, 5, 11));

}  // namespace
}  // namespace pledger::wallet
