#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "ledger/sample.h"
#include "protocol/routes.h"
#include "store/ageing.h"
#include "store/checked_file.h"
#include "store/identity.h"
#include "store/names.h"
#include "testing/captured_log.h"
#include "testing/seeds.h"
#include "validator/messages.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using protocol::Answer;

void cut_power(Story& story, ValidatorId id, uint64_t seed = 1) {
  story.cluster.kill(id);
  story.cluster.disk(id).cut_power(seed);
}

Bytes whole_feed(Story& story, ValidatorId id, ledger::Part part = ledger::Part::scan) {
  return story.get(id, protocol::feed_path({1, protocol::kMaxFeedSeals, part})).body;
}

TEST(Recovery, APendingRecordCommitsOnceAcrossAChangeOfLeader) {
  for (const bool is_paused : {false, true}) {
    Story story(5);
    const ValidatorId origin = story.follower();
    const ledger::Position before = story.status(origin).position;
    const Instant failed_at = story.loop.now();
    is_paused ? story.cluster.pause(story.leader()) : story.cluster.kill(story.leader());

    EXPECT_TRUE(is_committed(story.call(origin, story.transaction())));
    EXPECT_LT(story.loop.now() - failed_at, 1s);
    story.loop.run_for(1s);
    EXPECT_EQ(story.status(origin).position, before + 1);
  }
}

TEST(Recovery, ASlowLeaderHandsOverAndNoCallerGoesUnanswered) {
  Story story(5, 2, Policy{});
  const ValidatorId slow = story.leader();
  const ValidatorId origin = story.follower(2);
  story.cluster.set_network(
      [&](ValidatorId from, ValidatorId, ByteView) { return from == slow ? 130ms : 1ms; });
  size_t sent = 0;
  size_t committed = 0;
  for (; sent < 100; ++sent, story.loop.run_for(20ms)) {
    story.cluster.call(origin, story.transaction(),
                       [&](const protocol::Reply& reply) { committed += is_committed(reply); });
  }
  EXPECT_NE(story.leader(), slow);
  EXPECT_EQ(committed, sent);
}

TEST(Recovery, ALeaderLogsWhyItGivesUpTheLead) {
  Story story(5, 2, Policy{});
  const pledger::testing::CapturedLog log;
  story.cluster.set_network([slow = story.leader()](ValidatorId from, ValidatorId, ByteView) {
    return from == slow ? 130ms : 1ms;
  });
  story.loop.run_for(3s);
  EXPECT_EQ(log.count("gave up the lead, since another is far quicker"), 1);

  story.cluster.cut_off({story.leader()});
  story.loop.run_for(3s);
  EXPECT_EQ(log.count("gave up the lead, since it has heard from no quorum"), 1);
  EXPECT_EQ(log.count("gave up the lead"), 2);
}

TEST(Recovery, APowerCutOfAllLosesNoReceiptSealedOrNot) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    Story story(3, seed % 2 == 0 ? 2 : ledger::kEveryValidatorVerifies);
    ASSERT_TRUE(story.fill_seals(0, seed));
    ASSERT_TRUE(is_committed(story.call(0, story.transaction(story.newest_anchor(0)))));
    const protocol::Reply last = story.call(1, story.transaction());
    ASSERT_TRUE(is_committed(last));
    for (ValidatorId id = 0; id < 3; ++id) cut_power(story, id, seed + id);
    for (ValidatorId id = 0; id < 3; ++id) story.cluster.start(id);

    ASSERT_TRUE(story.settle());
    EXPECT_EQ(story.status(2).position, last.receipt.position + 1);
  }
}

TEST(Recovery, AValidatorThatMissedMoreThanTheLogFetchesSeals) {
  Story story(3);
  const ValidatorId absent = story.follower();
  story.cluster.kill(absent);
  ASSERT_TRUE(story.fill_seals(story.leader(), 10));
  story.cluster.start(absent);
  EXPECT_EQ(story.get(absent, protocol::feed_path({1})).status, 503);
  EXPECT_EQ(story.call(absent, story.transaction()).answer, Answer::unavailable);

  ASSERT_TRUE(story.settle());
  EXPECT_GE(story.metric(absent, "seals_fetched_total"), 10);
  EXPECT_TRUE(story.fill_seals(absent, 2));
}

