#include "wallet/sync/follower.h"

#include <gtest/gtest.h>

#include <set>

#include "contracts/pool/builder.h"
#include "ledger/sample.h"
#include "testing/seeded_random.h"
#include "wallet/store/memory_storage.h"
#include "wallet/sync/feed.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using consortium::kPress;
using enum pool::Operation;

// Reads a member's history with its viewing key alone, and keeps the path of every transaction.
class Viewer final : public Listener {
 public:
  Viewer(testing::VirtualLoop& loop, FakeNetwork& network, const notes::ViewingKey& key,
         std::shared_ptr<MemoryStorage> disk, Feed* feed)
      : storage(std::move(disk)),
        store(loop, loop, storage),
        key_(key),
        client_(loop, network, network.directory()) {
    follower = Follower::open({loop, loop, network, client_, store, feed},
                              network.directory()->ledger, key, {this})
                   .value();
  }

  bool made(const ledger::ScanRow& row) const override { return attempts.contains(row.leaf); }

  void on_seal(const SealView& seal, std::span<const Finding> findings) override {
    ++seals_seen;
    if (!findings.empty()) store.when_durable([] {});
    for (const auto& [position, sender, scan, detail] : findings) {
      const notes::MemberId self = follower->self()->id;
      const auto effects = made(*scan)      ? attempts.at(scan->leaf)
                           : sender == self ? read_own(*seal.pool, key_, self, *scan, *detail)
                                            : read_received(*seal.pool, key_, self, sender, *scan);
      const Bytes key = encode(__builtin_bswap64(position));
      EXPECT_EQ(store.get("lines", key).value(), std::nullopt) << "seen twice";
      store.put("lines", key, encode(Line{position, scan->leaf, effects.value()}));
      follower->keep(position);
    }
  }

  struct Line {
    ledger::Position position;
    ledger::TreeHash leaf;
    pool::Effects effects;
  };

  std::shared_ptr<MemoryStorage> storage;
  Store store;
  std::map<ledger::TreeHash, pool::Effects> attempts;
  size_t seals_seen = 0;

 private:
  notes::ViewingKey key_;
  Client client_;

 public:
  std::unique_ptr<Follower> follower;
};

struct World {
  std::unique_ptr<Viewer> open(notes::MemberId member,
                               std::shared_ptr<MemoryStorage> storage = nullptr,
                               Feed* feed = nullptr) {
    if (!storage) storage = std::make_shared<MemoryStorage>();
    return std::make_unique<Viewer>(loop, network, notes::viewing_key(ledger.key(member)), storage,
                                    feed);
  }

  bool catches_up(Viewer& viewer, Duration limit = 10s) {
    const auto done = std::make_shared<bool>();
    viewer.follower->catch_up([done] { *done = true; });
    return loop.run_until([&] { return *done; }, limit);
  }

  // Proves a request, as the viewer's own attempt if one is given.
  ledger::Transaction attempt(notes::MemberId member, const pool::Request& request,
                              Viewer* maker = nullptr) {
    const auto built =
        pool::build(ledger.state(), ledger.key(member), ledger.plan(member, {{request}})).value();
    const auto leaf = ledger::leaf_of(pool::contract(), built.statement.notes);
    if (maker != nullptr) maker->attempts[leaf] = built.effects;
    return pool::prove(ledger.prover(), *ledger.state(), built).value();
  }

  void commit(ledger::Transaction transaction) {
    ASSERT_EQ(ledger.submit(std::move(transaction))->verdict, ledger::Verdict::committed);
    ledger.seal();
  }

  // Seals of rows that are nobody's.
  void add_strangers(size_t seals, size_t rows) {
    for (size_t seal = 0; seal < seals; ++seal) {
      for (size_t row = 0; row < rows; ++row) {
        ledger::Transaction stranger = ledger::sample::transaction(++serial, ledger.anchor());
        stranger.statement.contract = pool::contract();
        ASSERT_EQ(ledger.apply(stranger)->verdict, ledger::Verdict::committed);
      }
      ledger.seal();
    }
  }

