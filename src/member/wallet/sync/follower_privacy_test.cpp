// What a relay is asked for must not depend on what the wallet owns.
#include "contracts/pool/wallet/test_viewer.h"
#include "wallet/sync/bookmark.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using consortium::kPress;
using enum pool::Operation;

using Seals = std::set<ledger::SealNumber>;
using Requests = std::vector<std::pair<Instant, protocol::FeedRange>>;

// The seals in which the mill draws, and those in which it gets a grant. Every seal has one row
// whatever it owns, so the public files are alike.
struct Fortune {
  Seals draws;
  Seals grants;
};

enum class Stop : uint8_t { clean, crash, old_backup, lost_store };

// The mill's wallet through a stop and a restart, with each of its requests for the feed.
class Life : FollowedWorld {
 public:
  // The phases are offered to its store at the first start and at later ones. None is for a draw.
  explicit Life(Fortune fortune, std::optional<uint32_t> phase = 0,
                std::optional<uint32_t> later_phase = 0)
      : fortune_(std::move(fortune)) {
    waypoints_phase = phase;
    viewer_ = open(kMill);
    waypoints_phase = later_phase;
  }

  // The first seal that it asks for after a crash.
  ledger::SealNumber resumption_after(ledger::SealNumber seal) {
    live_until(seal);
    const auto storage = viewer_->storage->after_power_cut();
    viewer_.reset();
    requests_.clear();
    viewer_ = open(kMill, storage);
    watch(1s);
    return requests_.at(0).second.first;
  }

  Requests with_stop(Stop stop, ledger::SealNumber at_seal, Duration into_seal) {
    live_until(at_seal / 2);
    const auto backup = viewer_->storage->after_power_cut();
    live_until(at_seal - 1);
    add_seal();
    watch(into_seal);
    if (stop == Stop::clean) viewer_->store.when_durable([] {});
    watch(1ms);
    auto storage = stop == Stop::old_backup ? backup : viewer_->storage->after_power_cut();
    if (stop == Stop::lost_store) storage = nullptr;
    viewer_.reset();
    live_until(at_seal + 3);

    viewer_ = open(kMill, storage);
    live_until(at_seal + 120);
    EXPECT_FALSE(viewer_->follower->progress().reads_details);
    expect_complete(*viewer_, kMill);
    return requests_;
  }

  // The store is put back long after its backup, and again after a crash on the way.
  Requests with_stale_backup(Duration until_crash) {
    live_until(110);
    const auto backup = viewer_->storage->after_power_cut();
    viewer_.reset();
    while (ledger.anchor().seal < 400) add_seal();
    requests_.clear();
    network.max_reply_bytes = 5000;
    viewer_ = open(kMill, backup);
    watch(until_crash);
    const auto storage = viewer_->storage->after_power_cut();
    viewer_.reset();
    viewer_ = open(kMill, storage);
    watch(3s);
    expect_complete(*viewer_, kMill);
    return requests_;
  }

  // When the wallet first asks for details, once another copy has drawn.
  std::pair<Instant, protocol::FeedRange> with_second_copy(ledger::SealNumber draws_in) {
    live_until(draws_in - 1);
    requests_.clear();
    commit(attempt(kMill, {draw, "OTHER COPY", {1}}));
    watch(250ms);
    live_until(130);
    expect_complete(*viewer_, kMill);
    const auto first = std::ranges::find(requests_, ledger::Part::detail,
                                         [](const auto& one) { return one.second.part; });
    return requests_.at(first - requests_.begin());
  }

  void damage_files_after_the_waypoint() {
    for (FakeNetwork::Relay& relay : network.relays) {
      relay.tamper = [this](ledger::SealNumber seal, ledger::Part part, Bytes& file) {
        if (seal > 50 && seal < 62 && served_[{seal, part}]++ % 3 == 1) file.back() ^= 1;
      };
    }
  }