// Whether a validator that has lost something since it committed knows that it is blank.
bool is_blank_after(int commits, const std::function<void(store::FileSystem&)>& loss) {
  Story story(3);
  for (int count = 0; count < commits; ++count, story.loop.run_for(1s)) {
    EXPECT_TRUE(is_committed(story.call(0, story.transaction(story.newest_anchor(0)))));
  }
  for (ValidatorId id = 0; id < 3; ++id) story.cluster.kill(id);
  auto& disk = story.cluster.disk(0);
  loss(disk);
  story.cluster.start(0);
  story.loop.run_for(1s);
  return store::load_identity(disk, story.cluster.ledger()).value().blank;
}

TEST(Recovery, ADiskThatHasLostItsLogAndTheMarkOfItIsBlank) {
  for (const int commits : {1, 5}) {  // Before and after its seals are synced.
    EXPECT_FALSE(is_blank_after(commits, [](store::FileSystem&) {}));
    EXPECT_TRUE(is_blank_after(commits, [](store::FileSystem& disk) {
      ASSERT_TRUE(store::remove_all(disk, store::kLogPrefix));
      ASSERT_TRUE(store::remove_all(disk, store::kNewestLogPrefix));
    })) << commits;
  }
}

TEST(Recovery, ABlankValidatorFetchesAHistoryThatPrecedesTheLog) {
  Story story(3);
  for (ValidatorId id = 0; id < 3; ++id) {
    story.cluster.kill(id);
    ASSERT_TRUE(store::age(story.cluster.disk(id), story.cluster.genesis(), 300));
  }
  story.cluster.disk(2) = {};
  for (ValidatorId id = 0; id < 3; ++id) story.cluster.start(id);

  ASSERT_TRUE(story.settle());
  EXPECT_GT(story.status(2).position, 100);
  EXPECT_TRUE(is_committed(story.call(2, story.transaction(story.newest_anchor(2)))));
}

TEST(Recovery, AValidatorThatLostTheEndOfSuchAHistoryDoesNotReplayTheLogOnWhatIsLeft) {
  Story story(3);
  ASSERT_TRUE(story.restart_aged(300));
  ASSERT_TRUE(story.settle());
  const ValidatorId damaged = story.follower();
  story.cluster.kill(damaged);
  auto& disk = story.cluster.disk(damaged);
  ASSERT_TRUE(disk.remove(disk.list(store::kIndexPrefix)->back()));
  const ValidatorId writer = story.leader();
  ASSERT_TRUE(is_committed(story.call(writer, story.transaction(story.newest_anchor(writer)))));
  story.cluster.start(damaged);

  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(damaged).seal_hash, story.status(writer).seal_hash);
  EXPECT_EQ(story.metric(damaged, "restarts_total"), 0);
}

TEST(Recovery, ATransferOverASlowLinkOutlastsARestartAndAChangeOfLeader) {
  Story story(5);
  const ValidatorId joiner = story.follower();
  const ValidatorId writer = story.follower(1);
  story.cluster.kill(joiner);
  story.cluster.disk(joiner) = {};
  ASSERT_TRUE(story.fill_seals(writer, 20));
  // As on a connection, a short last fragment does not overtake the long one before it.
  std::map<ValidatorId, Instant> last_fragment_at;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) -> Duration {
    const Duration delay = to == joiner ? 1ms + bytes.size() * 300us : 1ms;
    if (!is_a<Fragment>(bytes)) return delay;
    last_fragment_at[from] = std::max(last_fragment_at[from], story.loop.now() + delay);
    return last_fragment_at[from] - story.loop.now();
  });
  story.cluster.start(joiner);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(joiner).seal > 1; }, 10s));
  story.loop.run_for(100ms);
  ASSERT_LT(story.status(joiner).seal, story.status(writer).seal);
  story.cluster.kill(joiner);
  story.cluster.kill(story.leader());
  story.cluster.start(joiner);
  story.loop.run_for(1ms);
  EXPECT_GT(story.status(joiner).seal, 1);

  EXPECT_TRUE(story.fill_seals(writer, 5));
  ASSERT_TRUE(story.settle(60s));
  EXPECT_EQ(whole_feed(story, joiner), whole_feed(story, writer));
}

