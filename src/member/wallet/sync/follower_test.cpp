#include "contracts/pool/rules/key_control.h"
#include "contracts/pool/wallet/test_viewer.h"
#include "ledger/seal_index.h"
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

TEST_F(FollowerTest, AnExporterThatReturnsReadsDetailsOnlyJustAfterItStopped) {
  auto viewer = open(kMill);
  expect_complete(*viewer, kMill);
  add_strangers(110, 1);
  expect_complete(*viewer, kMill);
  const ledger::Transaction in_flight = attempt(kMill, {draw, "LATE", {1}}, viewer.get());
  const ledger::SealNumber stopped = ledger.anchor().seal;
  const auto storage = viewer->storage;
  viewer.reset();
  add_strangers(ledger::kWindowSeals - 1, 1);
  commit(in_flight);
  add_strangers(100, 1);
  ledger.commit(kAlder, {grant, "WHILE OFF", {70}, kMill});
  const ledger::SealNumber busy_from = ledger.anchor().seal;
  add_strangers(10, 200);

  network.fetched.clear();
  expect_complete(*open(kMill, storage), kMill);
  EXPECT_LT(*details_fetched().rbegin(), stopped + ledger::kWindowSeals + 50);
  EXPECT_TRUE(std::ranges::none_of(network.fetched, [&](const protocol::FeedRange& range) {
    return range.part == ledger::Part::scan && range.first + 50 < stopped;
  }));
  ledger::Seal busy = ledger.seals().at(busy_from);
  EXPECT_LE(ledger::encode_seal(busy)[0].size() / busy.scan.rows.size(), 300U);
}

TEST_F(FollowerTest, AnInterruptedRestoreGoesOnReadingDetailsWithoutTurningBack) {
  add_strangers(300, 1);
  trade(1);
  network.max_reply_bytes = 3000;
  auto viewer = open(kMill);
  ASSERT_TRUE(loop.run_until([&] { return viewer->seals_seen > 70; }, 10s));
  const auto storage = viewer->storage->after_power_cut();
  viewer.reset();

  network.feed_bytes = 0;
  expect_complete(*open(kMill, storage), kMill);
  const size_t resumed = std::exchange(network.feed_bytes, 0);
  expect_complete(*open(kMill), kMill);
  EXPECT_LT(resumed, network.feed_bytes);
}

TEST_F(FollowerTest, ABankReadsEveryDetailFile) {
  const auto viewer = open(kAlder);
  expect_complete(*viewer, kAlder);
  add_strangers(200, 1);
  expect_complete(*viewer, kAlder);
  EXPECT_EQ(details_fetched().size(), ledger.anchor().seal);
}

TEST_F(FollowerTest, EmptySealsMakeNoDetailFileComeTwice) {
  for (int pair = 0; pair < 50; ++pair) {
    add_strangers(1, 1);
    ledger.seal(true);
  }
  expect_complete(*open(kAlder), kAlder);
  size_t asked = 0;
  for (const protocol::FeedRange& range : network.fetched) {
    if (range.part == ledger::Part::detail) asked += range.count;
  }
  EXPECT_LE(asked, ledger.anchor().seal);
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

TEST_F(FollowerTest, ASecondCopyStaysExactAndTurnsBackOnlyOnce) {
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
  // The ledger's own state has an index of its seals, whose size SealIndex's tests bound.
  const ledger::Fields& fields = viewer->follower->head()->fields;
  const size_t index_size = encoded_size(fields.entries(ledger::kSystem, ledger::kSealIndexField));
  EXPECT_LT(storage->size_bytes() - index_size, young_size + 1000);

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
    FeedSources sources(loop, network);
    FileStream stream(loop, sources, ledger::Part::detail, FileStream::AtEnd::poll, [] {});
    network.relays = {{.silent = true}, {.silent = true}, {.silent = true}};
    network.relays[alive] = {};
    stream.seek(1);
    EXPECT_TRUE(loop.run_until([&] { return stream.take().has_value(); }, 850ms));
  }
}