 private:
  void add_seal() {
    const ledger::SealNumber seal = ledger.anchor().seal + 1;
    if (fortune_.draws.contains(seal)) {
      commit(attempt(kMill, {draw, std::to_string(seal), {1}}, viewer_.get()));
    } else if (fortune_.grants.contains(seal)) {
      ledger.commit(kAlder, {grant, std::to_string(seal), {1}, kMill});
    } else {
      add_strangers(1, 1);
    }
  }

  void live_until(ledger::SealNumber seal) {
    while (ledger.anchor().seal < seal) {
      add_seal();
      watch(250ms);
    }
  }

  void watch(Duration span) {
    for (Duration passed{}; passed < span; passed += 1ms) {
      loop.run_for(1ms);
      for (const auto& range : std::exchange(network.fetched, {})) {
        requests_.emplace_back(loop.now(), range);
      }
    }
  }

  Fortune fortune_;
  std::map<std::pair<ledger::SealNumber, ledger::Part>, int> served_;
  std::unique_ptr<Viewer> viewer_;
  Requests requests_;
};

const Fortune kNothing;
const Fortune kEarly{.draws = {5, 33}, .grants = {51}};
const Fortune kLate{.draws = {48, 50, 57, 60, 62, 125}, .grants = {20, 49, 58, 100}};

TEST(FollowerPrivacy, WalletsStoppedAtOneMomentAskTheSameWhateverTheyOwn) {
  for (const Stop stop : {Stop::clean, Stop::crash, Stop::old_backup, Stop::lost_store}) {
    const Requests bystander = Life(kNothing).with_stop(stop, 60, 100ms);
    EXPECT_EQ(Life(kEarly).with_stop(stop, 60, 100ms), bystander) << static_cast<int>(stop);
    EXPECT_EQ(Life(kLate).with_stop(stop, 60, 100ms), bystander) << static_cast<int>(stop);
  }
}

TEST(FollowerPrivacy, AStaleBackupDoesNotShowWhereTheTransactionsThatItLacksAre) {
  for (const Duration until_crash : {30ms, 60ms, 90ms, 2000ms}) {
    EXPECT_EQ(Life({.draws = {230}}).with_stale_backup(until_crash),
              Life({.draws = {340, 400}}).with_stale_backup(until_crash));
  }
}

TEST(FollowerPrivacy, ASecondCopyDoesNotShowWhichSealHasItsTransaction) {
  EXPECT_EQ(Life(kNothing).with_second_copy(111), Life(kNothing).with_second_copy(119));
}

// Seal 50 is a waypoint, and a wallet that has just found something syncs sooner than an idle one.
TEST(FollowerPrivacy, ACrashAroundAWaypointShowsNothing) {
  for (const ledger::SealNumber seal : {49, 50, 51}) {
    for (const Duration into_seal : {0ms, 100ms}) {
      const Requests bystander = Life(kNothing).with_stop(Stop::crash, seal, into_seal);
      EXPECT_EQ(Life(kLate).with_stop(Stop::crash, seal, into_seal), bystander) << seal;
    }
  }
}

constexpr uint32_t kPhaseOfSeal57 = 43'000;  // Its waypoints are seals 7, 57, 107 and so on.
constexpr uint32_t kPhaseOfSeal51 = 49'000;

TEST(FollowerPrivacy, WalletsWithOnePhaseAskTheSameWhateverTheyOwn) {
  for (const Stop stop : {Stop::clean, Stop::crash, Stop::old_backup, Stop::lost_store}) {
    for (const ledger::SealNumber seal : {56, 57, 58}) {
      const auto requests = [&](const Fortune& fortune) {
        return Life(fortune, kPhaseOfSeal57, kPhaseOfSeal51).with_stop(stop, seal, 100ms);
      };
      EXPECT_EQ(requests(kLate), requests(kNothing)) << static_cast<int>(stop) << " " << seal;
    }
  }
}

TEST(FollowerPrivacy, AStoreKeepsItsPhase) {
  Life life(kLate, kPhaseOfSeal57, std::nullopt);
  EXPECT_EQ(life.resumption_after(100), 58);
  EXPECT_EQ(life.resumption_after(160), 158);
}

