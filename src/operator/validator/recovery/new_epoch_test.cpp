#include "validator/recovery/new_epoch.h"

#include <gmock/gmock.h>

#include <ranges>

#include "audit/audit.h"
#include "ledger/old_disks.h"
#include "ledger/sample.h"
#include "store/certificate_store.h"
#include "store/identity.h"
#include "store/set_aside.h"
#include "store/snapshot.h"
#include "validator/epoch_link.h"
#include "validator/testing/coded_story.h"
#include "validator/testing/recovering.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

class Disaster {
 public:
  explicit Disaster(Story& given) : story(given), cluster(given.cluster) {}

  void confirm(ValidatorId id) {
    const ledger::Transaction transaction = story.transaction(story.newest_anchor(id));
    const protocol::Reply reply = story.call(id, transaction);
    ASSERT_TRUE(is_committed(reply));
    confirmed.emplace_back(transaction, reply.receipt);
  }

  void enact(const ledger::Script& script) {
    const ledger::Motion motion{.sequence = ++acts_, .steps = {script}};
    ledger::Act act{motion};
    for (const uint32_t bank : {0, 1}) {
      act.endorsements.push_back(endorse(cluster.ledger(), motion, ledger::sample::governor(bank)));
    }
    ASSERT_TRUE(is_committed(story.call(story.leader(), act)));
  }

  void wipe(ValidatorId id) {
    if (cluster.is_up(id)) cluster.kill(id);
    cluster.disk(id) = {};
    cluster.start(id);
  }

  void cut_power(ValidatorId coming_back) {
    for (const ValidatorId id : cluster.all()) {
      if (cluster.is_up(id)) cluster.kill(id);
      cluster.disk(id).cut_power(id);
    }
    for (ValidatorId id = 0; id < coming_back; ++id) cluster.start(id);
  }

  RecoveryAct draft(ValidatorId drafter, const Inquiry& inquiry = {}) {
    cluster.kill(drafter);
    const auto act = draft_at(cluster, drafter, inquiry);
    EXPECT_TRUE(act) << act.error().message;
    return enacted(cluster, act.value());
  }

  void install(ValidatorId id, const RecoveryAct& act) {
    if (cluster.is_up(id)) cluster.kill(id);
    const Result<> installed = install_at(cluster, id, act);
    ASSERT_TRUE(installed) << installed.error().message;
    cluster.start(id);
  }

  // The operators take turns, so the later ones hear of the epoch before they have the act.
  void install_all(const RecoveryAct& act) {
    for (const ValidatorId id : std::views::reverse(act.link().update.voters)) {
      install(id, act);
      story.loop.run_for(2s / act.link().update.voters.size() + 100ms);
    }
  }

  void expect_all_kept(ValidatorId id) {
    ASSERT_TRUE(story.settle()) << as_text(story.get(id, "/v1/status").body);
    for (const auto& [transaction, receipt] : confirmed) {
      EXPECT_EQ(story.call(id, transaction).receipt, receipt);
    }
    confirm(id);
    EXPECT_GE(confirmed.back().second.position, 10'000'000'000);
    ASSERT_TRUE(story.settle());
    EXPECT_FALSE(story.status(id).needs_recovery);
  }

  void expect_sound(ValidatorId id) {
    store::MemoryFileSystem copy = cluster.disk(id);
    store::MemoryFileSystem scratch;
    const auto report = audit::audit(
        cluster.genesis(), std::array{audit::Copy{"copy", &copy}},
        proof::MockVerifier(proof::CpuCost{}), [](auto&&...) { return Result<>{}; }, scratch);
    EXPECT_TRUE(report) << report.error().message;
  }

  Story& story;
  Cluster& cluster;
  std::vector<std::pair<ledger::Transaction, ledger::Receipt>> confirmed;

 private:
  uint64_t acts_ = 0;
};

TEST(NewEpoch, FollowsTheLossOfAMajorityOfDisks) {
  for (const ValidatorId size : {9, 60}) {
    Story story(size);
    Disaster disaster(story);
    const ValidatorId last = size - 1;
    ASSERT_TRUE(story.fill_seals(last, 3));
    disaster.confirm(last);
    for (ValidatorId id = 0; id <= size / 2; ++id) disaster.wipe(id);
    story.loop.run_for(12s);
    for (const ValidatorId id : story.cluster.all()) {
      EXPECT_THAT(story.status(id).needs_recovery.value_or(""), HasSubstr("disks are blank")) << id;
    }

    disaster.install_all(disaster.draft(last));
    disaster.expect_all_kept(0);
    disaster.expect_sound(0);
  }
}

TEST(NewEpoch, RebuildsCodedHistoryFromTheSurvivorsShards) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old() && story.settle_coding());
  const ledger::SealNumber last = story.status(8).seal;
  const auto history = story.read_feed(8, last);
  disaster.confirm(8);
  for (ValidatorId id = 0; id < 5; ++id) disaster.wipe(id);
  const RecoveryAct act = disaster.draft(8);
  EXPECT_FALSE(act.findings.loses_anything());
  EXPECT_THAT(act.findings.lapsed, IsEmpty());
  disaster.install_all(act);
  disaster.expect_all_kept(0);
  ASSERT_TRUE(story.settle_coding());
  for (ValidatorId id = 5; id < 9; ++id) story.cluster.kill(id);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.read_feed(0, last), history);
}

TEST(NewEpoch, GoesOnFromSurvivorsThatAreTooFewToVouchOrToRebuildHistory) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old() && story.settle_coding());
  for (ValidatorId id = 0; id < 7; ++id) story.cluster.kill(id);
  for (ValidatorId id = 0; id < 7; ++id) disaster.wipe(id);
  story.loop.run_for(12s);
  EXPECT_THAT(story.status(0).needs_recovery.value_or(""), HasSubstr("disks are blank"));
  const RecoveryAct act = disaster.draft(8);
  EXPECT_GT(act.findings.undecodable, 0U);
  EXPECT_TRUE(act.findings.loses_anything());
  disaster.install_all(act);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).serving; }, 60s));
  story.loop.run_for(3s);
  disaster.confirm(0);
}

