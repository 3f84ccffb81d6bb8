// What relays and a minority of validators can make a wallet believe, when they lie together.
#include "contracts/pool/wallet/test_viewer.h"
#include "wallet/sync/certified_headers.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kMill;

class CertifiedFeed : public ::testing::Test, protected FollowedWorld {
 protected:
  // Every relay gives the next seal another date. Returns that seal's number.
  ledger::SealNumber forge_next_seal(FakeNetwork::Relay relay) {
    const ledger::SealNumber forged = ledger.anchor().seal + 1;
    relay.tamper = [this, forged](ledger::SealNumber number, ledger::Part part, Bytes& file) {
      if (number != forged || part != ledger::Part::scan) return;
      ledger::Seal seal = ledger.seals().at(number - 1);
      ++seal.header.unix_time_ms;
      file = ledger::encode_seal(seal)[0];
    };
    network.relays = {relay, relay};
    ledger.commit(kAlder, {pool::Operation::grant, std::to_string(forged), {70}, kMill});
    return forged;
  }
};

TEST_F(CertifiedFeed, ASealThatAMinoritySignedIsNeverAppliedAndCostsOnlyTime) {
  for (const auto& [member, helpers] : {std::pair(kMill, 1U), std::pair(kAlder, 2U)}) {
    for (int trial = 0; trial < 12; ++trial) {
      SCOPED_TRACE(trial);
      const auto viewer = open(member);
      expect_complete(*viewer, member);
      const ledger::SealNumber forged =
          forge_next_seal({.helpers = helpers, .drops_certificates = trial < 2});
      loop.run_for(2s);
      EXPECT_EQ(viewer->follower->head()->header.number, forged - 1);

      network.relays = {{}, {}};
      if (trial == 0) add_strangers(1, 1);  // Otherwise no later seal shows the lie.
      loop.run_for(15s);
      expect_complete(*viewer, member);
      EXPECT_EQ(viewer->follower->head()->header, ledger.seals().back().header);
    }
  }
}

TEST_F(CertifiedFeed, ARestoreIsNotDoneOnSealsThatNoCertificateCovers) {
  trade(3);
  forge_next_seal({.helpers = 1, .drops_certificates = true});
  const auto viewer = open(kAlder);
  EXPECT_FALSE(catches_up(*viewer));
  EXPECT_FALSE(viewer->follower->is_certified());

  network.relays = {{}, {}};
  EXPECT_TRUE(catches_up(*viewer, 2min));
  EXPECT_EQ(viewer->follower->head()->header, ledger.seals().back().header);
}

TEST_F(CertifiedFeed, ARestoreOfHistoryWithNoCertificatesGetsOverAFalseSeal) {
  network.keeps_certificate = [](ledger::SealNumber) { return false; };
  add_strangers(1100, 1);
  forge_next_seal({.helpers = 1, .drops_certificates = true});
  const auto viewer = open(kAlder);
  EXPECT_FALSE(catches_up(*viewer));

  network.relays = {{}, {}};
  EXPECT_TRUE(catches_up(*viewer, 2min));
}

TEST_F(CertifiedFeed, ARestoreWithNoRoomToQueueSealsGetsOverAFalseSeal) {
  trade(3);
  forge_next_seal({.helpers = 1, .drops_certificates = true});
  const auto open_with = [this](const Scratch& scratch) {
    return std::make_unique<Viewer>(loop, network, notes::viewing_key(ledger.key(kAlder)),
                                    std::make_shared<MemoryStorage>(), false, scratch);
  };
  const auto roomy = open_with({});
  const auto cramped = open_with({.chunk_bytes = 1});
  EXPECT_FALSE(catches_up(*roomy));
  EXPECT_FALSE(catches_up(*cramped));

  network.relays = {{}, {}};
  EXPECT_TRUE(catches_up(*roomy, 2min));
  EXPECT_TRUE(catches_up(*cramped, 2min));
}

TEST_F(CertifiedFeed, ARestoreGetsOverAFalseSealDeepInHistoryWithNoCertificates) {
  network.keeps_certificate = [](ledger::SealNumber) { return false; };
  add_strangers(1100, 1);
  const ledger::SealNumber forged = forge_next_seal({.helpers = 1});
  add_strangers(1100, 1);
  network.max_reply_bytes = 1;  // So that no reply contradicts itself.
  const auto viewer = open(kMill);
  EXPECT_FALSE(catches_up(*viewer, 1min));
  EXPECT_LT(viewer->follower->progress().seal, forged);

  network.relays = {{}, {}};
  network.max_reply_bytes = protocol::kMaxFeedBytes;
  EXPECT_TRUE(catches_up(*viewer, 10min));
  expect_complete(*viewer, kMill);
}

