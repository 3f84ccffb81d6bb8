#include "contracts/pool/rules/key_control.h"
#include "contracts/pool/wallet/test_viewer.h"
#include "wallet/sync/feed.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kMill;
using consortium::kPress;
using enum pool::Operation;

class FollowerTest : public ::testing::Test, protected FollowedWorld {};

TEST_F(FollowerTest, RestoresFromTheKeyAloneAfterAbandonedAttempts) {
  {
    const auto lost = open(kMill);
    attempt(kMill, {draw, "NEVER SENT", {1}}, lost.get());
    commit(attempt(kMill, {draw, "SENT", {2}}, lost.get()));
    expect_complete(*lost, kMill);
  }
  trade(20);
  network.max_reply_bytes = 3000;  // So that ranges come back in part.
  expect_complete(*open(kMill), kMill);
  expect_complete(*open(kAlder), kAlder);
}

TEST_F(FollowerTest, AnOldBackupReadsOnAndLearnsWhatItsSuccessorDid) {
  auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  const auto backup = viewer->storage->after_power_cut();
  viewer.reset();
  add_strangers(3, 1);
  trade(2);
  add_strangers(3, 1);

  network.fetched.clear();
  expect_complete(*open(kMill, backup), kMill);
  EXPECT_EQ(details_fetched().size(), ledger.anchor().seal - 1);
}

TEST_F(FollowerTest, ARestoreStopsReadingDetailsOnceNothingOfTheLostStoreCanCommit) {
  trade(2);
  const ledger::Transaction in_flight = attempt(kMill, {draw, "LATE", {1}});
  auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  add_strangers(ledger::kWindowSeals - 1, 1);
  commit(in_flight);
  add_strangers(10, 1);
  expect_complete(*viewer, kMill);

  EXPECT_FALSE(viewer->follower->progress().reads_details);
  network.fetched.clear();
  commit(attempt(kMill, {draw, "OWN", {1}}, viewer.get()));
  expect_complete(*viewer, kMill);
  EXPECT_TRUE(details_fetched().empty());
}

TEST_F(FollowerTest, ASecondCopyStaysExactAndShowsNoMoreThanOneOfItsSeals) {
  std::unique_ptr<Viewer> viewer;
  auto storage = std::make_shared<MemoryStorage>();
  for (int round = 0; round < 3; ++round) {
    viewer.reset();
    viewer = open(kMill, storage);
    expect_complete(*viewer, kMill);
    add_strangers(100, 1);
    trade(1);
    expect_complete(*viewer, kMill);
  }
  const auto details = details_fetched();
  const auto resumes = [&](auto seal) { return seal > 1 && !details.contains(seal - 1); };
  EXPECT_EQ(std::ranges::count_if(details, resumes), 1);
  EXPECT_TRUE(details.contains(ledger.anchor().seal));
}

TEST_F(FollowerTest, SurvivesAPowerCutAtEachWrite) {
  trade(5);
  network.max_reply_bytes = 1;
  size_t cuts = 0;
  for (;; ++cuts) {
    const auto storage = std::make_shared<MemoryStorage>();
    storage->cut_power_after(cuts);
    auto viewer = open(kMill, storage);
    if (!loop.run_until([&] { return !storage->has_power(); }, 5s)) break;
    viewer.reset();
    expect_complete(*open(kMill, storage->after_power_cut()), kMill);
  }
  EXPECT_GE(cuts, 5U);
}

TEST_F(FollowerTest, ASealWithNothingForTheWalletWritesNothing) {
  const auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  const size_t syncs = viewer->storage->syncs();
  add_strangers(40, 2);
  expect_complete(*viewer, kMill);
  EXPECT_EQ(viewer->storage->syncs(), syncs);
}

TEST_F(FollowerTest, SizeAndStartDoNotFollowTheLedger) {
  auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  const auto storage = viewer->storage;
  const size_t young_size = storage->size_bytes();
  add_strangers(3000, 2);
  expect_complete(*viewer, kMill);
  EXPECT_LT(storage->size_bytes(), young_size + 1000);

  viewer.reset();
  viewer = open(kMill, storage);
  expect_complete(*viewer, kMill);
  EXPECT_LT(viewer->seals_seen, 50U);
}