// Every disk but the last `survivors` is lost, and with them the coded history.
void recover_without_history(CodedStory& story, Disaster& disaster, ValidatorId survivors) {
  for (const ValidatorId id : story.cluster.all()) {
    if (story.cluster.is_up(id)) story.cluster.kill(id);
    if (id + survivors < 9) story.cluster.disk(id) = {};
  }
  for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
  const RecoveryAct act = disaster.draft(8);
  for (ValidatorId id = 0; id < 8; ++id) story.cluster.kill(id);
  for (const ValidatorId id : story.cluster.all()) disaster.install(id, act);
}

void expect_commits(Story& story, Disaster& disaster) {
  const auto serves = [&](ValidatorId id) { return story.status(id).serving; };
  ASSERT_TRUE(
      story.loop.run_until([&] { return std::ranges::all_of(story.cluster.all(), serves); }, 60s))
      << as_text(story.get(8, "/v1/status").body) << as_text(story.get(0, "/v1/status").body);
  story.loop.run_for(3s);
  disaster.confirm(0);
}

bool has_margin(Story& story, ValidatorId may_fail) {
  const auto is_there = [&] {
    const auto leader = story.cluster.leader();
    return leader && story.status(*leader).may_fail() == may_fail;
  };
  return story.loop.run_until(is_there, 60s);
}

TEST(NewEpoch, GetsItsMarginBackThoughHistoryIsLostAndKeepsItAcrossRestarts) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old());
  recover_without_history(story, disaster, 2);
  expect_commits(story, disaster);
  ASSERT_TRUE(has_margin(story, 4));
  EXPECT_GT(story.status(0).history.segments_gone, 0U);
  EXPECT_EQ(story.status(8).history.segments_gone, 0U);

  // The one that is down might hold a third shard, for all that a new machine can see.
  story.cluster.kill(1);
  story.wipe(0);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).ready; }, 60s));
  EXPECT_TRUE(has_margin(story, 3));
  story.cluster.start(1);

  disaster.cut_power(9);
  ASSERT_TRUE(has_margin(story, 4));
  // What is coded from now on is rebuilt as ever.
  ASSERT_TRUE(story.grow_old());
  const auto shards = story.shards(2);
  ASSERT_THAT(shards, Not(IsEmpty()));
  story.wipe(2);
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.shards(2), shards);
}

TEST(NewEpoch, GivesUpNoHistoryOfWhichAValidatorThatIsDownHasTheLastShardNeeded) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old());
  const ledger::SealNumber last = story.status(8).seal;
  const auto history = story.read_feed(8, last);
  story.cluster.set_network([](ValidatorId from, ValidatorId, ByteView bytes) {
    const bool is_lost = from == 6 && is_a<BlocksCopy>(EpochLink::message_in(bytes));
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  });
  recover_without_history(story, disaster, 3);
  expect_commits(story, disaster);
  story.cluster.kill(6);
  story.loop.run_for(40s);
  for (ValidatorId id = 0; id < 6; ++id) {
    EXPECT_FALSE(story.status(id).history.holds_all_shards);
    EXPECT_EQ(story.status(id).history.segments_gone, 0U);
  }
  story.cluster.heal();
  story.cluster.start(6);
  ASSERT_TRUE(has_margin(story, 4));
  EXPECT_EQ(story.read_feed(0, last), history);
}

TEST(NewEpoch, RebuildsLostHistoryOnceAnotherShardOfItTurnsUp) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old());
  const ledger::SealNumber last = story.status(8).seal;
  const auto history = story.read_feed(8, last);
  const auto found = story.shards(0);
  recover_without_history(story, disaster, 2);
  expect_commits(story, disaster);
  ASSERT_TRUE(has_margin(story, 4));
  story.cluster.kill(0);
  for (const auto& [name, bytes] : found)
    ASSERT_TRUE(store::replace_whole(story.cluster.disk(0), name, bytes));
  story.cluster.start(0);
  ASSERT_TRUE(story.loop.run_until([&] { return story.shards(1).size() >= found.size(); }, 60s));
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.status(1).history.segments_gone, 0U);
  EXPECT_EQ(story.read_feed(1, last), history);
}

// No disk then has a certificate of it.
void run_until_next_snapshot(Story& story, Disaster& disaster) {
  const auto snapshot = [&] { return store::load_snapshot(story.cluster.disk(8)).value().coded; };
  for (const auto before = snapshot().through; snapshot().through == before;) {
    disaster.confirm(8);
    std::ignore = story.loop.run_until([&] { return snapshot().through != before; }, 300ms);
  }
}

TEST(NewEpoch, GoesOnFromASnapshotThatWasSavedJustBeforeTheDisaster) {
  Policy policy = coding_policy();
  policy.seals_in_log = 1000;  // Or each dropping of the log would save a certificate.
  for (const ValidatorId survivors : {1, 2}) {
    CodedStory story(9, policy);
    Disaster disaster(story);
    ASSERT_TRUE(story.grow_old());
    run_until_next_snapshot(story, disaster);
    recover_without_history(story, disaster, survivors);
    expect_commits(story, disaster);
  }
}

TEST(NewEpoch, TakesNoUncertifiedSnapshotOnTheWordOfFewerThanSurvived) {
  Policy policy = coding_policy();
  policy.seals_in_log = 1000;
  CodedStory story(9, policy);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old());
  run_until_next_snapshot(story, disaster);
  // Validator 7 vouches for the nullifiers, but is not heard to have judged the act's seals.
  story.cluster.set_network([](ValidatorId from, ValidatorId, ByteView bytes) {
    const Message message = decode_message(EpochLink::message_in(bytes)).value();
    const auto* copies = std::get_if<SealCopies>(&message);
    const bool is_lost = from == 7 && copies != nullptr && copies->first > 0;
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  });
  recover_without_history(story, disaster, 2);
  story.loop.run_for(30s);
  for (ValidatorId id = 0; id < 7; ++id) EXPECT_EQ(story.status(id).seal, 1U);
  story.cluster.heal();
  expect_commits(story, disaster);
}

