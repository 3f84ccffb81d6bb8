// What a recovery makes of coded history of which the survivors have too few shards.
#include <gmock/gmock.h>

#include "store/names.h"
#include "validator/epoch_link.h"
#include "validator/testing/coded_story.h"
#include "validator/testing/recovering.h"

namespace pledger::validator::testing::short_of_shards_test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr ValidatorId kDrafter = 6;

// The cache of rows then keeps coded seals whole.
Policy caching_policy(uint64_t rows) {
  Policy policy = coding_policy();
  policy.history.cached_rows = rows;
  policy.history.chapter_rows = 8;
  return policy;
}

struct Outage : CodedStory {
  using CodedStory::CodedStory;

  // Only the drafter's disk is left.
  RecoveryAct draft_alone() {
    for (const ValidatorId id : cluster.all()) cluster.kill(id);
    for (ValidatorId id = 0; id < kDrafter; ++id) wipe(id);
    return enacted(cluster, draft_at(cluster, kDrafter).value());
  }

  void install_all(const RecoveryAct& act) {
    for (ValidatorId id = 0; id < kDrafter; ++id) cluster.kill(id);
    for (const ValidatorId id : cluster.all()) {
      ASSERT_TRUE(install_at(cluster, id, act));
      cluster.start(id);
    }
    // Until the recovery's seal is certified, the newest certified root is rightly stale.
    const auto serves = [this](ValidatorId id) {
      return status(id).serving && status(id).certified == status(id).seal;
    };
    ASSERT_TRUE(loop.run_until([&] { return std::ranges::all_of(cluster.all(), serves); }, 60s));
  }

  void lose_content() {
    cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
      return is_a<ContentCopy>(EpochLink::message_in(bytes)) ? std::nullopt
                                                             : std::optional<Duration>(1ms);
    });
  }

  bool serves(ValidatorId id, ledger::SealNumber number) {
    return get(id, "/v1/seals/" + std::to_string(number) + "/1/scan").status == 200;
  }
};

TEST(ShortOfShards, AWitnessThatVotesButHasYetToRebuildIsNoHolder) {
  for (const bool has_rebuilt : {false, true}) {
    Outage story;
    ASSERT_TRUE(story.grow_old());
    story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
      const bool is_lost = !has_rebuilt && is_a<BlocksCopy>(EpochLink::message_in(bytes));
      return is_lost ? std::nullopt : std::optional<Duration>(1ms);
    });
    story.wipe(0);
    ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).serving; }, 60s));
    story.loop.run_for(20s);
    ASSERT_EQ(story.status(0).history.holds_all_shards, has_rebuilt);
    ASSERT_TRUE(story.saved_certificate(0));
    for (ValidatorId id = 1; id <= kDrafter; ++id) story.cluster.kill(id);
    EXPECT_EQ(draft_at(story.cluster, kDrafter).value().findings.loses_anything(), !has_rebuilt);
    const Inquiry hopeful{.returning = {story.status(0).validators->ever()[1].info.name}};
    EXPECT_FALSE(draft_at(story.cluster, kDrafter, hopeful).value().findings.loses_anything());
  }
}

void flip_last_byte(store::FileSystem& disk, const std::string& name) {
  Bytes bytes = store::read_whole(disk, name).value();
  bytes.back() ^= 1;
  ASSERT_TRUE(store::replace_whole(disk, name, bytes));
}

std::string words_of(Story& story, const RecoveryAct& act) {
  return describe(act, *ledger::ValidatorSet::of_founders(story.cluster.genesis().charter));
}

TEST(ShortOfShards, AWitnessWhoseShardHasRottedIsNoHolder) {
  Outage story;
  ASSERT_TRUE(story.grow_old());
  story.loop.run_for(5s);
  for (ValidatorId id = 1; id <= kDrafter; ++id) story.cluster.kill(id);
  ASSERT_FALSE(draft_at(story.cluster, kDrafter).value().findings.loses_anything());
  ASSERT_TRUE(store::replace_whole(story.cluster.disk(0),
                                   store::numbered_name(store::kShardPrefix, 0), as_bytes("rot")));
  const RecoveryAct act = draft_at(story.cluster, kDrafter).value();
  EXPECT_TRUE(act.findings.loses_anything());
}

TEST(ShortOfShards, OneBadBitAtAnyHolderCountsUntilAnotherHolderMakesUpForIt) {
  for (const ValidatorId rotten : {ValidatorId{0}, ValidatorId{1}, kDrafter}) {
    Outage story;
    ASSERT_TRUE(story.grow_old());
    story.loop.run_for(5s);
    for (ValidatorId id = 2; id <= kDrafter; ++id) story.cluster.kill(id);
    flip_last_byte(story.cluster.disk(rotten), store::numbered_name(store::kShardPrefix, 0));
    EXPECT_FALSE(draft_at(story.cluster, kDrafter).value().findings.loses_anything());
    story.cluster.kill(rotten == 1 ? 0 : 1);
    EXPECT_GT(draft_at(story.cluster, kDrafter).value().findings.undecodable, 0U);
  }
}