TEST(Recovery, LongSealsTravelInFragmentsAndALostFragmentCostsOnlyItsRun) {
  Policy policy = tiny_policy();
  policy.fragment_bytes = 500;
  Story story(3, 2, policy);
  const ValidatorId joiner = story.follower();
  story.cluster.kill(joiner);
  ASSERT_TRUE(story.fill_seals(story.leader(), 10));
  size_t fragments = 0;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    EXPECT_TRUE(!is_a<SealCopies>(bytes) || bytes.size() <= policy.fragment_bytes);
    if (is_a<Fragment>(bytes)) ++fragments;
    const bool is_lost = is_a<Fragment>(bytes) && (fragments == 2 || fragments == 12);
    return is_lost ? std::nullopt : std::optional(1ms);
  });
  story.cluster.start(joiner);

  ASSERT_TRUE(story.settle());
  EXPECT_GT(fragments, 30);
  EXPECT_EQ(whole_feed(story, joiner), whole_feed(story, story.leader()));
}

TEST(Recovery, DamageAnywhereIsRepairedFromPeers) {
  for (const uint64_t seed : test_seeds(0, 23)) {
    Story story(3);
    const ledger::Transaction first = story.transaction();
    const protocol::Reply receipt = story.call(0, first);
    ASSERT_TRUE(story.fill_seals(0, 8));
    story.cluster.kill(1);
    ASSERT_TRUE(story.cluster.disk(1).damage(seed));
    story.cluster.start(1);
    ASSERT_TRUE(story.settle()) << seed;

    for (const ledger::Part part : ledger::kParts) whole_feed(story, 1, part);
    story.call(1, first);
    ASSERT_TRUE(story.settle()) << seed;
    story.loop.run_for(1s);
    for (const ledger::Part part : ledger::kParts) {
      EXPECT_EQ(whole_feed(story, 1, part), whole_feed(story, 0, part)) << seed;
    }
    EXPECT_EQ(story.call(1, first).receipt, receipt.receipt) << seed;
  }
}

TEST(Recovery, ADamagedInodeAnywhereIsRepairedFromPeersOnceFsckHasRun) {
  for (size_t place = 0, files = 1; place < files; ++place) {
    Story story(3);
    const ledger::Transaction first = story.transaction();
    const protocol::Reply receipt = story.call(0, first);
    ASSERT_TRUE(story.fill_seals(0, 8));
    story.cluster.kill(1);
    store::MemoryFileSystem& disk = story.cluster.disk(1);
    const std::vector<std::string> names = disk.list("").value();
    files = names.size();
    const std::string& name = names[place % files];
    SCOPED_TRACE(name);
    disk.ruin_inode(name);
    story.cluster.start(1);
    story.loop.run_for(10s);
    EXPECT_TRUE(is_committed(story.call(0, story.transaction())));
    story.cluster.kill(1);
    disk.run_fsck();
    story.cluster.start(1);
    ASSERT_TRUE(story.settle());

    for (const ledger::Part part : ledger::kParts) whole_feed(story, 1, part);
    story.call(1, first);
    ASSERT_TRUE(story.settle());
    story.loop.run_for(1s);
    for (const ledger::Part part : ledger::kParts) {
      EXPECT_EQ(whole_feed(story, 1, part), whole_feed(story, 0, part));
    }
    EXPECT_EQ(story.call(1, first).receipt, receipt.receipt);
  }
}

TEST(Recovery, ALostOldestIndexIsFetchedAgainThoughNobodyReadsItsSeals) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 90));
  const ValidatorId damaged = story.follower();
  story.cluster.kill(damaged);
  store::MemoryFileSystem& disk = story.cluster.disk(damaged);
  for (int lost = 0; lost < 2; ++lost) ASSERT_TRUE(disk.remove(disk.list("index-")->front()));
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<SealsWanted>(bytes) ? std::nullopt : std::optional(1ms);
  });
  story.cluster.start(damaged);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(damaged).serving; }, 10s));
  EXPECT_FALSE(story.status(damaged).ready);

  story.cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(damaged).history.whole_from, 1);
}

TEST(Recovery, LongStretchesOfOldSealsAreMendedFromTheirEnds) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 150));
  const ValidatorId damaged = story.follower();
  story.cluster.kill(damaged);
  store::MemoryFileSystem& disk = story.cluster.disk(damaged);
  const std::vector<std::string> segments = disk.list("seals-").value();
  ASSERT_GE(segments.size(), 12);
  for (size_t at = 1; at < segments.size() / 2; ++at) {
    if (at == 3) continue;
    ASSERT_TRUE(disk.remove(segments[at]));
  }
  story.cluster.start(damaged);
  story.loop.run_for(20s);

  store::MemoryFileSystem copy = disk;
  const auto archive = store::Archive::open(copy).value();
  ASSERT_GT(copy.list("repair-").value().size(), 32);
  for (ledger::SealNumber number = 1; number <= archive->last(); ++number) {
    EXPECT_TRUE(archive->read(number)) << number;
  }
}

