#include <gmock/gmock.h>

#include "store/ageing.h"
#include "store/names.h"
#include "store/snapshot.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

TEST(Snapshot, ABlankValidatorGivesEveryVerdictThatTheOthersWould) {
  CodedStory story;
  const ledger::Transaction oldest = story.transaction();
  const protocol::Reply first_receipt = story.call(0, oldest);
  ASSERT_TRUE(is_committed(first_receipt));
  ASSERT_TRUE(story.grow_old());
  const ledger::Transaction recent = story.transaction(story.newest_anchor(0));
  ASSERT_TRUE(is_committed(story.call(0, recent)));
  ASSERT_TRUE(story.fill_seals(0, 20));

  const ValidatorId blank = story.follower();
  story.wipe(blank);
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.metric(blank, "snapshots_fetched_total"), 1);
  EXPECT_GT(story.status(blank).history.whole_from, 10);

  EXPECT_EQ(story.call(blank, oldest).receipt, first_receipt.receipt);
  ledger::Transaction again = story.transaction(story.newest_anchor(blank));
  again.statement.nullifiers = oldest.statement.nullifiers;
  EXPECT_EQ(story.call(blank, story.proved(again)).receipt.verdict, ledger::Verdict::spent);
  again = story.transaction(story.newest_anchor(blank));
  again.statement.keys = recent.statement.keys;
  EXPECT_EQ(story.call(blank, story.proved(again)).receipt.verdict, ledger::Verdict::spent);
  EXPECT_TRUE(story.fill_seals(blank, 10));
  EXPECT_EQ(story.metric(blank, "restarts_total"), 0);
}

TEST(Snapshot, OneThatTheSealsDoNotVouchForIsNeverUsed) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  const ValidatorId blank = story.follower();
  const auto sound = store::load_snapshot(story.cluster.disk(0)).value();
  ledger::Snapshot wrong = sound;
  wrong.checkpoint.fields.apply({wrong.checkpoint.fields.entries().back().key, std::nullopt});
  wrong.coded.snapshot = hash_of(wrong.checkpoint);
  for (ValidatorId id = 0; id < 7; ++id) ASSERT_TRUE(save_snapshot(story.cluster.disk(id), wrong));
  story.wipe(blank);
  story.loop.run_for(5s);
  EXPECT_GT(story.metric(blank, "restarts_total"), 0);
  EXPECT_EQ(story.metric(blank, "snapshots_fetched_total"), 0);

  for (ValidatorId id = 0; id < 7; ++id) {
    ASSERT_TRUE(id == blank || save_snapshot(story.cluster.disk(id), sound));
  }
  EXPECT_TRUE(story.settle_coding());
}

TEST(Snapshot, OneThatIsDamagedIsOfferedNoMore) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  ASSERT_TRUE(story.settle_coding());
  const ValidatorId blank = story.follower();
  const ValidatorId leader = story.leader();
  for (ValidatorId id = 0; id < 7; ++id) {
    ASSERT_TRUE(id == leader || story.cluster.disk(id).damage(1, store::kSnapshotName));
  }
  story.wipe(blank);
  EXPECT_TRUE(story.loop.run_until([&] { return story.status(blank).ready; }, 60s));
}

TEST(Snapshot, APowerCutAtAnyPointOfFetchingOneCostsOnlyTime) {
  CodedStory story;
  const ledger::Transaction oldest = story.transaction();
  const protocol::Reply first_receipt = story.call(0, oldest);
  ASSERT_TRUE(story.grow_old());
  const ValidatorId blank = story.follower();
  for (uint64_t changes = 0; changes < 400; changes += 1 + changes / 6) {
    story.wipe(blank);
    story.cluster.disk(blank).fail_after(changes);
    story.loop.run_for(400ms);
    story.cluster.kill(blank);
    story.cluster.disk(blank).cut_power(changes);
    story.cluster.start(blank);
    ASSERT_TRUE(story.settle_coding()) << changes;
    EXPECT_EQ(story.call(blank, oldest).receipt, first_receipt.receipt) << changes;
  }
}

TEST(Snapshot, APeerThatDiesMidwayIsReplaced) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  std::optional<ValidatorId> sender;
  size_t portions = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
    if (is_a<SpentCopy>(bytes) && ++portions == 3) sender = from;
    return from == sender ? std::nullopt : std::optional(1ms);
  });
  const ValidatorId blank = story.follower();
  story.wipe(blank);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(blank).ready; }, 20s));
  EXPECT_EQ(story.metric(blank, "restarts_total"), 1);
}