TEST_F(FollowerTest, AFileThatRelaysLimitIsFetchedOnceFromWhicheverAllowsItFirst) {
  add_strangers(1, 20);
  const std::vector<std::vector<size_t>> cases{{0}, {1}, {0, 1}};
  for (const std::vector<size_t>& allowing : cases) {
    FeedSources sources(loop, network);
    FileStream stream(loop, sources, ledger::Part::detail, FileStream::AtEnd::stop, [] {});
    network.relays = {{.limits_feed = true}, {.limits_feed = true}};
    network.feed_bytes = 0;
    stream.seek(2);
    stream.know(2);
    loop.run_for(3s);
    for (const size_t relay : allowing) network.relays[relay] = {};
    loop.run_for(1s);

    const std::optional<FeedFile> file = stream.take();
    ASSERT_TRUE(file);
    EXPECT_EQ(network.feed_bytes, file->reply->size());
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
    Feed feed(loop, loop, client, consortium::check_acts);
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

class NewcomerTest : public FollowerTest {
 protected:
  static constexpr size_t kSealsBetween = 300;

  void admit(const std::string& name, const notes::SpendingKey& key) {
    ledger.enact(consortium::Admit{{consortium::enrolment_of(name, notes::Role::exporter, key)}});
  }

  std::unique_ptr<Viewer> open_loom(
      std::shared_ptr<MemoryStorage> storage = std::make_shared<MemoryStorage>()) {
    network.max_reply_bytes = 1;  // So that reading every seal is the slower way.
    return std::make_unique<Viewer>(loop, network, notes::viewing_key(loom), storage);
  }

  const notes::SpendingKey loom = notes::spending_key(notes::random_seed());
};

TEST_F(NewcomerTest, StartsAtItsAdmissionAndMissesNothingAfterIt) {
  add_strangers(kSealsBetween, 1);
  admit("loom", loom);
  const notes::MemberId id = ledger.state()->registry().find("loom")->id;
  ledger.commit(kAlder, {grant, "FIRST", {70}, id});
  add_strangers(20, 1);
  admit("later", notes::spending_key(notes::random_seed()));

  auto storage = std::make_shared<MemoryStorage>();
  for (int start = 0; start < 2; ++start) {
    const auto viewer = open_loom(storage);
    ASSERT_TRUE(catches_up(*viewer));
    EXPECT_EQ(std::ranges::count(details_fetched(), 1U), 0) << "it has no opening in the genesis";
    EXPECT_LT(viewer->seals_seen, kSealsBetween / 3);
    EXPECT_EQ(viewer->follower->head()->fields.entries(), ledger.fields().entries());
    const auto lines = viewer->store.list_as<Viewer::Line>("lines").value();
    ASSERT_EQ(lines.size(), 1U);
    EXPECT_EQ(ledger::root_from_path(lines[0].leaf, lines[0].position,
                                     viewer->follower->path(lines[0].position)),
              ledger.anchor().root);
    loop.run_for(Store::kLinger);
  }
}

TEST_F(NewcomerTest, HoldsTheStateThatItSkipsToToTheGenesis) {
  add_strangers(kSealsBetween, 1);
  ledger.force({.steps = {assign_own_sum_key(ledger)}});
  admit("loom", loom);
  const auto viewer = open_loom();
  EXPECT_FALSE(catches_up(*viewer));
  EXPECT_EQ(viewer->follower->failure().value().code, "bad_act");
  EXPECT_LT(viewer->seals_seen, kSealsBetween / 3);
}

TEST_F(NewcomerTest, TakesNoStateThatTheSignedSealDoesNotCover) {
  add_strangers(kSealsBetween, 1);
  admit("loom", loom);
  const ledger::SealNumber admission = ledger.anchor().seal;
  size_t forged = 0;
  for (FakeNetwork::Relay& relay : network.relays) {
    relay.tamper = [&](ledger::SealNumber number, ledger::Part part, Bytes& file) {
      if (number != admission || part != ledger::Part::detail || ++forged > 1) return;
      ledger::Seal seal = ledger.seals().at(number - 1);
      seal.detail.state_before->fields.push_back({{pool::contract(), "forged", {}}, Bytes(1)});
      file = ledger::encode_seal(seal)[ledger::index_of(part)];
    };
  }
  const auto viewer = open_loom();
  ASSERT_TRUE(catches_up(*viewer));
  EXPECT_GT(forged, 1U);
  EXPECT_EQ(viewer->follower->head()->fields.entries(), ledger.fields().entries());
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
    relay.helpers = 3;
  }
  add_strangers(1, 1);
  loop.run_for(1s);
  EXPECT_EQ(viewer->follower->head()->header.number, 1U);
  network.relays = {{}, {}};
  expect_complete(*viewer, kMill);
}

TEST_F(FollowerTest, OneValidatorsFalseWordNeitherStopsNorStallsAWallet) {
  for (const int64_t ahead : {1, 0, 1'000'000}) {
    network.validators.assign(5, {});
    const auto viewer = open(kMill);
    expect_complete(*viewer, kMill);
    network.validators.assign(5, {FakeNetwork::Health::silent});
    network.validators[3] = {.lie = [ahead](protocol::Reply& reply) {
      reply.seal += ahead;
      reply.seal_hash.bytes[0] ^= 1;
    }};
    loop.run_for(10s);
    for (size_t id = 0; id < 3; ++id) network.validators[id] = {};
    add_strangers(3, 1);
    expect_complete(*viewer, kMill);
    EXPECT_FALSE(viewer->follower->failure()) << ahead;
  }
}

TEST_F(FollowerTest, StopsAfterASealThatAnnouncesWhatOnlyALaterReleaseReads) {
  const std::vector<ledger::FieldChange> changes{
      {{ledger::kSystem, ledger::kSetUpdatesField, encode(uint64_t{0})}, Bytes(3, 0xff)},
      {{ledger::kSystem, ledger::kFormatField}, Bytes{5}}};
  for (const ledger::FieldChange& change : changes) {
    network.validators.assign(5, {});
    network.relays.assign(network.relays.size(), {});
    const auto viewer = open(kMill);
    expect_complete(*viewer, kMill);
    network.validators.assign(5, {FakeNetwork::Health::silent});
    const ledger::SealNumber next = ledger.anchor().seal + 1;
    for (FakeNetwork::Relay& relay : network.relays) {
      relay.tamper = [&](ledger::SealNumber number, ledger::Part part, Bytes& file) {
        if (number != next) return;
        ledger::Seal seal = ledger.seals().at(number - 1);
        seal.scan.changes.insert(seal.scan.changes.begin(), change);
        file = ledger::encode_seal(seal)[index_of(part)];
      };
      relay.helpers = 3;
    }
    add_strangers(1, 1);
    loop.run_for(5s);
    EXPECT_EQ(viewer->follower->failure().value_or(Error{}).code, "needs_upgrade");
  }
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
    relay.helpers = 3;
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