TEST(Recovery, AStretchIsAskedOfThePeerThatGaveItsLastSeal) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 150));
  store::MemoryFileSystem& disk = story.cluster.disk(1);
  const std::vector<std::string> segments = disk.list("seals-").value();
  story.cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
    return from == 2 && is_a<SealCopies>(bytes) ? std::nullopt : std::optional(1ms);
  });
  for (size_t at = 1; at < segments.size() / 2; ++at) ASSERT_TRUE(disk.remove(segments[at]));
  const auto count_mended = [&] { return disk.list("repair-").value().size(); };
  ASSERT_TRUE(story.loop.run_until([&] { return count_mended() > 0; }, 30s));
  story.loop.run_for(400ms);
  EXPECT_GT(count_mended(), 32);
}

TEST(Recovery, ADamagedRecentSealIsFetchedAndTheNullifiersAreKept) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 20));
  story.cluster.kill(1);
  store::MemoryFileSystem& disk = story.cluster.disk(1);
  const std::vector<std::string> runs = disk.list("spent-").value();
  ASSERT_TRUE(disk.remove(disk.list("seals-").value().at(2)));
  story.cluster.cut_off({1});
  story.cluster.start(1);
  story.loop.run_for(10s);
  EXPECT_THAT(disk.list("spent-").value(), ::testing::Contains(runs.back()));
  EXPECT_GT(story.status(1).seal, 15);

  story.cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(story.fill_seals(1, 2));
}

TEST(Recovery, ADamagedSealIsNoLongerWaitedForOnceItHasLeftTheWindow) {
  Story story(3);
  const ValidatorId damaged = story.follower();
  ASSERT_TRUE(story.fill_seals(damaged, 20));
  story.cluster.kill(damaged);
  store::MemoryFileSystem& disk = story.cluster.disk(damaged);
  ASSERT_TRUE(disk.remove(disk.list("seals-").value().at(2)));
  ASSERT_TRUE(story.fill_seals(story.leader(), ledger::kWindowSeals));
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    const Message message = decode_message(bytes).value();
    const auto* wanted = std::get_if<SealsWanted>(&message);
    return wanted != nullptr && wanted->first < 15 ? std::nullopt : std::optional(1ms);
  });
  story.cluster.start(damaged);
  EXPECT_TRUE(story.loop.run_until([&] { return story.status(damaged).serving; }, 10s));
}

TEST(Recovery, ManyDamagedRecentSealsAreFetchedInOneStart) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 60));
  story.cluster.kill(1);
  store::MemoryFileSystem& disk = story.cluster.disk(1);
  const std::vector<std::string> segments = disk.list("seals-").value();
  for (size_t at = 2; at < segments.size() * 3 / 4; ++at) ASSERT_TRUE(disk.remove(segments[at]));
  story.cluster.start(1);
  story.loop.run_for(8s);
  EXPECT_TRUE(story.status(1).ready);
}

// From a blank disk it fetches and syncs the seals, which the others have synced only as entries.
void leave_the_only_synced_seals_with(Story& story, ValidatorId id) {
  ASSERT_TRUE(story.fill_seals(0, 3));
  story.cluster.kill(id);
  story.cluster.disk(id) = {};
  story.cluster.start(id);
  ASSERT_TRUE(story.settle());
}

void lose_seals(store::FileSystem& disk) {
  const std::vector<std::string> indexes = disk.list("index-").value();
  for (const std::string& name : indexes) ASSERT_TRUE(disk.remove(name));
}

TEST(Recovery, AllRestartThoughTheOnlySyncedCopyOfSomeSealsIsLost) {
  Story story(3, 2, Policy{});
  leave_the_only_synced_seals_with(story, 2);
  const ledger::SealHash before = story.status(0).seal_hash;

  for (const ValidatorId id : {0, 1, 2}) cut_power(story, id);
  lose_seals(story.cluster.disk(2));
  for (const ValidatorId id : {0, 1, 2}) story.cluster.start(id);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(2).seal_hash, before);
  EXPECT_EQ(story.metric(2, "restarts_total"), 0);
}

