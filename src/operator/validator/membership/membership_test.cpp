#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "protocol/envelope.h"
#include "protocol/routes.h"
#include "store/names.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

Policy policy_with_long_log() {
  Policy policy = tiny_policy();
  policy.seals_in_log = Policy{}.seals_in_log;
  return policy;
}

// The governors of a story.
class Changes {
 public:
  explicit Changes(Story& story) : story_(story) {}

  // Returns the joiners, which have not started.
  std::vector<ValidatorId> order(size_t joiners, const std::vector<ValidatorId>& leavers) {
    ledger::ValidatorChange change;
    std::vector<ValidatorId> ids;
    while (ids.size() < joiners) {
      const auto [info, secrets] = make_validator(story_.cluster.size());
      ids.push_back(story_.cluster.add_joiner(secrets));
      change.add.push_back({info, info.name + ":1", info.name + ":2"});
    }
    for (const ValidatorId id : leavers) change.remove.push_back("validator-" + std::to_string(id));
    const ledger::Script script = script_of(change, fields_);
    const auto& insert = std::get<ledger::Insert>(script.transcript.back());
    fields_.apply({{ledger::kSystem, insert.field, insert.item}, insert.value});
    ledger::Act act{{.sequence = ++acts_, .steps = {script}}};
    for (const uint32_t governor : {0, 1}) {
      act.endorsements.push_back(
          endorse(story_.cluster.ledger(), act.motion, ledger::sample::governor(governor)));
    }
    EXPECT_TRUE(is_committed(story_.call(story_.leader(), act)));
    story_.loop.run_for(1s);
    return ids;
  }

  // Waits until just these vote, and the leavers are dropped. Then it stops the leavers.
  bool end_with(const order::NodeIds& voters) {
    Cluster& cluster = story_.cluster;
    const auto is_done = [&] {
      return std::ranges::all_of(voters, [&](ValidatorId id) {
        if (!cluster.is_up(id)) return true;
        const Status status = cluster.status(id);
        return status.ready && !status.change && status.validators->members() == voters &&
               status.order.membership == order::Membership{voters};
      });
    };
    for (int tries = 0; tries < 600 && !is_done(); ++tries) story_.loop.run_for(100ms);
    for (const ValidatorId id : cluster.all()) {
      if (cluster.is_up(id) && !std::ranges::count(voters, id)) cluster.kill(id);
    }
    return is_done() && story_.settle();
  }

  void start(const std::vector<ValidatorId>& ids) {
    for (const ValidatorId id : ids) story_.cluster.start(id);
  }

 private:
  Story& story_;
  ledger::Fields fields_;
  uint64_t acts_ = 0;
};

TEST(ChangingValidators, TwoJoinAndThenAnyTwoOfFiveMayFail) {
  Story story(3);
  Changes changes(story);
  ASSERT_TRUE(story.fill_seals(0, 10));
  changes.start(changes.order(2, {}));
  ASSERT_TRUE(changes.end_with({0, 1, 2, 3, 4}));
  EXPECT_EQ(story.status(story.leader()).may_fail(), 2);

  story.cluster.kill(0);
  story.cluster.kill(1);
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(story.fill_seals(4, 2));
}

enum class Taken : uint8_t { before_the_act, after_the_admission, before_the_voters_change };
constexpr std::array kAllTimes{Taken::before_the_act, Taken::after_the_admission,
                               Taken::before_the_voters_change};

// Three founders become five, and images are taken of their disks. The five then commit a spend
// while founder 0 is away. The ledger's bound on old disks is two.
struct Grown {
  Grown(Taken taken, bool founder_0_stops) {
    story.loop.run_for(2s);
    take_images_if(taken == Taken::before_the_act);
    const std::vector<ValidatorId> joiners = changes.order(2, {});
    take_images_if(taken == Taken::after_the_admission);
    changes.start(joiners);
    EXPECT_TRUE(story.loop.run_until(
        [&] { return cluster.status(1).validators->voters().size() == 5; }, 10s));
    for (const ValidatorId id : {1, 2}) {
      EXPECT_EQ(cluster.status(id).order.membership, order::Membership::of_founders(3));
    }
    take_images_if(taken == Taken::before_the_voters_change);
    story.loop.run_for(5s);
    EXPECT_EQ(cluster.status(3).order.membership, order::Membership::of_founders(5));
    founder_0_stops ? cluster.kill(0) : cluster.cut_off({0});
    story.loop.run_for(2s);
    first = story.call(3, spend);
    EXPECT_TRUE(is_committed(first));
    story.loop.run_for(10ms);
    for (const ValidatorId id : joiners) cluster.keep_known_set(id);
  }

  void take_images_if(bool is_time) {
    if (is_time) images = {{0, cluster.disk(0)}, {1, cluster.disk(1)}, {2, cluster.disk(2)}};
  }

  // Stops all but founder 0, and starts that one and these founders, on their images.
  void put_back(const std::vector<ValidatorId>& founders) {
    for (const ValidatorId id : {1, 2, 3, 4}) cluster.kill(id);
    cluster.heal();
    for (const ValidatorId id : founders) cluster.disk(id) = images.at(id);
    changes.start(founders);
    if (!cluster.is_up(0)) cluster.start(0);
    story.loop.run_for(10s);
  }