TEST_F(CertifiedFeed, HeadersAreFollowedToAFarCertificateInLittleMemoryAndReadTwiceAtMost) {
  constexpr size_t kStretch = 100;
  network.keeps_certificate = [](ledger::SealNumber) { return false; };
  add_strangers(450, 1);
  network.max_reply_bytes = 1;
  Client client(loop, network, network.directory());
  client.confirm([](const protocol::Reply&) {});
  loop.run_for(1s);
  CertifiedHeaders headers(loop, client, [] {}, kStretch);
  std::map<ledger::SealNumber, int> served;
  network.relays.assign(
      2, {.tamper = [&](ledger::SealNumber seal, ledger::Part, Bytes&) { ++served[seal]; }});
  for (const ledger::Seal& seal : ledger.seals()) {
    std::optional<CertifiedHeaders::Known> known;
    ASSERT_TRUE(loop.run_until(
        [&] { return (known = headers.find(seal.header.number)).has_value(); }, 5min));
    EXPECT_EQ(known->hash, hash_of(seal.header));
    EXPECT_TRUE(known->backing->certifies(seal.header.number));
  }
  EXPECT_EQ(served[50], 1);
  EXPECT_EQ(served[350], 2);
}

TEST_F(CertifiedFeed, AnOldSealWithABadActStopsAWalletOnlyOnceALaterCertificateCoversIt) {
  network.keeps_certificate = [](ledger::SealNumber seal) { return seal % 64 == 0; };
  for (const bool is_true : {false, true}) {
    auto viewer = open(kAlder);
    expect_complete(*viewer, kAlder);
    const auto storage = viewer->storage;
    viewer.reset();
    add_strangers(20, 1);
    const ledger::SealNumber bad = ledger.anchor().seal + 1;
    const ledger::Script script{pool::contract(), {ledger::Clear{pool::kOpenersField}}};
    if (is_true) ledger.force({.steps = {script}});
    add_strangers(30, 1);
    network.max_reply_bytes = 1;
    const auto tamper = [&](ledger::SealNumber number, ledger::Part part, Bytes& file) {
      if (is_true || number != bad || part != ledger::Part::scan) return;
      ledger::Seal seal = ledger.seals().at(number - 1);
      seal.scan.acts.emplace_back();
      file = ledger::encode_seal(seal)[0];
    };
    network.relays.assign(2, {.feed_delay = 500ms, .tamper = tamper, .helpers = 1});
    viewer = open(kAlder, storage);
    loop.run_for(90s);
    EXPECT_EQ(viewer->follower->failure().value_or(Error{}).code, is_true ? "bad_act" : "");
    network.relays = {{}, {}};
    EXPECT_EQ(catches_up(*viewer, 10min), !is_true);
  }
}

TEST_F(CertifiedFeed, AValidatorThatNamesTooEarlyASealDoesNotKeepARestoreGoingRound) {
  add_strangers(100, 1);
  trade(2);
  network.validators.assign(5, {.lie = [](protocol::Reply& reply) { reply.seal = 0; }});
  const auto viewer = open(kMill);
  loop.run_for(100ms);
  network.validators.assign(5, {});
  EXPECT_TRUE(catches_up(*viewer, 60s));
}

TEST_F(CertifiedFeed, ANearRelayThatLeavesOutCertificatesHoldsNoSealBack) {
  const auto viewer = open(kAlder);
  expect_complete(*viewer, kAlder);
  network.relays[0].drops_certificates = true;
  network.relays[1].feed_delay = 60ms;
  for (int seal = 0; seal < 12; ++seal) {
    loop.run_for(seal * 1s);
    add_strangers(1, 1);
    loop.run_for(800ms);
    ASSERT_EQ(viewer->follower->head()->header.number, ledger.seals().size());
  }
}

TEST_F(CertifiedFeed, ARivalCertificateStopsTheWallet) {
  const auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  forge_next_seal({.helpers = 3});
  loop.run_for(1s);
  add_strangers(1, 1);
  loop.run_for(1s);
  EXPECT_EQ(viewer->follower->failure().value().code, "feed_contradicted");
}

TEST_F(CertifiedFeed, WhatValidatorsOnlySayStopsNoWallet) {
  const auto viewer = open(kMill);
  network.validators.assign(5, {.lie = [](protocol::Reply& reply) { ++reply.seal; }});
  loop.run_for(30s);
  add_strangers(1, 1);
  expect_complete(*viewer, kMill);
}

TEST_F(CertifiedFeed, SealsWithoutACertificateOfTheirOwnWaitForALaterOne) {
  network.keeps_certificate = [](ledger::SealNumber seal) { return seal % 64 == 0; };
  network.max_reply_bytes = 1;
  auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  const auto storage = viewer->storage;
  viewer.reset();
  trade(40);

  viewer = open(kMill, storage);
  loop.run_until([&] { return viewer->seals_seen > 0; }, 10s);
  EXPECT_GE(viewer->follower->progress().fetched, ledger.seals().at(63).header.end);
  expect_complete(*viewer, kMill);
}

TEST_F(CertifiedFeed, AWalletWithNoRoomToWaitForACertificateStillCatchesUp) {
  network.keeps_certificate = [](ledger::SealNumber) { return false; };
  auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  const auto storage = viewer->storage;
  viewer.reset();
  trade(40);

  network.max_reply_bytes = 1;
  Viewer cramped(loop, network, notes::viewing_key(ledger.key(kMill)), storage, false,
                 {.chunk_bytes = 500});
  EXPECT_FALSE(loop.run_until([&] { return !cramped.follower->is_certified(); }, 10s));
  EXPECT_TRUE(std::ranges::any_of(network.fetched, [](const protocol::FeedRange& range) {
    return range.is_header_only && range.with_certificate;
  }));
  expect_complete(cramped, kMill);
}

}  // namespace
}  // namespace pledger::wallet