// Its seals are empty, so a snapshot would be no less to fetch than they are.
TEST(NewEpoch, AnEmptyDiskTakesASnapshotHoweverSmallTheLostHistoryIs) {
  CodedStory story(9);
  Disaster disaster(story);
  const ledger::Position genesis_end = story.status(8).position;
  while (story.status(8).history.whole_from < 10) {
    ASSERT_LT(story.status(8).seal, 2000U);
    story.call(8, protocol::Confirm{story.status(8).seal + 1});
    story.loop.run_for(500ms);
  }
  ASSERT_TRUE(story.settle_coding());
  ASSERT_EQ(story.status(8).position, genesis_end);
  recover_without_history(story, disaster, 2);
  expect_commits(story, disaster);
}

TEST(NewEpoch, GoesOnFromTwoSurvivorsOfWhichOneNeedsHistoryThatIsGone) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old());
  story.cluster.kill(7);
  const ledger::SealNumber left_at = story.status(8).seal;
  ASSERT_TRUE(story.settle());
  while (story.status(8).history.whole_from < left_at + 5) ASSERT_TRUE(story.grow_old());
  recover_without_history(story, disaster, 2);
  expect_commits(story, disaster);
}

TEST(NewEpoch, GoesOnThoughASurvivorNeedsHistoryThatAwaitsReturningValidators) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.fill_seals(8, 2) && story.settle());
  story.loop.run_for(3s);
  story.cluster.kill(7);
  const ledger::SealNumber left_at = story.status(8).seal;
  ASSERT_TRUE(story.settle());
  while (story.status(8).history.whole_from < left_at + 5) ASSERT_TRUE(story.grow_old());
  const ledger::SealNumber last = story.status(8).seal;
  const auto history = story.read_feed(8, last);

  const std::vector<ValidatorId> blank{3, 4, 5, 6};
  for (const ValidatorId id : {0, 1, 2, 3, 4, 5, 6, 8}) story.cluster.kill(id);
  for (const ValidatorId id : blank) story.cluster.disk(id) = {};
  for (const ValidatorId id : {3, 4, 5, 6, 7}) story.cluster.start(id);
  const RecoveryAct act =
      disaster.draft(8, {.returning = {"validator-0", "validator-1", "validator-2"}});
  ASSERT_FALSE(act.findings.loses_anything());
  for (const ValidatorId id : {3, 4, 5, 6, 7}) story.cluster.kill(id);
  // The empty disks hear first from the one that is behind.
  for (const ValidatorId id : {7, 3, 4, 5, 6}) disaster.install(id, act);
  story.loop.run_for(2s);
  disaster.install(8, act);
  const auto serves = [&](ValidatorId id) { return story.status(id).serving; };
  ASSERT_TRUE(story.loop.run_until(
      [&] { return std::ranges::all_of(std::array{3, 4, 5, 6, 7, 8}, serves); }, 60s));

  for (const ValidatorId id : {0, 1, 2}) disaster.install(id, act);
  expect_commits(story, disaster);
  EXPECT_EQ(story.read_feed(7, last), history);
}

TEST(NewEpoch, GoesOnThoughOnlyTheLeaderHasASnapshotToGive) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old());
  story.loop.run_for(3s);
  // No other candidate is heard, and no offer of validator 7, and that of 8 once it has led a
  // while.
  size_t appends = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
    const ByteView unstamped = EpochLink::message_in(bytes);
    const Message message = decode_message(unstamped).value();
    const auto* inner = std::get_if<order::Message>(&message);
    appends += unstamped.size() < bytes.size() && inner != nullptr &&
               std::holds_alternative<order::Append>(inner->body);
    const auto* copies = std::get_if<SealCopies>(&message);
    const bool is_offer =
        copies != nullptr && copies->first > 0 && copies->first <= copies->coded_through;
    const bool campaigns =
        inner != nullptr && std::holds_alternative<order::RequestVote>(inner->body);
    const bool is_lost =
        from == 8 ? is_offer && appends < 100 : campaigns || (is_offer && from == 7);
    return is_lost ? std::nullopt : std::optional<Duration>(1ms);
  });
  recover_without_history(story, disaster, 2);
  expect_commits(story, disaster);
}

TEST(NewEpoch, ReadsHistoryFromTheShardsOfThoseThatHaveYetToVoteAgain) {
  CodedStory story(9);
  Disaster disaster(story);
  ASSERT_TRUE(story.grow_old());
  const ledger::SealNumber last = story.status(8).seal;
  const auto history = story.read_feed(8, last);
  Inquiry inquiry;
  for (ValidatorId id = 0; id < 7; ++id) {
    story.cluster.kill(id);
    inquiry.returning.push_back("validator-" + std::to_string(id));
  }
  for (const ValidatorId id : {9, 10}) {
    const auto [info, secrets] = make_validator(id);
    story.cluster.add_joiner(secrets);
    inquiry.added.push_back({info, info.name + ":1", info.name + ":2"});
  }
  const RecoveryAct act = disaster.draft(8, inquiry);
  for (const ValidatorId id : {8, 7, 9, 10, 0}) {
    disaster.install(id, act);
    story.loop.run_for(500ms);
  }
  ASSERT_TRUE(
      story.loop.run_until([&] { return story.status(9).ready && story.status(10).ready; }, 60s));
  EXPECT_EQ(story.read_feed(9, last), history);
}

// Validators 0 and 1 miss the admission of validator 5, and the others then stop.
class LostJoiner : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(story.fill_seals(0, 1));
    story.loop.run_for(3s);
    for (const ValidatorId id : {0, 1}) cluster.kill(id);
    ASSERT_TRUE(cluster.run_until_ready());
    const auto [info, secrets] = make_validator(kJoiner);
    cluster.add_joiner(secrets);
    disaster.enact(script_of(ledger::ValidatorChange{.add = {{info, "lost:1", "lost:2"}}}, {}));
    ASSERT_TRUE(story.loop.run_until([&] { return cluster.can_start(kJoiner); }, 10s));
    story.loop.run_for(1s);
    cluster.keep_known_set(2);
    for (const ValidatorId id : {2, 3, 4}) cluster.kill(id);
    for (const ValidatorId id : {0, 1}) cluster.start(id);
  }

  static constexpr ValidatorId kJoiner = 5;
  Story story{5};
  Cluster& cluster = story.cluster;
  Disaster disaster{story};
};