  void trade(int rounds) {
    while (rounds-- > 0) {
      const std::string ref = "R" + std::to_string(++serial);
      ledger.commit(kMill, {draw, ref, {100}});
      add_strangers(2, 3);
      ledger.commit(kAlder, {grant, ref, {70}, kMill});
    }
  }

  void expect_complete(Viewer& viewer, notes::MemberId member) {
    ASSERT_TRUE(catches_up(viewer));
    loop.run_for(Store::kLinger);
    EXPECT_EQ(viewer.follower->head()->anchor(), ledger.anchor());
    EXPECT_EQ(viewer.follower->head()->fields.entries(), ledger.fields().entries());
    std::vector<pool::Effects> history;
    const auto lines = viewer.store.list_as<Viewer::Line>("lines").value();
    for (const auto& [position, leaf, effects] : lines) {
      history.push_back(effects);
      EXPECT_EQ(ledger::root_from_path(leaf, position, viewer.follower->path(position)),
                ledger.anchor().root);
    }
    EXPECT_EQ(history, ledger.restore(member).history);
  }

  KnownFiller copied_filler(ledger::SealNumber last) const {
    return {.last = last, .make = [this](ledger::SealNumber seal) {
              return FetchedSeal{.scan = ledger.seals().at(seal - 1).scan};
            }};
  }

  std::set<ledger::SealNumber> details_fetched() const {
    std::set<ledger::SealNumber> seals;
    for (const auto& [first, count, part] : network.fetched) {
      for (uint32_t step = 0; step < count && part == ledger::Part::detail; ++step) {
        seals.insert(first + step);
      }
    }
    return seals;
  }

  testing::SeededRandom random{1};
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network{loop, ledger};
  uint64_t serial = 0;
};

class FollowerTest : public ::testing::Test, protected World {};

