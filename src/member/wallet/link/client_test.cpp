#include "wallet/link/client.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/percentile.h"
#include "testing/seeded_random.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;
using enum FakeNetwork::Health;

// All times here are virtual: a commit takes 24 ms from a healthy validator.
class ClientTest : public ::testing::Test {
 protected:
  void set_first(size_t count, FakeNetwork::Validator state) {
    std::fill_n(network.validators.begin(), count, state);
  }

  void submit() {
    reply.reset();
    client.submit(draw, [this](const protocol::Reply& given) { reply = given; });
  }
  bool answered_within(Duration limit) {
    return loop.run_until([&] { return reply.has_value(); }, limit);
  }

  // As a wallet does: a Confirm when the proof starts, and the record a second later.
  Duration attempt() {
    client.confirm([](const protocol::Reply&) {});
    loop.run_for(1s);
    const Instant sent = loop.now();
    submit();
    EXPECT_TRUE(answered_within(10s));
    return loop.now() - sent;
  }

  Duration p99_of_one_a_minute() {
    std::vector<Duration> waits;
    while (waits.size() < 300) {
      waits.push_back(attempt());
      loop.run_for(1min);
    }
    std::ranges::sort(waits);
    return waits[296];
  }

  // The waits of one wallet's records, which start at once, in order of length.
  std::vector<Duration> stream(int per_second, Duration span) {
    const auto count = static_cast<size_t>(per_second * span / 1s);
    std::vector<Duration> waits;
    for (int64_t call = 0; std::cmp_less(call, count); ++call) {
      loop.after(call * Duration(1s) / per_second, [&] {
        client.submit(draw,
                      [&, sent = loop.now()](const auto&) { waits.push_back(loop.now() - sent); });
      });
    }
    EXPECT_TRUE(loop.run_until([&] { return waits.size() == count; }, span + 1min));
    std::ranges::sort(waits);
    return waits;
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger, 60};
  Client client{loop, network, network.directory(), &loop};
  ledger::Transaction draw =
      ledger
          .prove(consortium::kMill,
                 ledger.plan(consortium::kMill, {{{pool::Operation::draw, "A", {5}}}}))
          .value();
  std::optional<protocol::Reply> reply;
};

TEST_F(ClientTest, HealthyCallsAreSentOnceAndSpreadOverValidators) {
  for (int count = 0; count < 200; ++count) attempt();
  EXPECT_EQ(reply->receipt.verdict, ledger::Verdict::committed);
  EXPECT_EQ(client.counts().envelopes, 400U);
  EXPECT_GT(std::set(network.called.begin(), network.called.end()).size(), 50U);
}

TEST_F(ClientTest, AQuietWalletIsQuickWith29ValidatorsSilent) {
  set_first(29, {silent});
  EXPECT_LE(p99_of_one_a_minute(), 100ms);
}

TEST_F(ClientTest, AQuietWalletIsQuickWith29ValidatorsRefusing) {
  set_first(29, {refusing});
  EXPECT_LE(p99_of_one_a_minute(), 100ms);
}

TEST_F(ClientTest, OneThatKeepsRefusingGivesWayToThoseThatFailedOnce) {
  FakeNetwork three(loop, ledger, 3);
  three.validators = {{refusing}, {refusing}, {unavailable}};
  Client wallet(loop, three, three.directory());
  wallet.submit(draw, [](const protocol::Reply&) {});
  loop.run_for(5s);
  ASSERT_GE(three.called.size(), 12U);
  for (auto turn = three.called.begin(); three.called.end() - turn >= 3; turn += 3)
    EXPECT_EQ(std::set(turn, turn + 3).size(), 3U);
}

TEST_F(ClientTest, NearValidatorsThatOnlyConfirmHoldNoRecordLong) {
  network.one_way = 50ms;
  set_first(60, {up, 80ms});
  set_first(29, {short_of_room});
  std::vector<Duration> waits;
  for (int call = 0; call < 300; ++call) {
    loop.after(call * 300ms, [&] { client.confirm([](const auto&) {}); });
    if (call % 5 != 0) continue;
    loop.after(call * 300ms, [&] {
      client.submit(draw,
                    [&, sent = loop.now()](const auto&) { waits.push_back(loop.now() - sent); });
    });
  }
  ASSERT_TRUE(loop.run_until([&] { return waits.size() == 60; }, 5min));
  EXPECT_LT(std::ranges::max(waits), 8s);
}