  void expect_the_spend_everywhere() {
    ASSERT_TRUE(story.settle());
    ASSERT_TRUE(story.fill_seals(0, 1));
    for (const ValidatorId id : cluster.all()) {
      if (!cluster.is_up(id)) continue;
      EXPECT_EQ(story.call(id, spend).receipt, first.receipt);
    }
  }

  Story story{3, 2, policy_with_long_log()};
  Cluster& cluster = story.cluster;
  Changes changes{story};
  std::map<ValidatorId, store::MemoryFileSystem> images;
  const ledger::Transaction spend = story.transaction();
  protocol::Reply first;
};

TEST(OldDisksAcrossAChange, OneReversesNothingHoweverLongTheJoinersAreAway) {
  for (const Taken taken : kAllTimes) {
    for (const bool founder_0_stops : {true, false}) {
      SCOPED_TRACE(::testing::Message() << int(taken) << " " << founder_0_stops);
      Grown grown(taken, founder_0_stops);
      grown.put_back({1});
      EXPECT_FALSE(grown.cluster.newest_leader());
      grown.cluster.start(2);
      grown.story.loop.run_for(10s);
      EXPECT_FALSE(grown.cluster.newest_leader());
      EXPECT_EQ(grown.cluster.status(2).order.must_start, 2);
      grown.changes.start({3, 4});
      grown.expect_the_spend_everywhere();
    }
  }
}

TEST(OldDisksAcrossAChange, TwoReverseNothingHoweverLongTheJoinersAreAway) {
  for (const Taken taken : kAllTimes) {
    for (const bool founder_0_stops : {true, false}) {
      SCOPED_TRACE(::testing::Message() << int(taken) << " " << founder_0_stops);
      Grown grown(taken, founder_0_stops);
      grown.put_back({1, 2});
      EXPECT_FALSE(grown.cluster.newest_leader());
      grown.changes.start({3, 4});
      grown.expect_the_spend_everywhere();
    }
  }
}

TEST(ChangingValidators, GrowthWaitsUntilAnAbsentFounderIsStartedOrRemoved) {
  for (const bool is_removed : {false, true}) {
    for (const bool dies_midway : {false, true}) {
      SCOPED_TRACE(::testing::Message() << is_removed << " " << dies_midway);
      Story story(3);
      Changes changes(story);
      const ValidatorId leader = story.leader();
      const ValidatorId absent = story.follower();
      const auto membership = [&] { return story.status(leader).order.membership; };
      changes.start(changes.order(2, {}));
      ASSERT_TRUE(
          story.loop.run_until([&] { return !dies_midway || membership().is_joint(); }, 10s));
      story.cluster.kill(absent);
      story.loop.run_for(10s);
      EXPECT_TRUE(story.fill_seals(leader, 20));
      EXPECT_THAT(membership().voters, ElementsAre(0, 1, 2));
      EXPECT_THAT(story.status(leader).change.value_or(""),
                  HasSubstr("start or remove validator-" + std::to_string(absent)));

      order::NodeIds voters = story.cluster.all();
      if (is_removed) {
        changes.order(0, {absent});
        std::erase(voters, absent);
      } else {
        story.cluster.disk(absent) = {};
        story.cluster.start(absent);
      }
      EXPECT_TRUE(changes.end_with(voters));
    }
  }
}

// Three founders on old or blank disks are just as they were at a time when they had to commit, so
// they must never become a minority. The acts here are those that banks of release 0.6 would sign.
TEST(OldDisksAcrossAChange, ThreeFoundersNeverBecomeAMinority) {
  for (const size_t at_first : {0, 2}) {
    SCOPED_TRACE(at_first);
    Story story(3);
    Changes changes(story);
    if (at_first > 0) changes.start(changes.order(at_first, {}));
    ASSERT_TRUE(changes.end_with(story.cluster.all()));
    const std::vector<ValidatorId> joiners = changes.order(4 - at_first, {});
    changes.start(joiners);
    story.loop.run_for(30s);
    const ValidatorId leader = story.leader();
    EXPECT_EQ(story.status(leader).order.membership.voters.size(), 3 + at_first);
    EXPECT_THAT(story.status(leader).change.value_or(""), HasSubstr("may not grow beyond 6"));
    EXPECT_TRUE(story.fill_seals(leader, 2));

    changes.order(0, {joiners.back()});
    EXPECT_TRUE(changes.end_with({0, 1, 2, 3, 4, 5}));
  }
}

TEST(OldDisksAcrossAChange, ThreeReverseNothingIfOneKnowsOfAnUpdateThatItsLogLacks) {
  for (const Taken taken : {Taken::before_the_act, Taken::after_the_admission}) {
    for (const ValidatorId knower : {1, 2}) {
      SCOPED_TRACE(::testing::Message() << int(taken) << " " << knower);
      Grown grown(taken, true);
      grown.cluster.keep_known_set(knower);
      grown.put_back({0, 1, 2});
      EXPECT_FALSE(grown.cluster.newest_leader());
      EXPECT_THAT(grown.cluster.status(0).problem.value_or(""), HasSubstr("lacks a change"));
      grown.changes.start({3, 4});
      grown.expect_the_spend_everywhere();
    }
  }
}

