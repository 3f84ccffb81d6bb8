// Givers of a snapshot whose false nullifiers have the count and the sum that the ledger recorded.
#include <gtest/gtest.h>

#include "store/names.h"
#include "store/snapshot.h"
#include "store/spent_audit.h"
#include "validator/testing/coded_story.h"
#include "validator/testing/false_nullifiers.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

class AFalseSnapshot : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(story.restart_aged(3000) && story.settle_coding());
    early = story.transaction(story.newest_anchor(0));
    ASSERT_TRUE(is_committed(story.call(0, early)) && story.grow_old());
    end = store::load_snapshot(cluster.disk(0)).value().checkpoint.header.end;
    forged = FalseNullifiers::forge(cluster.disk(0), end);
    ASSERT_TRUE(forged);
    victim = story.follower();
  }

  // Until the victim has asked for a snapshot, the sound peers say that they have no seals.
  void let_lie(const std::set<ValidatorId>& liars) {
    cluster.set_network([this, liars](ValidatorId from, ValidatorId to, ByteView bytes) {
      Message message = decode_message(bytes).value();
      has_asked |= std::holds_alternative<SnapshotWanted>(message);
      const auto* seals = std::get_if<SealsWanted>(&message);
      if (from == victim && !liars.contains(to) && !has_asked && seals != nullptr &&
          seals->first > 0)
        return tell_victim(to, SealCopies{seals->first});
      if (to == victim && liars.contains(from) && falsify(message))
        return tell_victim(from, message);
      return std::optional<Duration>(1ms);
    });
  }

  // In place of the message that was on its way.
  std::optional<Duration> tell_victim(ValidatorId from, const Message& message) {
    story.loop.after(1ms, [this, from, bytes = encode_message(message)] {
      cluster.node(victim).receive(from, *bytes);
    });
    return std::nullopt;
  }

  bool falsify(Message& message) {
    if (auto* reply = std::get_if<SpentSum>(&message)) {
      reply->sum = store::salted_sum_of(forged->portion(reply->wanted.spent), reply->wanted.salt);
      return true;
    }
    auto* copy = std::get_if<SpentCopy>(&message);
    if (copy == nullptr || copy->wanted.end != end) return false;
    copy->entries = forged->portion(copy->wanted);
    ++lies;
    return true;
  }

  // Leaves the disk as release 0.5 did once it had taken the false set.
  void plant_the_false_set(ValidatorId id) {
    cluster.kill(id);
    store::MemoryFileSystem& disk = cluster.disk(id);
    const ledger::Checkpoint checkpoint = store::load_snapshot(disk).value().checkpoint;
    auto import = store::NullifierImport::begin(disk, checkpoint.spent, 1).value();
    ASSERT_TRUE(import.add(forged->portion({end, 1})));
    ASSERT_TRUE(import.finish(store::StoredLedger::state_of(cluster.ledger(), checkpoint)));
    ASSERT_TRUE(store::remove_all(disk, store::kSpentAuditName));
    ASSERT_TRUE(FalseNullifiers::are_on(disk));
    ++lies;
  }

  void expect_the_true_set() {
    ASSERT_TRUE(story.settle_coding());
    EXPECT_GT(lies, 0);
    EXPECT_FALSE(FalseNullifiers::are_on(cluster.disk(victim)));
    ledger::Transaction again = story.transaction(story.newest_anchor(victim));
    again.statement.nullifiers = early.statement.nullifiers;
    EXPECT_EQ(story.call(victim, story.proved(again)).receipt.verdict, ledger::Verdict::spent);
  }

  CodedStory story;
  Cluster& cluster = story.cluster;
  ledger::Transaction early;
  ledger::Position end = 0;
  std::optional<FalseNullifiers> forged;
  ValidatorId victim = 0;
  bool has_asked = false;
  size_t lies = 0;
};

TEST_F(AFalseSnapshot, IsNotTakenFromOneLiar) {
  let_lie({story.follower(1)});
  story.wipe(victim);
  expect_the_true_set();
}