TEST_F(ClientTest, AnOutageDoesNotLeaveAllRecordsToTheFirstValidatorBack) {
  FakeNetwork three(loop, ledger, 3);
  three.validators.assign(3, {unavailable});
  Client wallet(loop, three, three.directory());
  wallet.submit(draw, [](const protocol::Reply&) {});
  loop.run_for(1s);
  three.validators.assign(3, {up});
  loop.run_for(1s);
  std::set<uint32_t> takers;
  for (int count = 0; count < 30; ++count) {
    wallet.confirm([](const protocol::Reply&) {});
    loop.run_for(100ms);
    wallet.submit(draw, [](const protocol::Reply&) {});
    takers.insert(three.called.back());
    loop.run_for(100ms);
  }
  EXPECT_EQ(takers.size(), 3U);
}

TEST_F(ClientTest, AQuietWalletIsQuickWithASiteAndItsRelaySilent) {
  set_first(20, {silent});
  network.relays[0].silent = true;
  EXPECT_LE(p99_of_one_a_minute(), 100ms);
}

TEST_F(ClientTest, AQuietWalletIsQuickWithTenValidatorsSlow) {
  for (const Duration delay : {50ms, 100ms, 500ms}) {
    set_first(10, {up, delay});
    EXPECT_LE(p99_of_one_a_minute(), 100ms);
  }
}

// When many wallets start together, each one's first call waits a long time for its connection.
TEST_F(ClientTest, AWalletWhoseConnectionWasSlowToOpenDoesNotTakeSlowValidatorsForNormal) {
  std::vector<Duration> waits;
  while (waits.size() < 1000) {
    Client fresh(loop, network, network.directory());
    set_first(20, {up});
    network.relays.assign(2, {.connected_at = loop.now() + 250ms});
    fresh.confirm([](const protocol::Reply&) {});
    loop.run_for(20s);
    set_first(20, {up, 200ms, 100ms});
    fresh.confirm([](const protocol::Reply&) {});
    loop.run_for(1s);
    fresh.submit(draw, [&, sent = loop.now()](const auto&) { waits.push_back(loop.now() - sent); });
    loop.run_for(1s);
  }
  std::ranges::sort(waits);
  EXPECT_LE(percentile(waits, 0.99), 100ms);
}

TEST_F(ClientTest, AValidatorThatPausesAfterItsConfirmIsPassedOver) {
  client.confirm([](const protocol::Reply&) {});
  loop.run_for(1s);
  network.validators[network.called.back()].health = silent;
  submit();
  EXPECT_TRUE(answered_within(100ms));
  EXPECT_EQ(client.counts().hedges, 1U);
}

TEST_F(ClientTest, ASlowClusterIsNotSentMore) {
  network.commit_time = 300ms;
  for (int count = 0; count < 100; ++count) attempt();
  EXPECT_LE(client.counts().hedges, 2U);
}

TEST_F(ClientTest, AQuietWalletLearnsFromItsConfirmThatAllAreSlow) {
  set_first(60, {up, 300ms});
  client.confirm([](const protocol::Reply&) {});
  loop.run_for(1s);
  const uint64_t hedges = client.counts().hedges;
  submit();
  EXPECT_TRUE(answered_within(1s));
  EXPECT_EQ(client.counts().hedges, hedges);
}

TEST_F(ClientTest, ALostReplyEndsInTheFirstReceipt) {
  const ledger::Position next = ledger.seals().back().header.end;
  set_first(60, {losing_replies});
  submit();
  EXPECT_FALSE(answered_within(30s));
  set_first(60, {up});
  ASSERT_TRUE(answered_within(2s));
  EXPECT_EQ(reply->receipt, (ledger::Receipt{ledger::Verdict::committed, next}));
  EXPECT_EQ(ledger.seals().back().header.end, next + 1);
}