// The founders are then just as they were at a time when they had to commit.
TEST(OldDisksAcrossAChange, ThreeMayMakeASecondHistoryAndThenEachSideKeepsItsOwn) {
  for (const Taken taken : kAllTimes) {
    for (const size_t rival_seals : {0, 1, 12}) {
      SCOPED_TRACE(::testing::Message() << int(taken) << " " << rival_seals);
      Grown grown(taken, true);
      Cluster& cluster = grown.cluster;
      grown.story.loop.run_for(1s);
      ASSERT_TRUE(grown.story.fill_seals(3, 20));
      grown.put_back({0, 1, 2});
      ASSERT_TRUE(cluster.leader() && grown.story.fill_seals(0, rival_seals));
      const auto seals_of = [&](ValidatorId id) {
        store::MemoryFileSystem copy = cluster.disk(id);
        const auto archive = store::Archive::open(copy).value();
        std::vector<ledger::SealHeader> headers;
        while (headers.size() < archive->last())
          headers.push_back(archive->header(headers.size() + 1).value());
        return headers;
      };
      std::map<ValidatorId, std::vector<ledger::SealHeader>> before;
      for (const ValidatorId id : cluster.all()) before[id] = seals_of(id);
      ASSERT_GT(before[3].back().end, grown.first.receipt.position);

      grown.changes.start({3, 4});
      grown.story.loop.run_for(20s);
      for (const ValidatorId id : cluster.all()) {
        EXPECT_THAT(seals_of(id), ::testing::IsSupersetOf(before[id])) << id;
      }
      // Founders with no seal of their own may take the joiners' history.
      if (rival_seals == 0 && cluster.status(3).serving) {
        grown.expect_the_spend_everywhere();
        continue;
      }
      for (const ValidatorId id : {3, 4}) EXPECT_FALSE(cluster.status(id).serving);
    }
  }
}

TEST(ChangingValidators, ALogWithABadSectorIsGivenUpAfterAChangeToo) {
  Story story(3);
  Changes changes(story);
  changes.start(changes.order(2, {}));
  ASSERT_TRUE(changes.end_with({0, 1, 2, 3, 4}));
  const ValidatorId harmed = story.follower();
  story.cluster.kill(harmed);
  store::MemoryFileSystem& disk = story.cluster.disk(harmed);
  disk.ruin_first_sector(disk.list(store::kLogPrefix)->back());
  story.cluster.start(harmed);
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(is_committed(story.call(harmed, story.transaction())));
}

// A minority is cut off, and comes back just as another validator dies. No disk is old.
struct Absence {
  ValidatorId validators = 3;
  bool leader_dies = false;
  bool has_update = true;
  bool has_long_log = true;
};

void expect_commits_after(const Absence& absence) {
  Story story = absence.has_long_log ? Story(absence.validators, 2, policy_with_long_log())
                                     : Story(absence.validators);
  Cluster& cluster = story.cluster;
  const ValidatorId leader = story.leader();
  const ValidatorId other = story.follower();
  std::vector<ValidatorId> absent;
  while (absent.size() < absence.validators / 2U)
    absent.push_back(story.follower(absent.size() + 1));
  const ledger::Transaction spend = story.transaction();
  const protocol::Reply first = story.call(leader, spend);
  ASSERT_TRUE(is_committed(first) && story.fill_seals(leader, 2));
  cluster.cut_off(absent);
  story.loop.run_for(3s);
  if (absence.has_update) Changes(story).order(1, {});
  ASSERT_TRUE(is_committed(story.call(leader, story.transaction())));

  cluster.kill(absence.leader_dies ? leader : other);
  cluster.heal();
  ASSERT_TRUE(story.settle(3s));
  for (const ValidatorId id : absent) {
    EXPECT_TRUE(is_committed(story.call(id, story.transaction())));
    EXPECT_EQ(story.call(id, spend).receipt, first.receipt);
  }
}

TEST(ChangingValidators, ThoseThatMissedAnUpdateStillMakeAQuorum) {
  for (const ValidatorId validators : {3, 5}) {
    for (const bool leader_dies : {true, false}) {
      SCOPED_TRACE(::testing::Message() << validators << " " << leader_dies);
      expect_commits_after({validators, leader_dies});
      expect_commits_after(
          {.validators = validators, .leader_dies = leader_dies, .has_update = false});
      expect_commits_after(
          {.validators = validators, .leader_dies = leader_dies, .has_long_log = false});
    }
  }
}

TEST(ChangingValidators, OneThatMissedAWholeChangeAndManySealsMakesAQuorumWithTheJoiners) {
  Story story(3);
  Changes changes(story);
  story.cluster.cut_off({0});
  story.loop.run_for(3s);
  ASSERT_TRUE(story.fill_seals(1, 20));
  changes.start(changes.order(2, {2}));
  story.loop.run_for(10s);
  ASSERT_TRUE(story.fill_seals(3, 20));

  for (const ValidatorId id : {1, 2}) story.cluster.kill(id);
  story.cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(story.fill_seals(0, 1));
}