TEST_F(FollowerTest, KeepsUpWhenEitherRelayFallsSilentOrLags) {
  const auto viewer = open(kMill);
  for (size_t round = 0; round < 8; ++round) {
    network.relays = {{}, {}};
    expect_complete(*viewer, kMill);
    loop.run_for(5s);
    FakeNetwork::Relay& relay = network.relays[round % 2];
    relay = round % 4 < 2 ? FakeNetwork::Relay{.silent = true}
                          : FakeNetwork::Relay{.stuck_at = ledger.anchor().seal};
    for (int seal = 0; seal < 5; ++seal) {
      add_strangers(1, 1);
      EXPECT_TRUE(loop.run_until(
          [&] { return viewer->follower->head()->anchor() == ledger.anchor(); }, 450ms));
    }
  }
}

TEST(FollowerOfThreeRelays, APollThatMeetsTwoSilentOnesAsksTheThird) {
  const testing::SeededRandom random(1);
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network(loop, ledger, 5, 3);
  for (size_t alive = 0; alive < 3; ++alive) {
    FileStream stream(loop, network, ledger::Part::detail, FileStream::AtEnd::poll, [] {});
    network.relays = {{.silent = true}, {.silent = true}, {.silent = true}};
    network.relays[alive] = {};
    stream.seek(1);
    EXPECT_TRUE(loop.run_until([&] { return stream.take().has_value(); }, 850ms));
  }
}

TEST_F(FollowerTest, RestoresOverASlowLinkWithoutChokingIt) {
  trade(1);
  add_strangers(400, 20);
  network.time_for_each_feed_byte = 10us;
  const auto row_bytes =
      static_cast<int>(ledger::row_size<ledger::ScanRow>(ledger::kCurrentFormat) +
                       ledger::row_size<ledger::DetailRow>(ledger::kCurrentFormat));
  const Duration once = 400 * 20 * row_bytes * network.time_for_each_feed_byte;
  const auto viewer = open(kMill);
  EXPECT_TRUE(catches_up(*viewer, once * 3 / 2));
}

ledger::Script assign_own_sum_key(const consortium::TestLedger& ledger) {
  pool::Terms terms = ledger.state()->terms();
  terms.sum_key = crypto::Point::generator_times(crypto::Scalar::of(7)).encode();
  return {pool::contract(), {ledger::Assign{pool::kTermsField, encode_terms(terms)}}};
}

TEST_F(FollowerTest, StopsBeforeAnActThatItsProposalDoesNotGive) {
  ledger.enact(consortium::SetFrozen{});
  const auto running = open(kMill);
  expect_complete(*running, kMill);
  const ledger::Anchor before = ledger.anchor();
  ledger.force({.title = "Reopen the pool", .steps = {assign_own_sum_key(ledger)}});

  const auto restored = open(kPress);
  for (Viewer* viewer : {running.get(), restored.get()}) {
    EXPECT_FALSE(catches_up(*viewer));
    EXPECT_EQ(viewer->follower->failure().value().code, "bad_act");
    EXPECT_LE(viewer->follower->head()->header.number, before.seal);
  }
}

// The released wallet applied any act, so its store may already hold a majority's own key.
TEST_F(FollowerTest, AStoreFromBeforeTheSwitchIsHeldToTheGenesis) {
  const auto first_after_resuming = [&] {
    ledger::Fields fields = ledger.fields();
    fields.apply({{ledger::kSystem, ledger::kFormatField}, std::nullopt});
    ledger::Frontier frontier;
    for (const ledger::Seal& seal : ledger.seals()) {
      for (const ledger::ScanRow& row : seal.scan.rows) frontier.append(row.leaf);
    }
    const auto from = resume_view(ledger.id(), ledger.seals().back().header, frontier, fields);
    add_strangers(1, 1);

    Client client(loop, network, network.directory());
    Feed feed(loop, loop, network, client, consortium::check_acts);
    std::string first;
    feed.start(from.value(), [&](const Result<SharedSeal>& seal) {
      first = seal ? "a seal" : seal.error().code;
    });
    loop.run_until([&] { return !first.empty(); }, 10s);
    return first;
  };
  trade(1);
  EXPECT_EQ(first_after_resuming(), "a seal");
  ledger.force({.steps = {assign_own_sum_key(ledger)}});
  EXPECT_EQ(first_after_resuming(), "bad_act");
}