TEST_F(ClientTest, AnswersResumeSoonAfterAShortOutage) {
  set_first(60, {unavailable});
  submit();
  EXPECT_FALSE(answered_within(600ms));
  set_first(60, {up});
  EXPECT_TRUE(answered_within(130ms));
}

TEST_F(ClientTest, ALongOutageCostsLittleAndStillEnds) {
  set_first(60, {unavailable});
  submit();
  EXPECT_FALSE(answered_within(10min));
  EXPECT_LT(client.counts().envelopes, 900U);
  EXPECT_EQ(client.longest_wait(), 10min);
  set_first(60, {up});
  EXPECT_TRUE(answered_within(1100ms));
}

TEST_F(ClientTest, BusyValidatorsAreLeftAlone) {
  set_first(60, {busy});
  submit();
  EXPECT_FALSE(answered_within(1s));
  EXPECT_FALSE(answered_within(20s));
  EXPECT_LT(client.counts().envelopes, 25U);
  set_first(60, {up});
  EXPECT_TRUE(answered_within(3s));
}

TEST_F(ClientTest, ManyCallsProbeAnOutageAsOneAndResumeTogether) {
  set_first(60, {unavailable});
  size_t answers = 0;
  for (int call = 0; call < 500; ++call) client.submit(draw, [&](const auto&) { ++answers; });
  loop.run_for(10s);
  EXPECT_LT(client.counts().envelopes - 500, 72U);  // Copies after the first of each.
  set_first(60, {up});
  EXPECT_TRUE(loop.run_until([&] { return answers == 500; }, 600ms));
}

TEST_F(ClientTest, CallsThatComeDuringAnOutageWaitForItsEnd) {
  set_first(60, {unavailable});
  size_t answers = 0;
  for (int call = 0; call < 500; ++call) {
    loop.after(call * 10ms, [&] { client.submit(draw, [&](const auto&) { ++answers; }); });
  }
  loop.run_for(10s);
  EXPECT_LT(client.counts().envelopes, 200U);
  set_first(60, {up});
  EXPECT_TRUE(loop.run_until([&] { return answers == 500; }, 600ms));
}

TEST_F(ClientTest, ABurstIsSpreadOverValidatorsEvenWithHalfSilent) {
  set_first(29, {silent});
  attempt();
  network.called.clear();
  size_t answers = 0;
  for (int call = 0; call < 100; ++call) client.submit(draw, [&](const auto&) { ++answers; });
  loop.run_for({});
  EXPECT_GT(std::set(network.called.begin(), network.called.end()).size(), 40U);
  EXPECT_TRUE(loop.run_until([&] { return answers == 100; }, 1200ms));
}

TEST_F(ClientTest, AFastStreamDoesNotQueueInTheWalletFromAColdStart) {
  network.commit_time = 200ms;
  EXPECT_LE(stream(2000, 500ms).back(), 210ms);
}

TEST_F(ClientTest, AFewLateOrBusyValidatorsDoNotHoldUpAStream) {
  network.commit_time = 80ms;
  set_first(10, {busy});
  set_first(2, {.extra_hold = 900ms});
  const std::vector<Duration> waits = stream(500, 4s);
  EXPECT_LE(percentile(waits, 0.99), 110ms);
  EXPECT_LT(client.pace(), 50ms);
}

TEST_F(ClientTest, SlowValidatorsAreAvoidedWithoutHedges) {
  network.commit_time = 80ms;
  set_first(10, {.extra_hold = 60ms});
  stream(200, 2s);
  const uint64_t hedges = client.counts().hedges;
  EXPECT_LE(percentile(stream(200, 5s), 0.99), 90ms);
  EXPECT_EQ(client.counts().hedges, hedges);
}

TEST_F(ClientTest, AQuietWalletLooksFurtherWhenItsConfirmFindsASlowValidator) {
  set_first(10, {.extra_hold = 20ms});
  EXPECT_LE(p99_of_one_a_minute(), 25ms);
}