class ASurvivorThatSkippedTheRejoins : public ::testing::Test {
 protected:
  void fall_behind() {
    cluster.cut_off({survivor});
    story.loop.run_for(3s);
    ASSERT_TRUE(story.fill_seals(leader, 21));
  }

  void connect_all_but(std::optional<ValidatorId> away) {
    cluster.set_network([away](ValidatorId from, ValidatorId to, ByteView) {
      const bool is_lost = from == away || to == away;
      return is_lost ? std::nullopt : std::optional(1ms);
    });
  }

  void catch_up() {
    connect_all_but(std::nullopt);
    ASSERT_TRUE(story.settle());
    ASSERT_EQ(story.leader(), leader);
  }

  bool commits_once_the_leader_dies() {
    connect_all_but(absent);
    story.loop.run_for(3s);
    changes.order(1, {});
    cluster.kill(leader);
    cluster.heal();
    return story.settle(3s) && is_committed(story.call(absent, story.transaction()));
  }

  Story story{3, 2, policy_with_long_log()};
  Cluster& cluster = story.cluster;
  Changes changes{story};
  const ValidatorId leader = story.leader();
  const ValidatorId survivor = story.follower();
  const ValidatorId absent = story.follower(1);
};

TEST_F(ASurvivorThatSkippedTheRejoins, MakesAQuorumWithOneThatMissedAnUpdate) {
  fall_behind();
  catch_up();
  EXPECT_TRUE(commits_once_the_leader_dies());
}

TEST_F(ASurvivorThatSkippedTheRejoins, DoesSoThoughItMissedAnUpdateItself) {
  fall_behind();
  changes.order(1, {});
  catch_up();
  ASSERT_EQ(story.metric(survivor, "restarts_total"), 0);
  EXPECT_TRUE(commits_once_the_leader_dies());
}

// Two of five miss an update. One has it in a seal when the leader and another die.
// The other then hears either that one first, or the survivor that has the whole log.
class TwoThatMissedAnUpdate : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.cut_off({fetcher, absent});
    story.loop.run_for(3s);
    Changes(story).order(1, {});
    ASSERT_TRUE(story.fill_seals(leader, 10));
    cluster.set_network([this](ValidatorId from, ValidatorId to, ByteView bytes) {
      is_fetching |= from == fetcher && is_a<SealsWanted>(bytes);
      return from == absent || to == absent ? std::nullopt : std::optional(1ms);
    });
    ASSERT_TRUE(story.loop.run_until([this] { return is_fetching; }, 10s));
    for (const ValidatorId id : {leader, other}) cluster.kill(id);
    story.loop.run_for(4s);
    ASSERT_EQ(story.status(fetcher).seal, story.status(survivor).seal);
    ASSERT_EQ(story.status(fetcher).order.standing, order::Standing::trusted);
  }

  bool commits_after_the_absent_one_hears_first(ValidatorId first) {
    cluster.set_network([this, first](ValidatorId from, ValidatorId to, ByteView) {
      const bool is_lost = (from == absent && to != first) || (to == absent && from != first);
      return is_lost ? std::nullopt : std::optional(1ms);
    });
    story.loop.run_for(5s);
    cluster.heal();
    return story.settle() && story.fill_seals(absent, 1);
  }

  Story story{5};
  Cluster& cluster = story.cluster;
  const ValidatorId leader = story.leader();
  const ValidatorId other = story.follower();
  const ValidatorId survivor = story.follower(1);
  const ValidatorId fetcher = story.follower(2);
  const ValidatorId absent = story.follower(3);
  bool is_fetching = false;
};

TEST_F(TwoThatMissedAnUpdate, MakeAQuorumIfTheOneWithTheWholeLogSpeaksFirst) {
  EXPECT_TRUE(commits_after_the_absent_one_hears_first(survivor));
}

TEST_F(TwoThatMissedAnUpdate, MakeAQuorumIfTheOneThatFetchedSealsSpeaksFirst) {
  EXPECT_TRUE(commits_after_the_absent_one_hears_first(fetcher));
}

TEST(ChangingValidators, OneThatMissedAnUpdateCatchesUpWithTheSameLeader) {
  Story story(3, 2, policy_with_long_log());
  const ValidatorId leader = story.leader();
  const ValidatorId absent = story.follower();
  const order::Term term = story.status(leader).order.term;
  ASSERT_TRUE(story.fill_seals(leader, 1) && story.settle());
  ASSERT_TRUE(is_committed(story.call(absent, story.transaction())));
  story.cluster.cut_off({absent});
  story.loop.run_for(3s);
  Changes(story).order(1, {});
  story.cluster.heal();
  ASSERT_TRUE(story.settle(3s));
  EXPECT_EQ(story.metric(absent, "restarts_total"), 0);
  EXPECT_EQ(story.status(absent).order.term, term);
}