TEST_F(LostJoiner, HaltsAndSaysWhyWhetherOrNotItsIdIsGivenAgain) {
  const auto [other, secrets] = make_validator(6);
  const RecoveryAct without = disaster.draft(0);
  cluster.start(0);
  const RecoveryAct reused = disaster.draft(0, {.added = {{other, "other:1", "other:2"}}});
  for (const RecoveryAct& act : {without, reused}) {
    cluster.start(kJoiner);
    story.loop.run_for(1s);
    cluster.node(kJoiner).receive_updates(ledger::encode_updates(act.updates));
    story.loop.run_for(2s);
    const Bytes status = story.get(kJoiner, "/v1/status").body;
    for (const char* words : {"left out the admission", "validator-5", "\"removed\""})
      EXPECT_THAT(std::string(as_text(status)), HasSubstr(words));
    cluster.kill(kJoiner);
  }
}

TEST_F(LostJoiner, LeavesNoKeysBehindForTheNextWithItsId) {
  const auto [other, secrets] = make_validator(6);
  const RecoveryAct act = disaster.draft(0, {.added = {{other, "other:1", "other:2"}}});
  const ledger::Charter& charter = cluster.genesis().charter;
  const ledger::SharedSet lost = cluster.setup_of(2).validators;
  const ledger::SharedSet recovered = advanced(lost, act.updates);
  BodyRules rules(charter);
  PairKeys keys(charter, 2, cluster.secrets(2).envelope);
  const BatchHash batch;
  const auto is_heard = [&](const Secrets& joiner) {
    const Attestation word = rules.attest(batch, {}, kJoiner, crypto::Signer(joiner.signer));
    const PairTag tag = PairKeys(charter, kJoiner, joiner.envelope).tags_for(batch.bytes)[2];
    return std::pair(rules.holds(batch, word), keys.is_tagged_by(kJoiner, batch.bytes, tag));
  };
  for (const ledger::SharedSet& set : {lost, recovered, lost->as_of(0)}) {
    rules.learn(*set);
    keys.learn(*set);
    EXPECT_EQ(is_heard(cluster.secrets(kJoiner)), std::pair(set == lost, set == lost));
    EXPECT_EQ(is_heard(secrets), std::pair(set == recovered, set == recovered));
  }
}

TEST(NewEpoch, DatesARequestThatWasLeftUnsealedByWhenItWasOrdered) {
  Story story(3);
  Disaster disaster(story);
  ASSERT_TRUE(story.fill_seals(0, 1));
  story.loop.run_for(1min);
  const uint64_t entered_ms = story.loop.unix_time_ms();
  const ledger::SealNumber before = story.status(0).seal;
  disaster.confirm(0);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).seal > before; }, 1s));
  story.loop.run_for(100ms);
  const uint64_t second_ms = story.loop.unix_time_ms();
  disaster.confirm(0);
  disaster.cut_power(2);
  story.loop.run_for(1ms);
  const RecoveryAct act = disaster.draft(0);
  const ledger::SealHeader kept = ledger::read_seal(act.tail.back()).value().header;
  ASSERT_EQ(kept.number, before + 2);
  EXPECT_GE(kept.unix_time_ms, second_ms - 5);
  EXPECT_LT(kept.unix_time_ms, entered_ms + 1000);
  disaster.install_all(act);
  disaster.expect_all_kept(0);
  disaster.expect_sound(0);
}

TEST(NewEpoch, FollowsALostSiteAndARestartOfAnotherAndTakesTheFirstBack) {
  Story story(9);
  Disaster disaster(story);
  for (ValidatorId id = 0; id < 3; ++id) story.cluster.kill(id);
  ASSERT_TRUE(story.settle());
  disaster.confirm(8);
  for (ValidatorId id = 3; id < 6; ++id) {
    story.cluster.kill(id);
    story.cluster.start(id);
  }
  story.loop.run_for(12s);
  EXPECT_THAT(story.status(8).needs_recovery.value_or(""), HasSubstr("3 more"));
  EXPECT_EQ(story.metric(8, "needs_recovery"), 1);

  const RecoveryAct act =
      disaster.draft(8, {.returning = {"validator-0", "validator-1", "validator-2"}});
  disaster.install_all(act);
  disaster.expect_all_kept(8);

  story.cluster.start(0);
  story.loop.run_for(5s);
  EXPECT_THAT(story.status(0).problem.value_or(""), HasSubstr("pledger recovery install"));
  for (ValidatorId id = 0; id < 3; ++id) disaster.install(id, act);
  story.loop.run_for(10s);
  disaster.expect_all_kept(0);
  EXPECT_EQ(story.status(story.leader()).may_fail(), 4);
  disaster.expect_sound(0);
}

TEST(NewEpoch, IsNotNeededForALostSiteWithinTheBound) {
  for (const auto& [size, bound, resumes] :
       {std::tuple{9, 1, true}, {9, 2, false}, {60, 10, true}}) {
    Story story(size);
    Disaster disaster(story);
    disaster.enact(script_of(ledger::change_of_bound(bound), {}));
    ASSERT_TRUE(story.settle());
    disaster.cut_power(2 * size / 3);
    EXPECT_EQ(story.settle(12s), resumes) << size;
    EXPECT_EQ(story.status(0).needs_recovery.has_value(), !resumes);
  }
}

TEST(NewEpoch, IsNotNamedByAMinorityThatIsCutOff) {
  Story story(5);
  story.cluster.cut_off({0, 1});
  story.loop.run_for(15s);
  EXPECT_FALSE(story.status(0).needs_recovery);
}