TEST_F(ClientTest, AValidatorThatClaimsToBeQuickestDoesNotDrawAWalletsRecords) {
  set_first(60, {.extra_hold = 30ms});
  set_first(1, {});
  for (int count = 0; count < 200; ++count) attempt();
  EXPECT_LT(std::ranges::count(network.called, 0U), 80);  // Of 400.
}

TEST_F(ClientTest, AStallOfTheWholeClusterCausesNoStormOfHedges) {
  stream(500, 2s);
  const uint64_t hedges = client.counts().hedges;
  network.commit_time = 400ms;
  stream(500, 300ms);
  EXPECT_LE(client.counts().hedges - hedges, 8U);  // For 150 records.
}

TEST_F(ClientTest, ManyWalletsAddLittleLoadToABusyClusterThatSlowsDown) {
  constexpr size_t kWallets = 200;
  std::deque<Client> wallets;
  while (wallets.size() < kWallets) wallets.emplace_back(loop, network, network.directory());
  const auto hedges_after_commits_of = [&](Duration commit_time) {
    network.commit_time = commit_time;
    for (Client& wallet : wallets) wallet.submit(draw, [](const protocol::Reply&) {});
    loop.run_for(1s);
    size_t hedges = 0;
    for (const Client& wallet : wallets) hedges += wallet.counts().hedges;
    return hedges;
  };
  EXPECT_EQ(hedges_after_commits_of(60ms), 0U);
  EXPECT_LT(hedges_after_commits_of(150ms), kWallets / 5);
}

TEST_F(ClientTest, AQuietWalletUsesTheNearRelayAndDoesNotHedgeForDistance) {
  network.commit_time = 160ms;
  set_first(40, {up, 80ms});
  for (const size_t far : {0, 1}) {
    network.relays = {{}, {}};
    network.relays[far].extra_delay = 80ms;
    for (int count = 0; count < 20; ++count) attempt(), loop.run_for(1min);
    network.envelopes.clear();
    EXPECT_LE(p99_of_one_a_minute(), 245ms);
    EXPECT_EQ(std::ranges::count(network.envelopes, network.envelopes.back().bytes,
                                 &FakeNetwork::Envelope::bytes),
              300);
  }
}

TEST_F(ClientTest, AStreamSoonLeavesASiteThatIsCutOffWithItsRelay) {
  network.commit_time = 160ms;
  network.relays[1].extra_delay = 80ms;
  for (int count = 0; count < 3; ++count) attempt();
  stream(200, 3s);
  set_first(20, {silent});
  network.relays[0].silent = true;
  EXPECT_LE(stream(200, 2s).back(), 2s);
  EXPECT_LE(percentile(stream(200, 2s), 0.99), 250ms);
}

TEST_F(ClientTest, ANearRelayThatAnswersPingsAndDropsCallsIsLeft) {
  network.relays[0].drops_calls = true;
  network.relays[1].extra_delay = 80ms;
  for (int count = 0; count < 5; ++count) attempt();
  EXPECT_LE(percentile(stream(20, 3s), 0.99), 110ms);
}

TEST_F(ClientTest, AMomentInWhichAllAreBusyCostsLittleMore) {
  stream(200, 1s);
  set_first(60, {busy});
  loop.after(80ms, [&] { set_first(60, {up}); });
  EXPECT_LE(stream(200, 1s).back(), 200ms);
}

TEST_F(ClientTest, ThePaceFollowsTheValidatorsAndEndsWithTheirWord) {
  set_first(60, {.false_pace = 2s});
  for (int count = 0; count < 3; ++count) attempt();
  EXPECT_EQ(client.pace(), 2s);
  set_first(60, {up});
  for (int count = 0; count < 3; ++count) attempt();
  EXPECT_EQ(client.pace(), 0s);
}