TEST(Recovery, AValidatorThatLostItsSealsKeepsTheOnlyCopyOfACommit) {
  Story story(3, 2, Policy{});
  leave_the_only_synced_seals_with(story, 2);
  cut_power(story, 1);
  store::MemoryFileSystem backup = story.cluster.disk(0);
  backup.cut_power(1);
  ASSERT_TRUE(story.settle());
  const protocol::Reply reply = story.call(0, story.transaction());
  ASSERT_TRUE(is_committed(reply));

  for (const ValidatorId id : {0, 2}) cut_power(story, id);
  story.cluster.disk(0) = backup;
  lose_seals(story.cluster.disk(2));
  for (const ValidatorId id : {0, 1, 2}) story.cluster.start(id);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(0).position, reply.receipt.position + 1);
}

// A blank machine with a validator's keys, while the cluster keeps the one that it replaced.
class Successor final : public Transport {
 public:
  Successor(Story& story, ValidatorId id) : story_(story), id_(id), process_(story.loop) {
    Cluster& cluster = story.cluster;
    auto& one = process_;
    node_.emplace(Setup{std::make_shared<const ledger::Genesis>(cluster.genesis()), id,
                        cluster.secrets(id), cluster.policy()},
                  Ports{{one, one, one, one, one, one, one, one, one}, *this, disk_, verifier_});
  }

  bool is_ready() { return node_->status().ready; }

  // These reach each other and this machine. The rest reach each other and the old one.
  void share_a_side_with(const std::vector<ValidatorId>& side) {
    side_ = side;
    story_.cluster.set_network([this](ValidatorId from, ValidatorId to, ByteView bytes) {
      if (to == id_ && is_near(from)) {
        process_.after(1ms, [this, from, copy = to_bytes(bytes)] { node_->receive(from, copy); });
      }
      return is_near(from) == is_near(to) ? std::optional(1ms) : std::nullopt;
    });
  }

  void send(ValidatorId to, SharedBytes message) override {
    if (!is_near(to)) return;
    process_.after(1ms, [this, to, message] { story_.cluster.node(to).receive(id_, *message); });
  }
  bool reaches(ValidatorId) const override { return true; }
  size_t queued_bytes(ValidatorId) const override { return 0; }
  void follow(const ledger::SharedSet&) override {}

 private:
  bool is_near(ValidatorId id) const { return std::ranges::count(side_, id) > 0; }

  Story& story_;
  ValidatorId id_;
  std::vector<ValidatorId> side_;
  pledger::testing::VirtualProcess process_;
  store::MemoryFileSystem disk_;
  FixedVerdict verifier_{true};
  std::optional<Node> node_;
};

// One of three freezes and is replaced, and another then skips the successor's rejoin by fetching
// seals. The frozen one wakes with that one, while the leader goes on with the successor.
class AReplacedValidatorThatWakes : public ::testing::Test {
 protected:
  void replace_and_skip() {
    cluster.pause(frozen);
    successor.emplace(story, frozen);
    successor->share_a_side_with({leader, behind});
    ASSERT_TRUE(story.loop.run_until([&] { return successor->is_ready(); }, 10s));

    successor->share_a_side_with({leader});
    story.loop.run_for(3s);
    ASSERT_TRUE(story.fill_seals(leader, 21));
    successor->share_a_side_with({leader, behind});
    story.loop.run_for(5s);
    ASSERT_GT(story.metric(behind, "seals_fetched_total"), 0);
    ASSERT_EQ(story.status(behind).seal_hash, story.status(leader).seal_hash);
  }

  protocol::Reply spend_on_both_sides() {
    const ledger::Transaction first = story.transaction();
    ledger::Transaction second = story.transaction();
    second.statement.nullifiers = first.statement.nullifiers;
    successor->share_a_side_with({leader});
    EXPECT_TRUE(is_committed(story.call(leader, first)));
    cluster.resume(frozen);
    story.loop.run_for(10s);
    return story.call(behind, story.proved(second));
  }

  Story story{3, 2, Policy{}};
  Cluster& cluster = story.cluster;
  const ValidatorId leader = story.leader();
  const ValidatorId frozen = story.follower();
  const ValidatorId behind = story.follower(1);
  std::optional<Successor> successor;
};

TEST_F(AReplacedValidatorThatWakes, ConfirmsNoSecondSpend) {
  ASSERT_NO_FATAL_FAILURE(replace_and_skip());
  EXPECT_FALSE(is_committed(spend_on_both_sides()));
}