// A later term reaches it first, and its disk is slow to save that.
TEST(ChangingValidators, OneThatMissedAnUpdateKeepsItsStandingThoughItIsSavingATerm) {
  Story story(3);
  Cluster& cluster = story.cluster;
  const ValidatorId leader = story.leader();
  const ValidatorId absent = story.follower();
  const ValidatorId other = story.follower(1);
  cluster.cut_off({absent});
  story.loop.run_for(3s);
  Changes(story).order(1, {});
  cluster.pause(leader);
  story.loop.run_for(3s);
  cluster.resume(leader);
  story.loop.run_for(3s);
  const order::Term term = story.status(other).order.term;
  ASSERT_GT(term, story.status(absent).order.term);

  cluster.kill(leader);
  cluster.set_hanging(absent, Cluster::Thread::log, true);
  cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<order::Message>(bytes) ? std::optional(1ms) : std::nullopt;
  });
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(absent).order.term == term; }, 2s));
  cluster.heal();
  story.loop.run_for(2s);
  cluster.set_hanging(absent, Cluster::Thread::log, false);
  EXPECT_TRUE(story.settle(5s));
}

// Three old disks are beyond the bound. While the joiners are away, the founders are just as they
// were before the change.
class FoundersOnOldDisks : public ::testing::Test {
 protected:
  void SetUp() override {
    changes.start(changes.order(2, {}));
    ASSERT_TRUE(changes.end_with({0, 1, 2, 3, 4}));
    ASSERT_TRUE(story.fill_seals(1, 1));
    story.loop.run_for(2s);
    truth = cluster.status(3);
    ASSERT_TRUE(story.fill_seals(1, 1));  // That seal is then on the disks, and not only in logs.
    last_position = cluster.status(1).position;
    for (const ValidatorId id : {3, 4}) cluster.keep_known_set(id);
    for (const ValidatorId id : cluster.all()) cluster.kill(id);
    for (const ValidatorId id : {0, 1, 2}) cluster.disk(id) = images[id];
    changes.start({0, 1, 2});
    story.loop.run_for(5s);
    ASSERT_TRUE(is_committed(story.call(0, story.transaction())));
  }

  Story story{3};
  Cluster& cluster = story.cluster;
  Changes changes{story};
  const std::array<store::MemoryFileSystem, 3> images{cluster.disk(0), cluster.disk(1),
                                                      cluster.disk(2)};
  Status truth;
  ledger::Position last_position = 0;
};

TEST_F(FoundersOnOldDisks, TakeNoCallFromARelayThatHasSeenTheChange) {
  const auto status_of_call = [&](ValidatorId id) {
    const crypto::ExchangeKey key = truth.validators->ever()[id].info.envelope;
    const std::string updates = std::to_string(truth.validators->version());
    return story
        .request(id, {"POST",
                      protocol::call_path(id),
                      {{protocol::kUpdatesHeader, updates}},
                      protocol::encrypt_call(cluster.ledger(), key, story.transaction()).envelope})
        .status;
  };
  const ledger::Position before = cluster.status(0).position;
  for (const ValidatorId id : {0, 1, 2}) EXPECT_EQ(status_of_call(id), 503);
  story.loop.run_for(1s);
  EXPECT_EQ(cluster.status(0).position, before);

  for (const ValidatorId id : {0, 1, 2}) cluster.kill(id);
  changes.start({3});
  story.loop.run_for(1s);
  EXPECT_EQ(status_of_call(3), 200);
}

TEST_F(FoundersOnOldDisks, GiveNoSealToARelayThatHasSeenTheChange) {
  const net::Headers seen{{protocol::kUpdatesHeader, std::to_string(truth.validators->version())}};
  for (const std::string& path :
       {protocol::feed_path({1}), std::string(protocol::kNewestSealPath)}) {
    EXPECT_EQ(story.get(0, path).status, 200);
    EXPECT_EQ(story.request(0, {"GET", path, seen}).status, 503);
  }

  for (const ValidatorId id : {0, 1, 2}) cluster.kill(id);
  for (const ValidatorId id : {1, 2}) cluster.disk(id) = images[id];
  cluster.disk(0) = {};
  changes.start(cluster.all());
  ASSERT_TRUE(changes.end_with({0, 1, 2, 3, 4}));
  EXPECT_EQ(story.request(1, {"GET", protocol::feed_path({truth.seal}), seen}).status, 200);
}

TEST_F(FoundersOnOldDisks, DoNotMakeTheJoinersEraseTheTrueLedger) {
  ASSERT_TRUE(story.fill_seals(0, truth.seal));
  changes.start({3, 4});
  story.loop.run_for(30s);
  for (const ValidatorId id : {3, 4}) {
    EXPECT_GE(cluster.status(id).position, truth.position);
    EXPECT_NE(cluster.status(id).seal_hash, cluster.status(0).seal_hash);
  }
  for (const ValidatorId id : cluster.all()) EXPECT_FALSE(cluster.status(id).serving);
}