// By the new phase, seal 51 would seem to be beyond all that the wallet had read. It would then
// stop reading details while its last transactions could still commit.
TEST(FollowerPrivacy, AnEarlierReleasesStoreTakesAPhaseOnlyAtItsNextWaypoint) {
  EXPECT_EQ(Life(kLate, 0, kPhaseOfSeal51).with_stop(Stop::crash, 99, 100ms),
            Life(kLate, 0, 0).with_stop(Stop::crash, 99, 100ms));

  Life life(kLate, 0, kPhaseOfSeal57);
  EXPECT_EQ(life.resumption_after(60), 51);
  EXPECT_EQ(life.resumption_after(99), 51);
  EXPECT_EQ(life.resumption_after(105), 101);
  EXPECT_EQ(life.resumption_after(150), 108);
}

TEST(FollowerPrivacy, NewStoresOfOneKeySaveTheirWaypointsAtManySeals) {
  FollowedWorld world;
  world.waypoints_phase.reset();
  std::vector<std::unique_ptr<Viewer>> viewers(20);
  for (auto& viewer : viewers) viewer = world.open(kMill);
  world.add_strangers(60, 1);
  Seals waypoints;
  for (const auto& viewer : viewers) {
    ASSERT_TRUE(world.catches_up(*viewer));
    Bookmark saved(viewer->store);
    ASSERT_TRUE(saved.load(world.ledger.id()));
    EXPECT_GT(saved.waypoint().number + Bookmark::kMostSealsBetweenWaypoints,
              world.ledger.anchor().seal);
    waypoints.insert(saved.waypoint().number);
  }
  EXPECT_GT(waypoints.size(), 10);
}

TEST(FollowerPrivacy, DamagedFilesDoNotShowWhichSealsWereAppliedBeforeARestart) {
  const auto requests = [](const Fortune& fortune) {
    Life life(fortune);
    life.damage_files_after_the_waypoint();
    return life.with_stop(Stop::crash, 60, 100ms);
  };
  EXPECT_EQ(requests(kLate), requests(kNothing));
}

TEST(FollowerPrivacy, WhatIsFetchedDoesNotDependOnPartyOperationOrAmount) {
  const auto fetches = [](notes::MemberId watcher, notes::MemberId actor,
                          pool::LedgerRequest request) {
    FollowedWorld world;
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
  EXPECT_EQ(fetches(kBirch, kBirch, {grant, "C", {7}, kPress}),
            fetches(kAlder, kMill, {draw, "A", {1}}));
}

TEST(FollowerPrivacy, AKeyThatIsNotYetAdmittedReadsNoDetails) {
  FollowedWorld world;
  world.trade(2);
  Viewer newcomer(world.loop, world.network,
                  notes::viewing_key(notes::spending_key(notes::random_seed())),
                  std::make_shared<MemoryStorage>());
  ASSERT_TRUE(world.catches_up(newcomer));
  EXPECT_EQ(world.details_fetched(), Seals{});
}

TEST(FollowerPrivacy, AReaderOfAnothersKeyDoesNotShowWhenItsMemberWasAdmitted) {
  FollowedWorld world;
  world.trade(2);
  const notes::SpendingKey late = notes::spending_key(notes::random_seed());
  world.ledger.enact(
      consortium::Admit{{consortium::enrolment_of("loom", notes::Role::exporter, late)}});
  world.trade(2);
  const auto fetched_for = [&](const notes::SpendingKey& key) {
    world.network.fetched.clear();
    Viewer reader(world.loop, world.network, notes::viewing_key(key),
                  std::make_shared<MemoryStorage>(), true);
    EXPECT_TRUE(world.catches_up(reader));
    return world.details_fetched();
  };
  EXPECT_EQ(fetched_for(late), fetched_for(world.ledger.key(consortium::kMill)));
}

}  // namespace
}  // namespace pledger::wallet