TEST(Recovery, ALeaderThatCannotGetItsSealsLeavesTheOthersToServe) {
  Story story(3, 2, Policy{});
  leave_the_only_synced_seals_with(story, 2);
  for (const ValidatorId id : {0, 1, 2}) cut_power(story, id);
  lose_seals(story.cluster.disk(2));
  ASSERT_TRUE(store::remove_all(story.cluster.disk(2), store::kCertificateName));
  story.cluster.set_network([](ValidatorId, ValidatorId to, ByteView bytes) {
    const Message message = decode_message(bytes).value();
    const auto* vote = std::get_if<order::Message>(&message);
    const bool is_lost =
        std::holds_alternative<ChainCopy>(message) ||
        (vote != nullptr && to == 2 && vote->standing != order::Standing::trusted &&
         std::holds_alternative<order::RequestVote>(vote->body));
    return is_lost ? std::nullopt : std::optional(1ms);
  });
  for (const ValidatorId id : {0, 1, 2}) story.cluster.start(id);
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(2).order.leader == 2; }, 10s));

  story.loop.run_for(7s);
  const ledger::SealNumber before = story.status(0).seal;
  EXPECT_TRUE(story.fill_seals(0, 2));
  EXPECT_EQ(story.status(0).seal, before + 2);
}

TEST(Recovery, ABlankValidatorDoesNotWaitForSealsThatOnlyOnePeerClaims) {
  Story story(3);
  story.cluster.kill(2);
  story.cluster.disk(2) = {};
  story.cluster.cut_off({2});
  story.cluster.start(2);
  story.loop.run_for(100ms);
  const SealCopies unreadable{.first = 2, .last = 4, .whole_history = true};
  story.cluster.node(2).receive(0, *encode_message(unreadable));
  story.cluster.heal();
  EXPECT_TRUE(story.settle());
}

TEST(Recovery, CatchingUpResumesSoonAfterLongSilence) {
  for (const Duration silence : {40s, 50s, 60s}) {
    Story story(3);
    ASSERT_TRUE(story.fill_seals(0, 8));
    story.cluster.kill(2);
    story.cluster.disk(2) = {};
    story.cluster.cut_off({2});
    story.cluster.start(2);
    story.loop.run_for(silence);
    story.cluster.heal();
    EXPECT_TRUE(story.settle(17s));
  }
}

TEST(Recovery, AFullDiskAcknowledgesNothingAndFreeingSpaceIsEnough) {
  Story story(3);
  const ValidatorId origin = story.leader();
  const ValidatorId full = story.follower();
  story.cluster.kill(story.follower(1));
  story.cluster.disk(full).fail_after(0);
  const ledger::Transaction transaction = story.transaction();
  EXPECT_EQ(story.call(origin, transaction).answer, Answer::unknown);

  story.cluster.disk(full).fail_after(UINT64_MAX);
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(is_committed(story.call(origin, transaction)));
}

TEST(Recovery, AFailingDiskWithSpaceIsAProblemAndIsNotCalledLow) {
  Story story(3);
  const ValidatorId failing = story.follower();
  story.cluster.disk(failing).fail_after(0);
  ASSERT_TRUE(is_committed(story.call(story.leader(), story.transaction())));
  const auto status = nlohmann::json::parse(story.get(failing, "/v1/status").body);
  EXPECT_EQ(status["disk_low"], false);
  EXPECT_EQ(status["problem"], "it cannot write its log");
}

TEST(Recovery, AValidatorWhoseDiskFillsCatchesUpOnceThereIsSpace) {
  Story story(3);
  const ValidatorId full = story.follower();
  for (const uint64_t spare : {0, 1000, 3000, 6000}) {
    story.cluster.disk(full).set_capacity(story.cluster.disk(full).used_bytes() + spare);
    ASSERT_TRUE(story.fill_seals(story.leader(), 8));
    story.cluster.disk(full).set_capacity(1 << 30);
    ASSERT_TRUE(story.settle()) << spare;
  }
}

TEST(Recovery, AClusterThatRestartsSaysWhomItWaitsFor) {
  Story story(5);
  ASSERT_TRUE(story.fill_seals(0, 1));
  for (ValidatorId id = 0; id < 5; ++id) cut_power(story, id);
  for (ValidatorId id = 0; id < 4; ++id) story.cluster.start(id);
  ASSERT_FALSE(story.cluster.run_until_ready(5s));
  EXPECT_EQ(story.status(0).order.waiting_for, std::vector<ValidatorId>{4});

  story.cluster.start(4);
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(story.fill_seals(0, 1));
}

}  // namespace
}  // namespace pledger::validator::testing