TEST(NewEpoch, KeepsWhatOnlyAnotherSurvivorsLogHolds) {
  Story story(5, 2, Policy{});
  Disaster disaster(story);
  story.cluster.kill(0);
  ASSERT_TRUE(story.settle());
  for (int more = 0; more < 4; ++more) disaster.confirm(1);
  disaster.enact(
      {ledger::kSystem,
       {ledger::Insert{ledger::kGovernorsField, encode(ledger::sample::governor(9).key())}}});
  disaster.cut_power(4);

  const RecoveryAct act = disaster.draft(0);
  EXPECT_THAT(act.tail, Not(IsEmpty()));
  EXPECT_THAT(describe(act, *ledger::ValidatorSet::of_founders(story.cluster.genesis().charter)),
              HasSubstr("Nothing confirmed is lost, unless 2 or more"));
  disaster.install_all(act);
  disaster.expect_all_kept(0);
  disaster.expect_sound(2);
}

TEST(NewEpoch, FencesOutAMajorityThatLivesOnAndErasesNothingOfIt) {
  Story story(5);
  Disaster disaster(story);
  disaster.confirm(0);
  ASSERT_TRUE(story.settle());
  story.cluster.cut_off({0, 1});
  story.loop.run_for(3s);
  ASSERT_TRUE(story.fill_seals(2, 12));
  const ledger::Transaction lost = story.transaction(story.newest_anchor(2));
  ASSERT_TRUE(is_committed(story.call(2, lost)));

  Inquiry inquiry{.returning = {"validator-2"}};
  inquiry.shown = testimony_of(story.cluster.disk(2), story.cluster.ledger(), 0)->certificates;
  inquiry.ask = [&](const auto&, const auto&, order::Index sealed) {
    return Testimonies{
        {1, testimony_of(story.cluster.disk(1), story.cluster.ledger(), sealed).value()}};
  };
  const RecoveryAct act = disaster.draft(0, inquiry);
  EXPECT_TRUE(act.findings.is_loss_certain());
  disaster.install_all(act);
  story.loop.run_for(3s);
  disaster.confirm(0);
  ASSERT_TRUE(story.fill_seals(2, 1));

  story.cluster.heal();
  story.loop.run_for(5s);
  for (const ValidatorId id : {2, 3, 4}) {
    EXPECT_FALSE(is_committed(story.call(id, story.transaction())));
    story.cluster.kill(id);
  }
  EXPECT_FALSE(is_committed(story.call(0, lost)));
  ASSERT_TRUE(story.fill_seals(0, 12));  // Until then, its root is of a seal that is yet to come.
  EXPECT_EQ(story.call(0, lost).receipt.verdict, ledger::Verdict::stale_root);

  store::MemoryFileSystem before = story.cluster.disk(2);
  disaster.install(2, act);
  story.loop.run_for(10s);
  disaster.expect_all_kept(2);
  disaster.expect_sound(2);
  const auto archive = store::Archive::open(before).value();
  const Bytes last_seal = archive->read(archive->last(), ledger::Part::evidence).value();
  EXPECT_TRUE(std::ranges::any_of(
      story.cluster.disk(2).list("before-epoch-1.seals").value(), [&](const auto& name) {
        const Bytes file = store::read_whole(story.cluster.disk(2), name).value();
        return !std::ranges::search(file, last_seal).empty();
      }));
}

TEST(NewEpoch, GivesNoPositionOfAMajorityThatWentOnToAnotherRecord) {
  Story story(5);
  Disaster disaster(story);
  disaster.confirm(0);
  ASSERT_TRUE(story.settle());
  const ValidatorId leader = story.leader();
  const ValidatorId survivor = (leader + 1) % 5;
  const ValidatorId other = (leader + 2) % 5;
  const ledger::Transaction never_committed = story.transaction(story.newest_anchor(leader));
  story.cluster.cut_off({leader, survivor});
  ASSERT_FALSE(is_committed(story.call(leader, never_committed)));
  story.loop.run_for(3s);
  const protocol::Reply lost = story.call(other, story.transaction(story.newest_anchor(other)));
  ASSERT_TRUE(is_committed(lost));
  ASSERT_TRUE(story.fill_seals(other, 12));

  Inquiry inquiry;
  inquiry.shown = testimony_of(story.cluster.disk(other), story.cluster.ledger(), 0)->certificates;
  inquiry.ask = [&](const auto&, const auto&, order::Index sealed) {
    return Testimonies{
        {survivor,
         testimony_of(story.cluster.disk(survivor), story.cluster.ledger(), sealed).value()}};
  };
  const RecoveryAct act = disaster.draft(leader, inquiry);
  EXPECT_EQ(act.terms().kept.end, lost.receipt.position);
  disaster.install_all(act);
  story.loop.run_for(3s);
  disaster.confirm(leader);
}

TEST(NewEpoch, TakesInAReplacedMachineThatNeverSawTheActAndCanEndInAnother) {
  Story story(5);
  Disaster disaster(story);
  disaster.confirm(0);
  disaster.cut_power(4);
  disaster.install_all(disaster.draft(0));
  disaster.expect_all_kept(0);
  disaster.wipe(1);
  disaster.expect_all_kept(1);

  disaster.cut_power(3);
  const RecoveryAct second = disaster.draft(1);
  EXPECT_EQ(second.terms().first_position, 20'000'000'000);
  disaster.install_all(second);
  disaster.expect_all_kept(2);
  disaster.expect_sound(1);
}

TEST(NewEpoch, ThatNeverGotGoingCanBeFollowedByAnother) {
  Story story(5);
  Disaster disaster(story);
  disaster.confirm(0);
  disaster.cut_power(4);
  const RecoveryAct first = disaster.draft(0);
  story.cluster.kill(3);
  for (const ValidatorId id : {0, 1, 2}) disaster.install(id, first);
  disaster.install_all(disaster.draft(1));
  disaster.expect_all_kept(0);
  disaster.expect_sound(2);
}

TEST(NewEpoch, TakesNoDraftersWordForASeal) {
  Story story(5);
  Disaster disaster(story);
  disaster.confirm(0);
  ASSERT_TRUE(story.fill_seals(0, 8));
  disaster.confirm(0);
  disaster.cut_power(4);
  RecoveryAct act = disaster.draft(0);
  ledger::Seal forged = ledger::read_seal(act.tail.back()).value();
  forged.scan.changes.push_back(
      {{ledger::kSystem, ledger::kGovernorsField, encode(ledger::sample::governor(9).key())},
       Bytes{}});
  act.tail.back() = encode_seal(forged);
  act.updates.back().recovery->terms.kept = kept_seal(forged.header);

  disaster.install_all(enacted(story.cluster, act));
  EXPECT_FALSE(story.settle(3s));
  EXPECT_THAT(story.status(1).problem.value_or(""), HasSubstr("is not what its records give"));
}

TEST(NewEpoch, LeavesOutAFalseProofAndThoseWhoLetItIn) {
  Story story(7);
  Disaster disaster(story);
  const FixedVerdict credulous(true);
  for (const ValidatorId id : story.cluster.all()) story.restart_with(id, credulous);
  disaster.confirm(0);
  ASSERT_TRUE(story.settle());
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<SealSigned>(bytes) ? std::nullopt : std::optional<Duration>(1ms);
  });
  const ledger::Transaction forged = ledger::sample::transaction(999, story.newest_anchor(0));
  ASSERT_TRUE(is_committed(story.call(6, forged)));
  ASSERT_TRUE(story.fill_seals(0, 8));
  story.loop.run_for(16s);
  EXPECT_THAT(story.status(0).needs_recovery.value_or(""), HasSubstr("certif"));

  const RecoveryAct act = disaster.draft(0, {.without = {"validator-5", "validator-6"}});
  EXPECT_TRUE(act.findings.met_bad_proof);
  EXPECT_THAT(act.link().update.members, ElementsAre(0, 1, 2, 3, 4));
  for (ValidatorId id = 1; id < 7; ++id) story.cluster.kill(id);
  story.cluster.heal();
  disaster.install_all(act);
  disaster.expect_all_kept(1);
  disaster.expect_sound(1);
}