TEST(ShortOfShards, AnActSaysThatItReliesOnShardsWhichNobodyCouldRead) {
  Outage story;
  ASSERT_TRUE(story.grow_old());
  story.loop.run_for(5s);
  for (ValidatorId id = 1; id <= kDrafter; ++id) story.cluster.kill(id);
  const auto words = [&](const Inquiry& inquiry) {
    return words_of(story, draft_at(story.cluster, kDrafter, inquiry).value());
  };
  EXPECT_THAT(words({.returning = {"validator-1"}}), Not(HasSubstr("HISTORY")));
  const auto old_release = [](const auto&, const auto&) { return ShardsRead{}; };
  EXPECT_THAT(words({.read_shards = old_release}), HasSubstr("HISTORY MAY BE LOST"));
  story.wipe(0);
  EXPECT_THAT(words({.returning = {"validator-1"}}), HasSubstr("HISTORY MAY BE LOST"));
}

TEST(ShortOfShards, ASealThatHasRottedAtItsOnlyHolderIsDeclaredLost) {
  for (const bool is_coded : {true, false}) {
    Outage story(7, is_coded ? caching_policy(1000) : tiny_policy());
    ASSERT_TRUE(story.fill_seals(kDrafter, 100) && story.settle_coding());
    ASSERT_FALSE(story.draft_alone().findings.loses_anything());
    story.rot_seal(kDrafter, 5);
    EXPECT_GE(draft_at(story.cluster, kDrafter).value().findings.undecodable, 5U);
  }
}

TEST(ShortOfShards, OnlyAValidatorCanHaveAWitnessReadItsShards) {
  Outage story;
  ASSERT_TRUE(story.grow_old());
  const auto ask = [&](const crypto::Key& key, std::vector<store::SegmentIndex> segments) {
    const auto summons = testimony_request(*story.status(0).validators, crypto::Signer(key), 0, 0);
    return story.request(0, {.method = "POST",
                             .target = kShardCheckPath,
                             .body = encode(ShardCheck{summons.body, std::move(segments)})});
  };
  const crypto::Key& member = story.cluster.secrets(1).signer;
  EXPECT_EQ(decode<std::vector<SoundShard>>(ask(member, {0, 1'000'000}).body).value().size(), 1U);
  EXPECT_EQ(ask(make_validator(9).second.signer, {0}).status, kStrangerStatus);
  EXPECT_NE(ask(member, std::vector<store::SegmentIndex>(kMostShardsToRead + 1)).status, 200);
}

TEST(ShortOfShards, LostHistoryStaysUncountedWhenAllRestartWhileOneIsDown) {
  Outage story;
  ASSERT_TRUE(story.grow_old());
  story.install_all(story.draft_alone());
  const auto is_ready = [&] { return story.status(0).ready; };
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).history.segments_gone > 0; }, 60s));
  ASSERT_TRUE(story.loop.run_until(is_ready, 60s));
  for (const ValidatorId id : story.cluster.all()) story.cluster.kill(id);
  for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
  ASSERT_TRUE(story.loop.run_until(is_ready, 60s));

  for (const ValidatorId id : story.cluster.all()) story.cluster.kill(id);
  // This ledger's start needs all, so that one stops again before it has said what it lacks.
  story.cluster.set_network([](ValidatorId from, ValidatorId, ByteView bytes) {
    const bool is_lost = from == 1 && is_a<ShardsLacking>(EpochLink::message_in(bytes));
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  });
  for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).serving; }, 60s));
  story.cluster.kill(1);
  const bool has_become_ready = story.loop.run_until(is_ready, 60s);
  EXPECT_TRUE(has_become_ready);
}

TEST(ShortOfShards, ASegmentThatWasGoneAndIsRebuiltCountsAgainWhenItsShardIsLost) {
  Outage story;
  ASSERT_TRUE(story.grow_old());
  const auto found = story.shards(0);
  story.install_all(story.draft_alone());
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(1).history.segments_gone > 0; }, 60s));
  story.cluster.kill(0);
  for (const auto& [name, bytes] : found)
    ASSERT_TRUE(store::replace_whole(story.cluster.disk(0), name, bytes));
  story.cluster.start(0);
  const auto has_rebuilt = [&] {
    return story.status(1).ready && story.status(1).history.segments_gone == 0;
  };
  ASSERT_TRUE(story.loop.run_until(has_rebuilt, 5min) && story.settle_coding());

  story.cluster.kill(1);
  ASSERT_TRUE(story.cluster.disk(1).remove(store::numbered_name(store::kShardPrefix, 0)));
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<BlocksCopy>(EpochLink::message_in(bytes)) ? std::nullopt
                                                          : std::optional<Duration>(1ms);
  });
  story.cluster.start(1);
  story.loop.run_for(20s);
  EXPECT_EQ(story.status(1).history.shards_missing, 1U);
}