TEST(Snapshot, IsVouchedForAtItsPaceThoughSomeSumsAreLost) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  size_t sums = 0;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<SpentSum>(bytes) && ++sums % 5 == 0 ? std::nullopt : std::optional(1ms);
  });
  story.cluster.policy().history.spent_bytes_per_s = 20'000;
  story.cluster.policy().history.spent_portion_bytes = 300;
  const ValidatorId blank = story.follower();
  story.wipe(blank);
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.metric(blank, "snapshots_fetched_total"), 1);
  EXPECT_EQ(story.metric(blank, "restarts_total"), 0);
}

TEST(Snapshot, PeersThatAreFetchingTheirOwnHoldNobodyUp) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  const auto follower = [leader = story.leader()](ValidatorId n) { return (leader + n) % 7; };
  const ValidatorId blank = follower(1);
  story.cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) {
    return is_a<SpentCopy>(bytes) && to != blank ? std::nullopt : std::optional(1ms);
  });
  story.wipe(follower(2));
  story.wipe(follower(3));
  story.loop.run_for(1s);
  for (int round = 0; round < 20; ++round) {
    story.wipe(blank);
    const auto has_snapshot = [&] { return story.metric(blank, "snapshots_fetched_total") == 1; };
    ASSERT_TRUE(story.loop.run_until(has_snapshot, 450ms)) << round;
  }
}

TEST(Snapshot, AValidatorThatTakesOneStillCountsInTheQuorum) {
  for (const bool giver_dies : {false, true}) {
    CodedStory story;
    ASSERT_TRUE(story.fill_seals(0, 2));
    const ValidatorId absent = story.follower();
    story.cluster.cut_off({absent});
    ASSERT_TRUE(story.fill_seals(story.leader(), ledger::kWindowSeals + 60));
    story.loop.run_for(20s);

    std::optional<ValidatorId> giver;
    story.cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
      if (is_a<SpentCopy>(bytes) && !giver) giver = from;
      return std::optional(5ms);
    });
    ASSERT_TRUE(story.loop.run_until([&] { return giver.has_value(); }, 10s));
    std::vector<ValidatorId> others = story.cluster.all();
    std::erase_if(others, [&](ValidatorId id) { return id == absent || id == giver; });
    for (const ValidatorId id : {others[0], others[1], giver_dies ? *giver : others[2]}) {
      story.cluster.kill(id);
    }
    ASSERT_TRUE(story.loop.run_until([&] { return story.status(absent).serving; }, 30s))
        << giver_dies;
    EXPECT_TRUE(story.fill_seals(absent, 2));
  }
}

// One of seven is cut off until it needs a snapshot, and its process never stops.
class ATrustedLaggard : public ::testing::Test {
 protected:
  void SetUp() override {
    // Its newest seal must not be the one of its own snapshot.
    ASSERT_TRUE(story.fill_seals(0, 30) && story.settle_coding() && story.fill_seals(0, 1));
    cluster.cut_off({laggard});
  }

  void change_the_lead() {
    const ValidatorId first = story.leader();
    cluster.pause(first);
    story.loop.run_for(3s);
    cluster.resume(first);
    story.loop.run_for(3s);
    ASSERT_GT(story.status(story.leader()).order.term, story.status(laggard).order.term);
  }

  void fall_behind() {
    ASSERT_TRUE(story.fill_seals(story.leader(), ledger::kWindowSeals + 60));
    story.loop.run_for(20s);
  }

  template <class Kind>
  bool connect_until_it_is_sent() {
    is_sent = false;
    cluster.set_network([this](ValidatorId, ValidatorId to, ByteView bytes) {
      is_sent |= to == laggard && is_a<Kind>(bytes);
      return std::optional(5ms);
    });
    return story.loop.run_until([this] { return is_sent; }, 10s);
  }