TEST(NewEpoch, EndsAForkOnTheDraftersSide) {
  for (const ValidatorId drafter : {0, 4}) {
    Story story(5);
    Disaster disaster(story);
    disaster.confirm(0);
    story.fork(4);
    for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
    story.loop.run_for(20s);
    EXPECT_EQ(story.status(1).needs_recovery, "the ledger has forked");

    const RecoveryAct act = disaster.draft(drafter, {.without = {"validator-3"}});
    EXPECT_TRUE(act.findings.is_loss_certain());
    story.cluster.kill(3);
    disaster.install_all(act);
    disaster.expect_all_kept(4 - drafter);
    disaster.expect_sound(4 - drafter);
  }
}

// Validator 2 tells each pair another story, by going back to an image, and signs no seal of the
// first. It may sign those of the second, which are then certified and further on.
TEST(NewEpoch, RemovesAValidatorThatHasSplitTheSignatures) {
  for (const bool signs_second : {false, true}) {
    Story story(5);
    Disaster disaster(story);
    Cluster& cluster = story.cluster;
    disaster.enact(script_of(ledger::change_of_bound(0), {}));
    disaster.confirm(0);
    story.loop.run_for(3s);
    disaster.cut_power(0);
    const store::MemoryFileSystem image = cluster.disk(2);
    const auto go_on_with = [&](ValidatorId first, size_t seals, bool signs) {
      cluster.set_network([signs](ValidatorId from, ValidatorId to, ByteView bytes) {
        const bool is_lost = !signs && (from == 2 || to == 2) && is_a<SealSigned>(bytes);
        return is_lost ? std::nullopt : std::optional<Duration>(1ms);
      });
      cluster.disk(2) = image;
      for (ValidatorId id = first; id < first + 3; ++id) cluster.start(id);
      ASSERT_TRUE(cluster.run_until_ready() && story.fill_seals(first + 1, seals));
      story.loop.run_for(3s);
      disaster.cut_power(0);
    };
    go_on_with(0, 2, false);
    go_on_with(2, 6, signs_second);
    cluster.heal();
    for (const ValidatorId id : {0, 1, 3, 4}) cluster.start(id);
    if (!signs_second) {
      story.loop.run_for(30s);
      EXPECT_FALSE(is_committed(story.call(4, story.transaction())));
      for (const ValidatorId id : {0, 1, 3, 4}) {
        EXPECT_TRUE(story.status(id).needs_recovery) << as_text(story.get(id, "/v1/status").body);
      }
    }

    disaster.install_all(disaster.draft(4));
    disaster.expect_all_kept(0);
    disaster.expect_sound(0);
  }
}

TEST(NewEpoch, IsNotInstalledOverWhatCommittedAfterItsDraft) {
  Story story(3);
  Disaster disaster(story);
  story.loop.run_for(3s);
  disaster.cut_power(2);
  const RecoveryAct act = disaster.draft(0);
  for (const ValidatorId id : {0, 2}) story.cluster.start(id);
  ASSERT_TRUE(story.settle());
  disaster.confirm(0);
  story.loop.run_for(3s);
  story.cluster.kill(1);
  EXPECT_EQ(install_at(story.cluster, 1, act).error().code, "loss_not_accepted");
  story.cluster.start(1);
  EXPECT_TRUE(story.settle());
}

// Four of six are back from a power cut and have drafted an act, which says that nothing is lost.
class AStaleAct : public ::testing::Test {
 protected:
  AStaleAct() {
    disaster.confirm(0);
    story.loop.run_for(3s);
    disaster.cut_power(4);
    act = disaster.draft(0, {.returning = {"validator-4", "validator-5"}});
  }

  void commit_without_the_drafter() {
    for (const ValidatorId id : {4, 5}) cluster.start(id);
    ASSERT_TRUE(story.settle());
    disaster.confirm(1);
  }

  std::string refusal_at(ValidatorId id) {
    if (cluster.is_up(id)) cluster.kill(id);
    const Result<> installed = install_at(cluster, id, act, cluster.all(), true);
    cluster.start(id);
    return installed ? "" : installed.error().message;
  }

  Story story{6, 2, Policy{}};
  Cluster& cluster = story.cluster;
  Disaster disaster{story};
  RecoveryAct act;
};

TEST_F(AStaleAct, IsRefusedAtItsDrafterEvenWithTheFlag) {
  commit_without_the_drafter();
  story.loop.run_for(10s);
  EXPECT_THAT(refusal_at(0), HasSubstr("validator-1 has a certificate"));
  EXPECT_TRUE(story.settle());
}