// As the runbook has it. Three blank disks of five would never be a quorum.
TEST_F(FoundersOnOldDisks, ComeBackToTheTrueLedgerOnceTheirOwnSealsAreGone) {
  ASSERT_TRUE(story.fill_seals(0, truth.seal));
  changes.start({3, 4});
  story.loop.run_for(30s);
  for (const ValidatorId id : {0, 1, 2}) cluster.kill(id);
  cluster.disk(0) = cluster.disk(1) = {};
  cluster.disk(2) = images[2];
  changes.start({0, 1, 2});
  ASSERT_TRUE(changes.end_with({0, 1, 2, 3, 4}));
  EXPECT_EQ(cluster.status(0).position, last_position);
  EXPECT_TRUE(story.fill_seals(0, 1));
}

TEST_F(FoundersOnOldDisks, SayWhyTheyWillNotLeadOnceTheyHaveHeardOfTheChange) {
  ASSERT_TRUE(story.fill_seals(0, truth.seal));
  changes.start({3, 4});
  story.loop.run_for(2s);
  for (const ValidatorId id : {3, 4}) cluster.kill(id);
  story.loop.run_for(10s);
  EXPECT_THAT(cluster.status(0).problem.value_or(""), HasSubstr("the ledger has forked"));
}

// Restarts every validator that is up, after `harm` has been done to their disks.
void restart_all(Story& story, const std::function<void()>& harm) {
  std::vector<ValidatorId> ids = story.cluster.all();
  std::erase_if(ids, [&](ValidatorId id) { return !story.cluster.is_up(id); });
  for (const ValidatorId id : ids) story.cluster.keep_known_set(id);
  for (const ValidatorId id : ids) story.cluster.kill(id);
  harm();
  for (const ValidatorId id : ids) story.cluster.start(id);
}

void ruin_newest(store::MemoryFileSystem& disk, const char* prefix) {
  disk.ruin_first_sector(disk.list(prefix)->back());
}

bool keeps_its_log(Story& story, ValidatorId id) {
  return story.cluster.disk(id).list(store::kSetAsidePrefix)->empty();
}

TEST(UnreadableDuringAChange, AVoterThatMissedAnUpdateCountsThoughItDoesNotCampaign) {
  for (const char* prefix : {store::kLogPrefix, store::kIndexPrefix}) {
    SCOPED_TRACE(prefix);
    Story story(3);
    story.cluster.kill(2);
    ASSERT_TRUE(story.settle());
    Changes(story).order(1, {});
    const ledger::Transaction spend = story.transaction();
    const protocol::Reply first = story.call(0, spend);
    ASSERT_TRUE(is_committed(first));

    restart_all(story, [&] { ruin_newest(story.cluster.disk(0), prefix); });
    story.cluster.start(2);
    story.loop.run_for(4s);
    EXPECT_THAT(story.status(1).order.waiting_for, ::testing::Contains(0));
    ASSERT_TRUE(story.settle());
    EXPECT_EQ(story.call(0, spend).receipt, first.receipt);
  }
}

TEST(UnreadableDuringAChange, JoinersThatNoLogCountsYetAreNotWaitedFor) {
  Story story(3);
  Cluster& cluster = story.cluster;
  Changes changes(story);
  changes.start(changes.order(2, {}));
  ASSERT_TRUE(story.loop.run_until(
      [&] { return cluster.status(story.leader()).validators->voters().size() == 5; }, 10s));
  const ValidatorId harmed = story.follower();
  for (const ValidatorId id : {0, 1, 2}) {
    ASSERT_EQ(cluster.status(id).order.membership, order::Membership::of_founders(3));
  }
  restart_all(story, [&] { ruin_newest(cluster.disk(harmed), store::kLogPrefix); });
  ASSERT_TRUE(changes.end_with({0, 1, 2, 3, 4}));
  EXPECT_TRUE(story.fill_seals(harmed, 1));
}

TEST(UnreadableDuringAChange, ErrorsThatPassMakeNoMajorityOfTheOldVotersBlank) {
  Story story(3);
  Cluster& cluster = story.cluster;
  Changes changes(story);
  const auto is_joint = [&](ValidatorId id) {
    return cluster.status(id).order.membership.is_joint();
  };
  // No follower is heard once it has the first entry of the change, so the second is not made.
  cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
    const bool is_lost =
        is_a<order::Message>(bytes) && is_joint(from) && from != cluster.newest_leader();
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  });
  changes.start(changes.order(2, {}));
  ASSERT_TRUE(
      story.loop.run_until([&] { return std::ranges::all_of(cluster.all(), is_joint); }, 10s));
  story.loop.run_for(100ms);
  cluster.heal();
  restart_all(story, [&] {
    for (const ValidatorId id : {0, 1}) cluster.disk(id).fail_reads(store::kLogPrefix);
  });
  story.loop.run_for(30s);
  for (const ValidatorId id : {0, 1}) {
    EXPECT_TRUE(keeps_its_log(story, id));
    cluster.disk(id).fail_reads({});
  }
  ASSERT_TRUE(changes.end_with({0, 1, 2, 3, 4}));
  EXPECT_TRUE(story.fill_seals(0, 1));
}

TEST_F(FoundersOnOldDisks, AreNoReasonForTheJoinersToGiveUpLogsThatTheyCannotRead) {
  for (const ValidatorId id : {3, 4}) cluster.disk(id).fail_reads(store::kLogPrefix);
  changes.start({3, 4});
  story.loop.run_for(30s);
  for (const ValidatorId id : {3, 4}) EXPECT_TRUE(keeps_its_log(story, id));
}