  void lose_its_seals_to_half_a_snapshot() {
    const ledger::SealNumber head = story.status(laggard).seal;
    cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
      return is_a<SpentCopy>(bytes) ? std::nullopt : std::optional(1ms);
    });
    story.loop.run_for(2s);
    cluster.cut_off({laggard});
    story.loop.run_for(12s);
    ASSERT_LT(story.status(laggard).seal, head);
  }

  bool commits_once_three_others_die() {
    for (const int step : {1, 2, 3}) cluster.kill((laggard + step) % 7);
    cluster.heal();
    return story.loop.run_until([this] { return story.status(laggard).serving; }, 30s) &&
           story.fill_seals(laggard, 2);
  }

  CodedStory story;
  Cluster& cluster = story.cluster;
  const ValidatorId laggard = story.follower();
  bool is_sent = false;
};

TEST_F(ATrustedLaggard, KeepsItsStandingThoughASnapshotIsOfferedWhileItSavesATerm) {
  change_the_lead();
  fall_behind();
  cluster.set_hanging(laggard, Cluster::Thread::log, true);
  const bool is_offered = connect_until_it_is_sent<SealCopies>();
  story.loop.run_for(20ms);
  cluster.set_hanging(laggard, Cluster::Thread::log, false);
  ASSERT_TRUE(is_offered && connect_until_it_is_sent<SpentCopy>());
  EXPECT_TRUE(commits_once_three_others_die());
}

// The fetch removes its old seals, which may be what makes room for the log.
TEST_F(ATrustedLaggard, DoesNotWaitForATermThatItsDiskCannotTake) {
  change_the_lead();
  fall_behind();
  cluster.disk(laggard).fail_after(0);
  EXPECT_TRUE(connect_until_it_is_sent<SnapshotCopy>());
}

TEST_F(ATrustedLaggard, KeepsItsStandingThoughItIsCutOffAgainDuringItsSnapshot) {
  fall_behind();
  lose_its_seals_to_half_a_snapshot();
  EXPECT_TRUE(commits_once_three_others_die());
}

TEST_F(ATrustedLaggard, KeepsItsStandingThoughThePeerThatAnswersLacksTheSealsToo) {
  fall_behind();
  lose_its_seals_to_half_a_snapshot();
  ASSERT_EQ(story.status(laggard).order.standing, order::Standing::trusted);
  for (const int step : {2, 3, 4, 5, 6}) cluster.kill((laggard + step) % 7);
  story.wipe((laggard + 1) % 7);
  // Or the blank one would begin the laggard's old snapshot, and say nothing of its own seals.
  cluster.set_network([this](ValidatorId from, ValidatorId, ByteView bytes) {
    return from == laggard && is_a<SealCopies>(bytes) ? std::nullopt : std::optional(1ms);
  });
  story.loop.run_for(30s);
  EXPECT_EQ(story.status(laggard).order.standing, order::Standing::trusted);
  for (const int step : {2, 3, 4, 5, 6}) cluster.start((laggard + step) % 7);
  cluster.heal();
  EXPECT_TRUE(story.settle_coding());
}

TEST_F(ATrustedLaggard, KeepsItsStandingThoughItWasCutOffTogetherWithAPeerThatLacksTheSeals) {
  fall_behind();
  lose_its_seals_to_half_a_snapshot();
  const ValidatorId neighbour = (laggard + 1) % 7;
  story.wipe(neighbour);
  cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    const auto is_at_the_site = [&](ValidatorId id) { return id == laggard || id == neighbour; };
    const bool passes =
        is_at_the_site(from) == is_at_the_site(to) && !(from == laggard && is_a<SealCopies>(bytes));
    return passes ? std::optional(1ms) : std::nullopt;
  });
  story.loop.run_for(30s);
  EXPECT_TRUE(commits_once_three_others_die());
}

TEST_F(ATrustedLaggard, VotesWhileItFetchesASnapshot) {
  fall_behind();
  ASSERT_TRUE(connect_until_it_is_sent<SpentCopy>());
  cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<SpentCopy>(bytes) || is_a<Fragment>(bytes) ? std::nullopt : std::optional(1ms);
  });
  const ValidatorId leader = cluster.newest_leader().value();
  std::vector<ValidatorId> others = cluster.all();
  std::erase_if(others, [&](ValidatorId id) { return id == laggard || id == leader; });
  for (const ValidatorId id : {leader, others[0], others[1]}) cluster.kill(id);
  EXPECT_TRUE(story.loop.run_until([&] { return cluster.newest_leader().has_value(); }, 1s));
  EXPECT_EQ(story.metric(laggard, "snapshots_fetched_total"), 0);
}