TEST_F(AStaleAct, IsRefusedThoughASecondPowerCutLeftNoCertificateOfTheCommit) {
  commit_without_the_drafter();
  disaster.cut_power(4);
  EXPECT_THAT(refusal_at(0), HasSubstr("has logged a request since the draft"));
  disaster.install_all(disaster.draft(1, {.epoch = 2}));
  disaster.expect_all_kept(0);
}

TEST_F(AStaleAct, ThatHasHaltedTheLedgerIsReplacedByOneThatKeepsEverything) {
  ASSERT_TRUE(install_at(cluster, 0, act, {1, 2, 3}));
  commit_without_the_drafter();
  story.loop.run_for(3s);
  cluster.start(0);
  story.loop.run_for(5s);
  ASSERT_THAT(story.status(1).problem.value_or(""), HasSubstr("pledger recovery install"));
  for (const ValidatorId id : cluster.all()) cluster.keep_known_set(id);
  EXPECT_THAT(refusal_at(1), HasSubstr("draft a new act at validator-1, with --epoch 2"));

  const RecoveryAct second = disaster.draft(1);
  EXPECT_EQ(second.terms().epoch, 2);
  EXPECT_FALSE(second.findings.is_loss_certain() || second.findings.could_all_miss_a_commit());
  disaster.install_all(second);
  disaster.expect_all_kept(0);
  disaster.expect_sound(0);
}

TEST_F(AStaleAct, CannotBeFollowedInSilenceByAnotherThatLosesTheSame) {
  ASSERT_TRUE(install_at(cluster, 0, act, {1, 2, 3}));
  commit_without_the_drafter();
  story.loop.run_for(10s);
  cluster.start(0);
  story.loop.run_for(5s);
  EXPECT_TRUE(disaster.draft(0).findings.is_loss_certain());
}

TEST_F(AStaleAct, CannotBeMadeToDeclareALossAfterItWasSigned) {
  commit_without_the_drafter();
  story.loop.run_for(10s);
  act.findings.unkept = UINT64_MAX;
  act.findings.met_bad_proof = true;
  EXPECT_THAT(refusal_at(0), HasSubstr("not the one that the banks signed"));
  act.signatures.clear();
  EXPECT_THAT(refusal_at(0), HasSubstr("out of date"));
}

TEST(NewEpoch, CountsACertificateFromUnknownVotersAsALoss) {
  Story story(3);
  Disaster disaster(story);
  story.loop.run_for(3s);
  disaster.cut_power(2);
  const ledger::Certificate later = story.certificate({.electorate = {0, 2}, .number = 9}, {1, 2});
  EXPECT_EQ(disaster.draft(0, {.shown = {later}}).findings.unkept, 9);
}

TEST(NewEpoch, BeginsFromAnActInTheFormOfTheLastRelease) {
  Story story(3);
  Disaster disaster(story);
  disaster.confirm(0);
  disaster.cut_power(2);
  const RecoveryAct act = disaster.draft(0);
  const Bytes old = encode(uint8_t{1}, act.updates, act.tail, std::array<uint16_t, 3>{3, 2, 0},
                           uint64_t{0}, false);
  story.cluster.kill(1);
  for (const ValidatorId id : {0, 1}) {
    ASSERT_TRUE(install_at(story.cluster, id, decode_recovery_act(old).value(), {0, 1}));
    ASSERT_TRUE(store::save_checked(story.cluster.disk(id), store::kEpochName, 1, old));
    story.cluster.start(id);
  }
  disaster.expect_all_kept(1);
  disaster.expect_sound(1);
}

TEST(NewEpoch, AdmitsAValidatorWithNewKeys) {
  Story story(3);
  Disaster disaster(story);
  disaster.confirm(0);
  ASSERT_TRUE(story.settle());
  disaster.cut_power(0);
  EXPECT_THAT(draft_at(story.cluster, 0).error().message, HasSubstr("cannot verify each proof"));
  const auto [info, secrets] = make_validator(3);
  story.cluster.add_joiner(secrets);
  const RecoveryAct act = enacted(
      story.cluster, draft_at(story.cluster, 0, {.added = {{info, "new:1", "new:2"}}}).value());
  for (const ValidatorId id : {0, 3}) {
    disaster.install(id, act);
    story.loop.run_for(1s);
  }
  disaster.expect_all_kept(3);
  disaster.expect_sound(3);
}

TEST(NewEpoch, SaysThatItKeepsAValidatorWhoseRemovalWasEnacted) {
  Story story(6);
  Disaster disaster(story);
  story.loop.run_for(3s);
  disaster.enact(script_of(ledger::ValidatorChange{.remove = {"validator-2"}}, {}));
  disaster.cut_power(4);
  story.loop.run_for(1s);
  const RecoveryAct act = disaster.draft(1);
  ASSERT_THAT(act.link().update.voters, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(act.findings.lapsed, ElementsAre("validator-2"));
}

TEST(NewEpoch, MayBeginAtAnyMomentOfAChangeOfValidators) {
  for (Duration delay = 0ms; delay < 2s; delay += 47ms) {
    SCOPED_TRACE(delay / 1ms);
    Story story(6);
    Disaster disaster(story);
    story.loop.run_for(3s);
    disaster.enact(script_of(ledger::ValidatorChange{.remove = {"validator-5"}}, {}));
    story.loop.run_for(delay);
    disaster.confirm(1);
    disaster.cut_power(4);
    story.loop.run_for(1s);
    disaster.install_all(disaster.draft(1));
    disaster.expect_all_kept(0);
    disaster.expect_sound(3);
    if (HasFailure()) return;
  }
}

TEST(NewEpoch, IsInstalledAgainAfterAPowerCutAtAnyStep) {
  Story story(3);
  Disaster disaster(story);
  disaster.confirm(0);
  disaster.cut_power(2);
  const RecoveryAct act = disaster.draft(0);
  const store::MemoryFileSystem before = story.cluster.disk(0);
  story.cluster.kill(1);
  const store::MemoryFileSystem other = story.cluster.disk(1);
  for (uint64_t steps = 0;; ++steps) {
    store::MemoryFileSystem& disk = story.cluster.disk(0) = before;
    story.cluster.disk(1) = other;
    disk.fail_after(steps);
    const bool is_whole = install_at(story.cluster, 0, act).has_value();
    disk.cut_power(steps);
    disaster.install_all(act);
    disaster.confirmed.resize(1);
    disaster.expect_all_kept(0);
    if (is_whole || HasFailure()) break;
    for (const ValidatorId id : {0, 1}) story.cluster.kill(id);
  }
}

TEST(Testimony, IsGivenOnlyToAValidatorAndOnlyOnceNothingCommits) {
  Story story(3);
  const ValidatorId witness = story.follower();
  const auto status_for = [&](const crypto::Key& key, ValidatorId addressee) {
    return story
        .request(witness,
                 testimony_request(*story.status(0).validators, crypto::Signer(key), addressee, 0))
        .status;
  };
  const crypto::Key& member = story.cluster.secrets(1).signer;
  EXPECT_EQ(status_for(member, witness), kStillCommitsStatus);
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<EmptySealWanted>(bytes) ? std::nullopt : std::optional<Duration>(1ms);
  });
  EXPECT_EQ(status_for(member, witness), 200);
  EXPECT_TRUE(story.status(witness).serving);
  story.cluster.cut_off({witness});
  story.loop.run_for(3s);
  EXPECT_EQ(status_for(member, witness), 200);
  EXPECT_EQ(status_for(member, (witness + 1) % 3), 403);
  EXPECT_EQ(status_for(make_validator(7).second.signer, witness), 403);
}