TEST(ChangingValidators, ADeadOneAndTheLeaderLeave) {
  Story story(5);
  Changes changes(story);
  const ValidatorId leader = story.leader();
  const ValidatorId dead = story.follower();
  story.cluster.kill(dead);
  order::NodeIds rest = story.cluster.all();
  std::erase_if(rest, [&](ValidatorId id) { return id == leader || id == dead; });

  changes.order(0, {leader, dead});
  story.loop.run_for(2s);
  EXPECT_EQ(story.status(leader).validators->phase_of(leader), ledger::Phase::removed);
  EXPECT_EQ(story.call(leader, story.transaction()).answer, protocol::Answer::unavailable);
  ASSERT_TRUE(changes.end_with(rest));

  story.cluster.kill(story.leader());
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(story.fill_seals(story.leader(), 2));
}

TEST(ChangingValidators, AJoinerThatNeverComesHoldsUpNothingAndCanBeRemoved) {
  Story story(3);
  Changes changes(story);
  const std::vector<ValidatorId> absent = changes.order(3, {});
  EXPECT_TRUE(story.fill_seals(0, 5));
  const Status waiting = story.status(story.leader());
  EXPECT_THAT(waiting.order.membership.all(), ElementsAre(0, 1, 2));
  EXPECT_THAT(waiting.change.value(), HasSubstr("validator-3 has yet to catch up"));

  changes.order(0, absent);
  EXPECT_TRUE(changes.end_with({0, 1, 2}));
}

TEST(ChangingValidators, AJoinerThatLacksALinkToOneThatWillVoteDoesNotVote) {
  for (const bool is_to_joiner : {false, true}) {
    Story story(3);
    Changes changes(story);
    story.cluster.unlink(3, is_to_joiner ? 4 : story.follower());
    changes.start(changes.order(2, {story.leader()}));
    story.loop.run_for(5s);
    EXPECT_THAT(story.status(story.leader()).change.value_or(""), HasSubstr("link to"));
    story.loop.run_for(20s);  // A leader that is to leave is replaced meanwhile.
    EXPECT_THAT(story.status(story.leader()).order.membership.all(), ElementsAre(0, 1, 2));
  }
}

TEST(ChangingValidators, ATriplingIsCalledOffThoughAMemberIsDown) {
  Story story(3);
  Cluster& cluster = story.cluster;
  Changes changes(story);
  const ValidatorId down = story.follower();
  const std::vector<ValidatorId> absent = changes.order(6, {});
  EXPECT_EQ(story.status(story.leader()).validators->members().size(), 9);

  cluster.kill(down);
  changes.order(0, absent);
  ASSERT_TRUE(changes.end_with({0, 1, 2}));
  ASSERT_TRUE(story.fill_seals(story.leader(), 10));
  cluster.start(down);
  ASSERT_TRUE(changes.end_with({0, 1, 2}));

  changes.start(changes.order(1, {0}));
  EXPECT_TRUE(changes.end_with({1, 2, 9}));
}

TEST(ChangingValidators, TheVotersStayWhileMostOfTheNewSetIsDown) {
  Story story(5);
  Changes changes(story);
  const std::vector<ValidatorId> dead{story.follower(0), story.follower(1)};
  for (const ValidatorId id : dead) story.cluster.kill(id);
  changes.order(0, {story.follower(2), story.follower(3)});
  EXPECT_TRUE(story.fill_seals(story.leader(), 5));
  EXPECT_THAT(story.status(story.leader()).change.value(), HasSubstr("only 1 of the new set of 3"));
}

TEST(ChangingValidators, AFounderThatWasDownFindsThatAllItsPeersAreNew) {
  Story story(3);
  Changes changes(story);
  story.cluster.kill(0);
  ASSERT_TRUE(story.settle());
  changes.start(changes.order(2, {1, 2}));
  ASSERT_TRUE(changes.end_with({0, 3, 4}));
  ASSERT_TRUE(story.fill_seals(3, 10));

  story.cluster.start(0);
  ASSERT_TRUE(changes.end_with({0, 3, 4}));
  EXPECT_TRUE(story.fill_seals(0, 1));
}

TEST(ChangingValidators, WithEveryFounderGoneTheClusterRestartsAndTakesAnEmptyDisk) {
  Story story(3);
  Changes changes(story);
  const ledger::Transaction early = story.transaction();
  const protocol::Reply first = story.call(0, early);
  changes.start(changes.order(3, {0, 1, 2}));
  ASSERT_TRUE(changes.end_with({3, 4, 5}));
  ASSERT_TRUE(story.fill_seals(3, 10));

  for (const ValidatorId id : {3, 4, 5}) story.cluster.kill(id);
  story.cluster.disk(5) = {};
  changes.start({3, 4, 5});
  ASSERT_TRUE(changes.end_with({3, 4, 5}));
  EXPECT_EQ(story.call(5, early).receipt, first.receipt);
}