TEST_F(FollowerTest, RestoresFromTheKeyAloneAfterAbandonedAttempts) {
  {
    const auto lost = open(kMill);
    attempt(kMill, {draw, "NEVER SENT", {1}}, lost.get());
    commit(attempt(kMill, {draw, "SENT", {2}}, lost.get()));
    expect_complete(*lost, kMill);
    EXPECT_FALSE(lost->follower->progress().reads_details);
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
  const auto details = details_fetched();
  EXPECT_EQ(*details.begin(), 5U);
  EXPECT_EQ(details.size(), ledger.anchor().seal - 4);
  EXPECT_TRUE(open(kMill, backup)->follower->progress().reads_details);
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

  const auto storage = viewer->storage->after_power_cut();
  viewer.reset();
  network.fetched.clear();
  viewer = open(kMill, storage);
  commit(attempt(kMill, {draw, "OWN", {1}}, viewer.get()));
  expect_complete(*viewer, kMill);
  EXPECT_TRUE(details_fetched().empty());
}

TEST_F(FollowerTest, ASecondCopyStaysExactAndShowsNoMoreThanTwoOfItsSeals) {
  trade(1);
  auto viewer = open(kMill);
  for (int round = 0; round < 4; ++round) {
    expect_complete(*viewer, kMill);
    add_strangers(100, 1);
    expect_complete(*viewer, kMill);
    const auto storage = viewer->storage;
    viewer.reset();
    trade(1);
    viewer = open(kMill, storage);
  }
  expect_complete(*viewer, kMill);
  const auto details = details_fetched();
  const auto resumes = [&](auto seal) { return seal > 2 && !details.contains(seal - 1); };
  EXPECT_EQ(std::ranges::count_if(details, resumes), 1);
  EXPECT_TRUE(details.contains(ledger.anchor().seal));
}

TEST(FollowerPrivacy, WhereARestoreStopsReadingDetailsDoesNotDependOnItsLaterTransactions) {
  const auto details = [](const std::set<int>& own_seals) {
    World world;
    std::unique_ptr<Viewer> viewer;
    for (int seal = 2; seal < 140; ++seal) {
      if (own_seals.contains(seal)) {
        world.ledger.commit(kMill, {draw, std::to_string(seal), {1}});
      } else {
        world.add_strangers(1, 1);
      }
      if (seal == 40) {
        viewer = world.open(kMill);
        viewer->follower->catch_up([] {});
      }
      world.loop.run_for(250ms);
    }
    world.expect_complete(*viewer, kMill);
    return world.details_fetched();
  };
  const auto after_only_one = details({5});
  EXPECT_LT(*after_only_one.rbegin(), 120U);
  EXPECT_EQ(details({5, 39}), after_only_one);
  EXPECT_EQ(details({5, 6, 41, 104}), after_only_one);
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
  EXPECT_LT(viewer->seals_seen, 150U);
}

TEST(FollowerPrivacy, WhatIsFetchedDoesNotDependOnPartyOperationOrAmount) {
  const auto fetches = [](notes::MemberId watcher, notes::MemberId actor, pool::Request request) {
    World world;
    const auto viewer = world.open(watcher);
    world.loop.run_for(1s);
    world.commit(world.attempt(actor, request, watcher == actor ? viewer.get() : nullptr));
    world.add_strangers(3, 2);
    world.loop.run_for(5s);
    world.expect_complete(*viewer, watcher);
    return world.network.fetched;
  };
  const auto bystander = fetches(kPress, kMill, {draw, "A", {1}});
  EXPECT_EQ(fetches(kMill, kMill, {draw, "A", {1}}), bystander);
  EXPECT_EQ(fetches(kMill, kMill, {repay, "A LONGER REFERENCE", {29'999}}), bystander);
  EXPECT_EQ(fetches(kMill, kAlder, {grant, "B", {500}, kMill}), bystander);
  EXPECT_EQ(fetches(kBirch, kBirch, {grant, "C", {7}, kPress}), bystander);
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
  const Duration once = 400 * 20 * 1000 * network.time_for_each_feed_byte;
  const auto viewer = open(kMill);
  EXPECT_TRUE(catches_up(*viewer, once * 3 / 2));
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

TEST_F(FollowerTest, DoesNotCatchUpWithoutAQuorumsWord) {
  network.validators.assign(5, {FakeNetwork::Health::unavailable});
  const auto viewer = open(kMill);
  EXPECT_FALSE(catches_up(*viewer));
  EXPECT_EQ(viewer->follower->head()->anchor(), ledger.anchor());
}

TEST_F(FollowerTest, AFeedStopsIfTheFillerThatItMadeIsNotTheLedgers) {
  add_strangers(10, 2);
  KnownFiller other_leaf = copied_filler(11);
  other_leaf.make = [make = other_leaf.make](ledger::SealNumber number) {
    FetchedSeal seal = make(number);
    if (number == 3) seal.scan.rows[0].leaf.bytes[0] ^= 1;
    return seal;
  };
  const KnownFiller too_long{.last = 20, .make = [](auto) { return FetchedSeal{}; }};
  for (const KnownFiller& filler : {other_leaf, too_long}) {
    Client client(loop, network, network.directory());
    Feed feed(loop, loop, network, client, ledger.id(), filler);
    const auto mill = open(kMill, nullptr, &feed);
    feed.start();
    EXPECT_FALSE(catches_up(*mill));
    EXPECT_EQ(mill->follower->failure().value().code, "other_filler");
  }
}

TEST_F(FollowerTest, WalletsShareAFeedThatSkipsFillerAndLaterOpenAlone) {
  add_strangers(40, 9);
  trade(2);
  Client client(loop, network, network.directory());
  auto feed = std::make_unique<Feed>(loop, loop, network, client, ledger.id(), copied_filler(41));
  auto mill = open(kMill, nullptr, feed.get());
  auto press = open(kPress, nullptr, feed.get());
  feed->start();
  expect_complete(*mill, kMill);
  expect_complete(*press, kPress);
  EXPECT_EQ(press->seals_seen, ledger.anchor().seal - 39);
  EXPECT_EQ(*details_fetched().upper_bound(1), 42U);

  const auto storage = mill->storage;
  mill.reset();
  press.reset();
  feed.reset();
  expect_complete(*open(kMill, storage), kMill);
  trade(1);
  expect_complete(*open(kMill, storage), kMill);
  expect_complete(*open(kMill, storage), kMill);
}

}  // namespace
}  // namespace pledger::wallet