TEST_F(FollowerTest, FollowsAMemberThatLocksItself) {
  const auto viewer = open(kMill);
  const auto lock = pool::build_lock(ledger.state(), ledger.key(kMill), ledger.anchor());
  commit(pool::prove(ledger.prover(), *ledger.state(), lock.value()).value());
  expect_complete(*viewer, kMill);
  EXPECT_TRUE(viewer->follower->self()->locked);
}

TEST_F(FollowerTest, DamagedFilesAreFetchedAgain) {
  trade(3);
  std::set<std::pair<ledger::SealNumber, ledger::Part>> damaged;
  for (FakeNetwork::Relay& relay : network.relays) {
    relay.tamper = [&](ledger::SealNumber seal, ledger::Part part, Bytes& file) {
      if (damaged.emplace(seal, part).second) file.back() ^= 1;
    };
  }
  expect_complete(*open(kMill), kMill);
  EXPECT_EQ(damaged.size(), 2 * ledger.anchor().seal);
}

TEST_F(FollowerTest, ASealWhoseLeavesDoNotGiveItsRootIsNeverShown) {
  const auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  for (FakeNetwork::Relay& relay : network.relays) {
    relay.tamper = [&](ledger::SealNumber number, ledger::Part, Bytes& file) {
      ledger::Seal seal = ledger.seals().at(number - 1);
      seal.scan.rows[0].leaf.bytes[0] ^= 1;
      file = ledger::encode_seal(seal)[0];
    };
    relay.has_validators_help = true;
  }
  add_strangers(1, 1);
  loop.run_for(1s);
  EXPECT_EQ(viewer->follower->head()->header.number, 1U);
  network.relays = {{}, {}};
  expect_complete(*viewer, kMill);
}

TEST_F(FollowerTest, StopsIfOneValidatorContradictsWhatAnotherSigned) {
  const auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  for (FakeNetwork::Relay& relay : network.relays) {
    relay.tamper = [&](ledger::SealNumber number, ledger::Part, Bytes& file) {
      ledger::Seal seal = ledger.seals().at(number - 1);
      ++seal.header.unix_time_ms;
      file = ledger::encode_seal(seal)[0];
    };
    relay.has_validators_help = true;
  }
  add_strangers(1, 1);
  loop.run_for(5s);
  ASSERT_TRUE(viewer->follower->failure());
  EXPECT_EQ(viewer->follower->failure()->code, "feed_contradicted");
}

TEST_F(FollowerTest, StopsIfARestartMeetsAnotherSealThanTheOneThatItApplied) {
  auto viewer = open(kMill);
  trade(1);
  expect_complete(*viewer, kMill);
  const auto storage = viewer->storage;
  viewer.reset();
  network.validators.assign(5, {FakeNetwork::Health::silent});
  for (FakeNetwork::Relay& relay : network.relays) {
    relay.tamper = [&](ledger::SealNumber number, ledger::Part part, Bytes& file) {
      if (number != ledger.anchor().seal || part != ledger::Part::scan) return;
      ledger::Seal seal = ledger.seals().at(number - 1);
      ++seal.header.unix_time_ms;
      file = ledger::encode_seal(seal)[0];
    };
    relay.has_validators_help = true;
  }
  viewer = open(kMill, storage);
  loop.run_for(5s);
  EXPECT_EQ(viewer->follower->failure().value().code, "feed_contradicted");
}

TEST_F(FollowerTest, DoesNotCatchUpWithoutAQuorumsWord) {
  network.validators.assign(5, {FakeNetwork::Health::unavailable});
  const auto viewer = open(kMill);
  EXPECT_FALSE(catches_up(*viewer));
  EXPECT_EQ(viewer->follower->head()->anchor(), ledger.anchor());
}

}  // namespace
}  // namespace pledger::wallet