TEST(ShortOfShards, TheNewestSealsOutlastARecoveryThatLosesAllCodedHistory) {
  Policy policy = coding_policy();
  policy.history.sizes.whole_seals = store::kNewestWholeSeals;
  Outage story(7, policy);
  ASSERT_TRUE(story.fill_seals(kDrafter, 200) && story.settle_coding());
  const RecoveryAct act = story.draft_alone();
  ASSERT_GT(act.findings.undecodable, 0U);
  story.install_all(act);
  ASSERT_TRUE(story.fill_seals(kDrafter, 150) && story.settle_coding());
  story.cluster.kill(kDrafter);
  ASSERT_TRUE(story.settle());
  const ledger::SealNumber kept = act.terms().kept.number;
  ASSERT_GT(story.status(0).history.whole_from, kept);
  for (auto number = kept + 1 - store::kNewestWholeSeals; number <= kept; ++number)
    EXPECT_TRUE(story.serves(0, number)) << number;
}

TEST(ShortOfShards, AYoungLedgerIsCodedAgainFromOneSurvivorsWholeSealsAndTheGenesis) {
  Outage story(7, caching_policy(1000));
  ASSERT_TRUE(story.fill_seals(kDrafter, 100) && story.settle_coding());
  const ledger::SealNumber last = story.status(kDrafter).seal;
  const auto history = story.read_feed(kDrafter, last);
  ASSERT_EQ(history.size(), last);
  const RecoveryAct act = story.draft_alone();
  EXPECT_FALSE(act.findings.loses_anything());
  EXPECT_GT(act.findings.only_whole.last, 0U);
  story.install_all(act);
  ASSERT_TRUE(story.settle_coding());
  story.cluster.kill(kDrafter);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(0).history.segments_gone, 0U);
  EXPECT_EQ(story.read_feed(0, last), history);
}

TEST(ShortOfShards, WholeSealsStayUntilTheOthersHaveShardsAndOnlyWhatTheActNamesIsLost) {
  Outage story(7, caching_policy(140));
  ASSERT_TRUE(story.fill_seals(kDrafter, 200) && story.settle_coding());
  const ledger::SealNumber whole_from = story.status(kDrafter).history.whole_from;
  const RecoveryAct act = story.draft_alone();
  const ledger::SealNumber lost = act.findings.undecodable;
  ASSERT_GT(whole_from, 2U);
  ASSERT_GE(lost + 1, whole_from);
  ASSERT_GT(act.findings.only_whole.last, lost);

  // The others give up on a peer whose seals never come, and its cache moves on meanwhile.
  story.lose_content();
  story.install_all(act);
  ASSERT_TRUE(story.fill_seals(kDrafter, 150));
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).ready; }, 5min));
  story.loop.run_for(2min);
  EXPECT_EQ(story.status(kDrafter).history.whole_from, whole_from);

  story.cluster.heal();
  const auto has_dropped = [&] {
    return story.status(kDrafter).history.whole_from > act.findings.only_whole.last;
  };
  ASSERT_TRUE(story.loop.run_until(has_dropped, 10min));
  story.cluster.kill(kDrafter);
  ASSERT_TRUE(story.settle());
  for (ledger::SealNumber number = lost + 1; number <= act.findings.only_whole.last; ++number)
    EXPECT_TRUE(story.serves(0, number)) << number;
  EXPECT_FALSE(story.serves(0, lost));
}

TEST(ShortOfShards, WholeSealsStayWhileTheDrafterHearsOnlyTheLeadersMargin) {
  Outage story(7, caching_policy(140));
  ASSERT_TRUE(story.fill_seals(kDrafter, 200) && story.settle_coding());
  const ledger::SealNumber whole_from = story.status(kDrafter).history.whole_from;
  const RecoveryAct act = story.draft_alone();

  // As just after a pause, in which the others have given the segments up, and so count as sound.
  story.cluster.set_network([](ValidatorId, ValidatorId to, ByteView bytes) {
    const ByteView message = EpochLink::message_in(bytes);
    const bool is_lost =
        is_a<ContentCopy>(message) || (to == kDrafter && is_a<ShardsLacking>(message));
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  });
  story.install_all(act);
  ASSERT_TRUE(story.fill_seals(kDrafter, 150));
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).ready; }, 5min));
  story.loop.run_for(1min);
  ASSERT_GT(story.status(kDrafter).history.may_fail, 0);
  EXPECT_EQ(story.status(kDrafter).history.whole_from, whole_from);
}

}  // namespace
}  // namespace pledger::validator::testing::short_of_shards_test