TEST(ChangingValidators, ABatchCountsForNothingOnceItsSignerHasBeenRemoved) {
  Story story(4);
  Changes changes(story);
  const ValidatorId origin = story.follower(0);
  const ValidatorId leaver = story.follower(1);
  const BodyRules rules(story.cluster.genesis().charter);
  // Gives the leader a body that was signed by those two, and says whether its record committed.
  const auto commits = [&] {
    Body body{encode(Batch{1, {story.transaction()}})};
    const BatchHash hash = rules.hash_of(body.batch);
    for (const ValidatorId id : {origin, leaver}) {
      body.attestations.push_back(
          rules.attest(hash, {}, id, crypto::Signer(story.cluster.secrets(id).signer)));
    }
    const ledger::Position before = story.status(origin).position;
    const BodyCopy copy{id_of(hash, body.attestations), std::make_shared<const Body>(body)};
    story.cluster.node(story.leader()).receive(origin, *encode_message(copy));
    story.loop.run_for(1s);
    return story.status(origin).position > before;
  };
  EXPECT_TRUE(commits());

  order::NodeIds rest = story.cluster.all();
  std::erase(rest, leaver);
  changes.order(0, {leaver});
  ASSERT_TRUE(changes.end_with(rest));
  EXPECT_FALSE(commits());
}

TEST(ChangingValidators, TheVotersStayUntilEveryMajorityOfTheNewSetCouldRebuildHistory) {
  CodedStory story;
  Changes changes(story);
  ASSERT_TRUE(story.grow_old());
  for (const ValidatorId id : {0, 1, 2}) story.cluster.kill(id);
  ASSERT_TRUE(story.settle());
  changes.start(changes.order(1, {3}));
  story.loop.run_for(30s);
  EXPECT_THAT(story.status(story.leader()).change.value(),
              HasSubstr("4 of the new set hold all their shards, and 5 must"));

  story.cluster.start(0);
  EXPECT_TRUE(changes.end_with({0, 1, 2, 4, 5, 6, 7}));
}

TEST(ChangingValidators, ASegmentThatWasPlannedAmongSevenDoesNotHoldUpSix) {
  CodedStory story;
  Changes changes(story);
  ASSERT_TRUE(story.grow_old());
  bool have_six_voters = false;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    const Message message = decode_message(bytes).value();
    const auto* signature = std::get_if<SealSigned>(&message);
    have_six_voters |= signature != nullptr && signature->vote.electorate.since > 0;
    if (std::holds_alternative<HoldingReport>(message) && !have_six_voters)
      return std::optional<Duration>();
    return std::optional<Duration>(std::holds_alternative<ChangeReport>(message) ? 900ms : 1ms);
  });
  ASSERT_TRUE(story.fill_seals(story.leader(), 40));
  ledger::ValidatorIds rest = story.cluster.all();
  std::erase(rest, story.follower());
  changes.order(0, {story.follower()});
  ASSERT_TRUE(changes.end_with(rest));
  const order::Index last = story.status(story.leader()).order.last;
  story.loop.run_for(3s);
  EXPECT_EQ(story.status(story.leader()).order.last, last);
}

TEST(ChangingValidators, ADamagedCheckpointIsReplacedThoughOtherVotersCertifiedTheFirstSeals) {
  CodedStory story(8);
  Changes changes(story);
  ASSERT_TRUE(story.fill_seals(0, kMaxHeadersInChain) && story.settle_coding());
  changes.order(0, {7});
  ASSERT_TRUE(changes.end_with({0, 1, 2, 3, 4, 5, 6}));
  ASSERT_TRUE(story.fill_seals(0, 5) && story.settle_coding());

  story.cluster.kill(1);
  ASSERT_TRUE(story.cluster.disk(1).damage(1, store::kCheckpointName));
  story.cluster.start(1);
  story.loop.run_for(3s);
  EXPECT_TRUE(story.status(1).ready);
  EXPECT_EQ(story.metric(1, "snapshots_fetched_total"), 1);
}

TEST(ChangingValidators, JoinersHoldShardsOfHistoryFromBeforeTheyJoined) {
  CodedStory story;
  Changes changes(story);
  ASSERT_TRUE(story.grow_old());
  const ledger::SealNumber last = story.status(0).seal;
  const std::vector<ledger::SealFiles> history = story.read_feed(0, last);
  const size_t segments = story.shards(0).size();

  const std::vector<ValidatorId> joiners = changes.order(7, story.cluster.all());
  changes.start(joiners);
  for (int tries = 0; tries < 6000 && !story.status(7).order.membership.has(7); ++tries) {
    story.loop.run_for(10ms);
  }
  EXPECT_GE(story.shards(7).size(), segments);
  ASSERT_TRUE(changes.end_with(joiners));

  const ledger::SealNumber coded = story.status(7).history.coded_through;
  ASSERT_TRUE(story.fill_seals(7, 20) && story.settle_coding());
  EXPECT_GT(story.status(7).history.coded_through, coded);
  EXPECT_EQ(story.status(story.leader()).may_fail(), 3);
  for (const ValidatorId id : {7, 9, 11}) story.cluster.kill(id);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.read_feed(13, last), history);
}

}  // namespace
}  // namespace pledger::validator::testing