TEST(Snapshot, DamagedNullifiersComeFromAPeerOnceTheOldSealsAreGone) {
  CodedStory story;
  const ledger::Transaction oldest = story.transaction();
  const protocol::Reply first_receipt = story.call(0, oldest);
  ASSERT_TRUE(story.grow_old());
  const ValidatorId damaged = story.follower();
  story.cluster.kill(damaged);
  ASSERT_TRUE(story.cluster.disk(damaged).damage(1, store::kCheckpointName));
  story.cluster.start(damaged);
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.metric(damaged, "snapshots_fetched_total"), 1);
  EXPECT_EQ(story.metric(damaged, "shards_rebuilt_total"), 0);
  EXPECT_EQ(story.call(damaged, oldest).receipt, first_receipt.receipt);
}

TEST(Snapshot, AGiverThatOnlyPretendsToSendItIsGivenUp) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  const ValidatorId blank = story.follower();
  std::optional<ValidatorId> liar;
  story.cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) {
    const bool is_asked = is_a<SnapshotWanted>(bytes);
    if (is_asked && !liar) liar = to;
    return is_asked && to == liar ? std::nullopt : std::optional(1ms);
  });
  story.wipe(blank);
  ASSERT_TRUE(story.loop.run_until([&] { return liar.has_value(); }, 5s));
  for (int tries = 0; tries < 1000 && !story.status(blank).serving; ++tries) {
    story.cluster.node(blank).receive(*liar, *encode_message(Fragment{.total = 1}));
    story.loop.run_for(1s);
  }
  EXPECT_TRUE(story.status(blank).serving);
}

TEST(Snapshot, AValidatorThatLagsALittleFetchesCodedSealsInstead) {
  Policy policy = coding_policy();
  policy.history.sizes.whole_bytes = 0;
  CodedStory story(7, policy);
  ASSERT_TRUE(story.restart_aged(6000));
  ASSERT_TRUE(story.settle_coding());
  const ValidatorId absent = story.follower();
  story.cluster.kill(absent);
  const ledger::SealNumber left_at = story.status(story.leader()).seal;
  ASSERT_TRUE(story.grow_old());
  ASSERT_GT(story.status(story.leader()).history.whole_from, left_at + 1);

  story.cluster.start(absent);
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.metric(absent, "snapshots_fetched_total"), 0);
  EXPECT_EQ(story.metric(absent, "shards_rebuilt_total"), 0);
}

TEST(Snapshot, AClusterThatWasAgedWithShardsStartsWithABlankValidator) {
  CodedStory story;
  for (ValidatorId id = 0; id < 7; ++id) {
    story.cluster.kill(id);
    const store::AgedShards shards{coding_policy().history.sizes, {{id, &story.cluster.disk(id)}}};
    ASSERT_TRUE(store::age(story.cluster.disk(id), story.cluster.genesis(), 600, {}, {}, shards));
  }
  const auto shards = story.shards(6);
  ASSERT_EQ(shards.size(), 1);
  story.cluster.disk(6) = {};
  for (ValidatorId id = 0; id < 7; ++id) story.cluster.start(id);

  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.metric(6, "snapshots_fetched_total"), 1);
  EXPECT_EQ(story.shards(6), shards);
  EXPECT_TRUE(story.fill_seals(6, 2));
}

TEST(Snapshot, ACodedClusterGoesOnThoughEveryValidatorHasABadRunOfNullifiers) {
  const auto goes_on_with_bad_runs_at = [](ValidatorId damaged) {
    CodedStory story;
    EXPECT_TRUE(story.grow_old());
    for (ValidatorId id = 0; id < damaged; ++id) {
      EXPECT_GT(story.status(id).history.whole_from, 1);
      store::MemoryFileSystem& disk = story.cluster.disk(id);
      const std::string run = disk.list(store::kRunPrefix)->front();
      EXPECT_TRUE(disk.open(run, store::Open::update).value()->write(100, as_bytes("rot")));
    }
    story.loop.run_for(30s);
    return story.settle(60s) &&
           is_committed(story.call(0, story.transaction(story.newest_anchor(0))));
  };
  ASSERT_TRUE(goes_on_with_bad_runs_at(1));
  EXPECT_TRUE(goes_on_with_bad_runs_at(7));
}

}  // namespace
}  // namespace pledger::validator::testing