TEST_F(ClientTest, RefusedRecordsAreAnsweredOldestFirst) {
  set_first(60, {busy});
  std::vector<int> order;
  for (int call = 0; call < 10; ++call) {
    client.submit(draw, [&, call](const auto&) { order.push_back(call); });
    loop.run_for(400ms);
  }
  set_first(60, {up});
  ASSERT_TRUE(loop.run_until([&] { return order.size() == 10; }, 3s));
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

// There are three validators, so the liar's word is always among those that count.
TEST_F(ClientTest, OneValidatorCanMoveNeitherThePaceNorTheNewestSeal) {
  FakeNetwork three(loop, ledger, 3);
  for (const auto& [honest, lie] : {std::pair(0s, 8s), {1s, 8s}, {1s, 0s}}) {
    three.validators.assign(3, {.false_pace = honest});
    three.validators[0] = {.lie = [](protocol::Reply& reply) { reply.seal += 1000; },
                           .false_pace = lie};
    Client wallet(loop, three, three.directory());
    for (int count = 0; count < 50; ++count) {
      wallet.confirm([](const auto&) {});
      loop.run_for(100ms);
      EXPECT_LE(wallet.pace(), honest);
      EXPECT_LE(wallet.newest_seal(), ledger.seals().size());
    }
    EXPECT_EQ(wallet.pace(), honest);
  }
}

TEST_F(ClientTest, OneRelayCannotSetThePaceUnlessItIsTheOnlyOneThatAnswers) {
  FeedSources& sources = client.feed_sources();
  sources.hear(0, {.status = Response::kOk, .pace = "4000000000"});
  sources.hear(1, {.status = Response::kOk});
  EXPECT_EQ(client.pace(), 0s);
  sources.hear(1, {.status = Response::kTooManyCalls, .pace = "700"});
  EXPECT_EQ(client.pace(), 700ms);
  sources.hear(1, {.status = Response::kNone});
  EXPECT_EQ(client.pace(), protocol::kSlowestPace);
}

TEST_F(ClientTest, AFalseProofIsFinal) {
  draw.proof.bytes[0] ^= 1;
  submit();
  ASSERT_TRUE(answered_within(1s));
  EXPECT_EQ(reply->answer, protocol::Answer::invalid);
}

TEST_F(ClientTest, ACancelledCallIsNeitherSentNorAnswered) {
  set_first(60, {up, 1s});
  client.cancel(client.submit(draw, [](const protocol::Reply&) { FAIL(); }));
  loop.run_for(10s);
  EXPECT_EQ(client.counts().envelopes, 1U);
}

TEST_F(ClientTest, TheFirstRecordOnALedgerThatWasIdleIsNotHedgedForBeingSlowerThanAConfirm) {
  set_first(network.validators.size(),
            {.extra_hold = 150ms, .lie = [](protocol::Reply& given) { given.usual_wait_us = 0; }});
  EXPECT_GT(attempt(), 150ms);
  EXPECT_EQ(client.counts().hedges, 0);
}

TEST_F(ClientTest, APathComesWithinASecondThoughItsValidatorOrRelayIsLostAfterTheVerdict) {
  using Loss = std::function<void(FakeNetwork::Validator&, FakeNetwork::Relay&)>;
  const std::array<Loss, 5> losses{[](auto& validator, auto&) { validator.health = refusing; },
                                   [](auto& validator, auto&) { validator.health = silent; },
                                   [](auto& validator, auto&) {
                                     validator.lie_in_fetch = [](protocol::Fetched& fetched) {
                                       fetched = {};
                                     };
                                   },
                                   [](auto&, auto& relay) { relay.refuses = true; },
                                   [](auto&, auto& relay) { relay.silent = true; }};
  for (size_t kind = 0; kind < losses.size(); ++kind) {
    attempt();
    loop.run_for(1s);
    std::optional<Instant> path_at;
    const Instant sent = loop.now();
    const uint32_t route = client.routes().best();
    client.submit(
        draw, [](const auto&) {},
        [&](ledger::Position, const auto& siblings) {
          if (!siblings.empty()) path_at = loop.now();
        });
    losses[kind](network.validators[network.called.back()], network.relays[route]);
    loop.run_for(20s);
    EXPECT_LT(path_at.value_or(loop.now()) - sent, 1s) << kind;
    set_first(network.validators.size(), {});
    network.relays[route] = {};
  }
}

}  // namespace
}  // namespace pledger::wallet