TEST_F(AFalseSnapshot, ThatAnEarlierReleaseTookIsGivenUp) {
  ASSERT_NO_FATAL_FAILURE(plant_the_false_set(victim));
  cluster.start(victim);
  story.loop.run_for(5s);
  expect_the_true_set();
}

TEST_F(AFalseSnapshot, IsGivenUpThoughAMajorityHoldsItAndVouchesForItToABlankDisk) {
  const std::array holders{story.follower(1), story.follower(2), story.follower(3),
                           story.follower(4)};
  for (const ValidatorId id : holders) ASSERT_NO_FATAL_FAILURE(plant_the_false_set(id));
  for (const ValidatorId id : holders) cluster.start(id);
  story.wipe(victim);
  story.loop.run_for(30s);
  expect_the_true_set();
  for (const ValidatorId id : holders) EXPECT_FALSE(FalseNullifiers::are_on(cluster.disk(id)));
}

TEST_F(AFalseSnapshot, IsLookedForOnceAndATrueSetIsKept) {
  const auto is_due = [&] {
    store::MemoryFileSystem copy = cluster.disk(victim);
    const auto stored = store::StoredLedger::open(
        copy, cluster.ledger(), {}, ledger::filler_rule_of(cluster.genesis().charter));
    return store::SpentAudit::load(copy, *stored.value()).due_through > 0;
  };
  cluster.kill(victim);
  ASSERT_TRUE(store::remove_all(cluster.disk(victim), store::kSpentAuditName));
  ASSERT_TRUE(is_due());
  cluster.start(victim);
  story.loop.run_for(5s);
  EXPECT_FALSE(is_due());
  EXPECT_EQ(story.metric(victim, "restarts_total"), 0);
}

TEST_F(AFalseSnapshot, IsNotTakenThoughTheLargestMinorityVouchesForIt) {
  let_lie({story.follower(1), story.follower(2), story.follower(3)});
  story.wipe(victim);
  expect_the_true_set();
}

TEST_F(AFalseSnapshot, GivesWayToTheCertifiedSealsIfTooFewSoundPeersAreUp) {
  let_lie({story.follower(1)});
  for (const ValidatorId id : {story.follower(2), story.follower(3)}) cluster.kill(id);
  story.wipe(victim);
  expect_the_true_set();
  EXPECT_EQ(story.metric(victim, "snapshots_fetched_total"), 0);
}

// Release 0.5 answers a roll call in this way.
TEST_F(AFalseSnapshot, PeersThatHaveTheLedgerButWillNotVouchAreNoReasonForARecovery) {
  cluster.set_network([this](ValidatorId from, ValidatorId to, ByteView bytes) {
    const Message message = decode_message(bytes).value();
    const auto* copies = std::get_if<SealCopies>(&message);
    if (to == victim && copies != nullptr && copies->first == 0)
      return tell_victim(from, SealCopies{.last = copies->last});
    // With no chain to check them by, its seals take a long time.
    return is_a<ChainCopy>(bytes) ? std::nullopt : std::optional<Duration>(1ms);
  });
  story.wipe(victim);
  EXPECT_FALSE(
      story.loop.run_until([&] { return story.status(victim).needs_recovery.has_value(); }, 20s));
  EXPECT_TRUE(story.status(victim).catching_up);
}

TEST_F(AFalseSnapshot, LeavesALaggardItsOwnNullifiers) {
  cluster.cut_off({victim});
  ASSERT_TRUE(story.fill_seals(story.leader(), 2 * ledger::kWindowSeals));
  story.loop.run_for(20s);
  end = store::load_snapshot(cluster.disk(story.leader())).value().checkpoint.header.end;
  forged = FalseNullifiers::forge(cluster.disk(story.leader()), end);
  ASSERT_TRUE(forged);

  let_lie({story.follower(1)});
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(victim).problem && lies > 0; }, 60s));
  const auto own = store::NullifierCheckpoint::load(cluster.disk(victim));
  EXPECT_TRUE(own && store::NullifierStore::check(cluster.disk(victim), *own));
  expect_the_true_set();
}

}  // namespace
}  // namespace pledger::validator::testing