TEST(NewEpoch, AnotherCertifiedHistoryOfTheSameLengthIsNotDroppedInSilence) {
  Story story(3);
  story.fork(2, 3);
  for (const ValidatorId id : {0, 1}) story.cluster.start(id);
  const Result<> installed = install_at(story.cluster, 2, Disaster(story).draft(0));
  ASSERT_FALSE(installed);
  EXPECT_EQ(installed.error().code, "loss_not_accepted");
}

// Forks the ledger, and gives a disk of validator 2 that ends at the first seal of its own side.
store::MemoryFileSystem lagging_in_a_fork(Story& story) {
  const ledger::SealNumber differing = story.fork(2, 3);
  store::MemoryFileSystem lagging = story.cluster.disk(2);
  PLEDGER_CHECK(store::set_seals_aside(lagging, "unfetched.", differing));
  const auto header = store::Archive::open(lagging).value()->header(differing).value();
  const auto certificates = store::CertificateStore::open(lagging).value();
  certificates->add(story.certificate({.number = differing, .hash = hash_of(header)}, {1, 2}));
  PLEDGER_CHECK(certificates->save());
  return lagging;
}

TEST(NewEpoch, OneThatLagsOnTheDroppedSideAndNeverSawTheForkGoesOn) {
  Story story(3);
  Disaster disaster(story);
  const store::MemoryFileSystem lagging = lagging_in_a_fork(story);
  for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
  const RecoveryAct act = disaster.draft(0);

  story.cluster.kill(2);
  story.cluster.disk(2) = lagging;
  for (const ValidatorId id : story.cluster.all()) disaster.install(id, act);
  EXPECT_TRUE(story.settle());
}

TEST(NewEpoch, OneThatLagsOnASideThatTheDrafterNeverSawSaysWhatToDoAndThenGoesOn) {
  Story story(3);
  Disaster disaster(story);
  const store::MemoryFileSystem lagging = lagging_in_a_fork(story);
  story.cluster.disk(2) = story.cluster.disk(1);
  for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
  const RecoveryAct act = disaster.draft(0);
  ASSERT_EQ(act.findings.unkept, 0);

  story.cluster.kill(2);
  story.cluster.disk(2) = lagging;
  for (const ValidatorId id : story.cluster.all()) disaster.install(id, act);
  // Only some halts save the rival's certificate, which must not halt it again afterwards.
  for (int tries = 0; tries < 2 || !story.saved_rivals(2); ++tries) {
    ASSERT_LT(tries, 100);
    story.loop.run_for(5s);
    EXPECT_THAT(story.status(2).problem.value_or(""), HasSubstr("again with --accept-loss"));
    disaster.install(2, act);
  }

  // To install the act would be to vouch for a disk that may have forgotten its votes.
  story.cluster.kill(2);
  const store::MemoryFileSystem halted = story.cluster.disk(2);
  ASSERT_TRUE(store::save_identity(story.cluster.disk(2), {story.cluster.ledger(), true}));
  story.cluster.start(2);
  story.loop.run_for(5s);
  EXPECT_THAT(story.status(2).problem.value_or(""), HasSubstr("Two histories"));

  story.cluster.kill(2);
  story.cluster.disk(2) = halted;
  ASSERT_TRUE(install_at(story.cluster, 2, act, {}, true));
  story.cluster.start(2);
  disaster.expect_all_kept(2);
  disaster.expect_sound(2);
  EXPECT_THAT(story.cluster.disk(2).list("before-epoch-1.seals").value(), Not(IsEmpty()));

  // Once it has the act's seals, the flag sets nothing aside.
  story.cluster.kill(2);
  const auto names = story.cluster.disk(2).list("").value();
  ASSERT_TRUE(install_at(story.cluster, 2, act, {}, true));
  EXPECT_EQ(story.cluster.disk(2).list("").value(), names);
}

TEST(NewEpoch, ABlankDiskDropsWhatItHadFetchedFromTheOtherSideOfAFork) {
  Story story(3);
  Disaster disaster(story);
  const ledger::SealNumber differing = story.fork(2, 3);
  store::MemoryFileSystem fetching = story.cluster.disk(2);
  ASSERT_TRUE(store::set_seals_aside(fetching, "unfetched.", differing));
  ASSERT_TRUE(store::save_identity(fetching, {story.cluster.ledger(), true}));
  for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
  const RecoveryAct act = disaster.draft(0);

  story.cluster.kill(2);
  story.cluster.disk(2) = fetching;
  for (const ValidatorId id : story.cluster.all()) disaster.install(id, act);
  EXPECT_TRUE(story.settle());
}

}  // namespace
}  // namespace pledger::validator::testing
