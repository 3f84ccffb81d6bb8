// Open bugs of validators and archives. Times are virtual.
#include <gmock/gmock.h>

#include "archive/test_rig.h"
#include "protocol/routes.h"
#include "testing/captured_log.h"
#include "testing/known_bug.h"
#include "validator/testing/coded_story.h"
#include "validator/testing/region_links.h"

namespace pledger::validator::testing::open_bugs_of_validators {
namespace {

using namespace std::chrono_literals;
using pledger::testing::KnownBug;

TEST(OpenBugOfValidators, ARegionOutsideTheMajorityKeepsUpInAPeakBeyondItsLink) {
  Story story(3, 2, Policy{});
  RegionLinks links(story, {0, 0, 1});
  const auto load = [&](Duration span) {
    for (const Instant end = story.loop.now() + span; story.loop.now() < end;) {
      story.cluster.call(0, story.transaction(story.newest_anchor(0)), [](const auto&) {});
      story.loop.run_for(50ms);
    }
  };
  story.loop.run_for(10s);
  links.bytes_sent.clear();
  load(2s);
  links.bytes_per_s = links.bytes_sent[{0, 1}] / 4;  // Half of what it needs.
  load(30s);
  const KnownBug mark("LINK-1");
  EXPECT_LT(story.status(0).seal - story.status(2).seal, 20);  // They come four a second.
}

TEST(OpenBugOfValidators, AMajorityWithEveryCommitServesAtOnceAfterAPowerCut) {
  Story story(5);
  RegionLinks links(story, {0, 0, 0, 1, 2});
  ASSERT_TRUE(story.fill_seals(0, 2) && story.settle());
  const auto seconds_to_serve_after_a_cut = [&] {
    archive::kill_all(story);
    links.bytes_per_s = 20'000;
    const Instant start = story.loop.now();
    for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
    story.loop.run_until([&] { return story.status(0).ready; }, 1min);
    links.bytes_per_s = 0;
    return (story.loop.now() - start) / 1s;
  };
  ASSERT_LT(seconds_to_serve_after_a_cut(), 10) << "while nobody was away";
  for (const ValidatorId away : {3, 4}) story.cluster.kill(away);
  ASSERT_TRUE(story.settle() && story.fill_seals(0, 100));
  const pledger::testing::CapturedLog log;
  const KnownBug mark("LINK-3");
  EXPECT_LT(seconds_to_serve_after_a_cut(), 10);
  EXPECT_EQ(log.count("recovery draft"), 0);
}

TEST(OpenBugOfValidators, AMajorityThatStartsWithFastClocksDoesNotDateTheLedgerForGood) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 2));
  for (const std::chrono::milliseconds error : {20 * 24h, 0h}) {
    archive::kill_all(story);
    story.loop.set_clock_error(error);
    for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
    ASSERT_TRUE(story.settle() && story.fill_seals(0, 2));
  }
  const Bytes feed = story.get(0, protocol::feed_path({story.status(0).seal})).body;
  const auto newest = ledger::read_header(protocol::split_feed_files(feed).value().front()).value();
  const KnownBug mark("LINK-4");
  EXPECT_LT(newest.unix_time_ms, story.loop.unix_time_ms() + 3'600'000);
}

TEST(OpenBugOfValidators, AllSevenVoteAgainAfterARecoveryByFour) {
  Story story(7);
  Cluster& cluster = story.cluster;
  ASSERT_TRUE(story.fill_seals(0, 2));
  archive::kill_all(story);
  for (const ValidatorId id : {1, 2, 3}) cluster.start(id);
  Inquiry inquiry;
  inquiry.returning = {"validator-4", "validator-5", "validator-6"};
  const RecoveryAct act = draft_at(cluster, 0, inquiry).value();
  archive::kill_all(story);
  ASSERT_TRUE(archive::install_and_start(story, act));
  for (const ValidatorId id : {4, 5, 6}) {
    ASSERT_TRUE(install_at(cluster, id, enacted(cluster, act)));
    cluster.start(id);
  }
  story.loop.run_for(1min);
  const KnownBug mark("VAULT-2");
  EXPECT_EQ(story.status(0).validators->voters().size(), 7);
}

TEST(OpenBugOfArchives, OneThatIsDownDuringARecoveryHasItsSealsKept) {
  Story story(3);
  archive::Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 1));
  story.loop.run_for(3s);
  story.cluster.kill(0);
  ASSERT_TRUE(story.settle() && rig.grow(1, 3));
  const std::vector<ledger::SealFiles> archived = rig.read_all();
  archive::kill_all(story);
  rig.storage->is_down = true;
  for (const ValidatorId id : {1, 2}) {
    story.cluster.disk(id) = {};
    story.cluster.start(id);
  }
  const RecoveryAct act = draft_at(story.cluster, 0).value();
  archive::kill_all(story);
  story.cluster.policy().history.archives = {rig.served()};
  ASSERT_TRUE(archive::install_and_start(story, act));
  rig.storage->is_down = false;
  story.loop.run_for(1min);
  const KnownBug mark("VAULT-1");
  EXPECT_TRUE(archive::seals_at(rig, 0, archived.size()) == archived);
}

TEST(OpenBugOfArchives, MendingFromAnArchiveThatBeganLateReadsEachHeaderOnlyAFewTimes) {
  CodedStory story(7);
  archive::Rig rig(story);
  ASSERT_TRUE(story.fill_seals(0, 200) && story.grow_old() && rig.follow(0));
  size_t header_bytes = 0;
  const auto get = [&](const std::string& path) {
    const net::HttpReply reply = chain::feed_reply(*rig.contents, path);
    net::HttpResponse response{reply.status};
    for (const auto& piece : reply.body)
      response.body.insert(response.body.end(), piece->begin(), piece->end());
    if (path.find("/header") != std::string::npos) header_bytes += response.body.size();
    return Result<net::HttpResponse>(response);
  };
  const auto counted = chain::open_feed("archive", get);
  ASSERT_EQ(counted->headers(1, rig.end())->headers.size(), rig.end());
  const size_t all_headers = std::exchange(header_bytes, 0);
  story.cluster.policy().history.archives = {counted};
  archive::kill_all(story);
  for (ValidatorId id = 1; id < 7; ++id) {
    story.cluster.disk(id) = {};
    story.cluster.start(id);
  }
  const RecoveryAct act = draft_at(story.cluster, 0).value();
  archive::kill_all(story);
  ASSERT_TRUE(archive::install_and_start(story, act) && story.settle_coding());
  archive::kill_all(story);
  const KnownBug mark("VAULT-5");
  EXPECT_LE(header_bytes / all_headers, 2 * (7 + 1));  // Twice for each validator and the draft.
}

}  // namespace
}  // namespace pledger::validator::testing::open_bugs_of_validators
