// Disks that hang, or that cannot take seals while the log goes on.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

nlohmann::json shown_status(Story& story, ValidatorId id) {
  return nlohmann::json::parse(story.get(id, "/v1/status").body);
}

void expect_lead_to_pass_on(Cluster::Thread hung) {
  Policy policy = tiny_policy();
  policy.sizes.nullifiers.run_entries = 32;  // So that unsaved nullifiers soon reach their bound.
  Story story(3, 2, policy);
  const ValidatorId first = story.leader();
  const ValidatorId origin = story.follower();
  story.cluster.set_hanging(first, hung, true);
  for (int sent = 0; sent < 200 && story.cluster.newest_leader() == first; ++sent) {
    story.cluster.call(origin, story.transaction(story.newest_anchor(origin)), [](auto) {});
    story.loop.run_for(300ms);
  }
  story.loop.run_for(2s);
  ASSERT_NE(story.cluster.newest_leader().value_or(first), first);
  EXPECT_TRUE(story.fill_seals(origin, 3));
  EXPECT_EQ(shown_status(story, first)["problem"], "its disk is full, hangs or is very slow");

  story.cluster.set_hanging(first, hung, false);
  EXPECT_TRUE(story.settle());
}

TEST(StuckDisk, ALeaderThatCannotSaveItsSealsMakesWay) {
  expect_lead_to_pass_on(Cluster::Thread::archive);
}

TEST(StuckDisk, ALeaderWhoseReplayHangsMakesWay) {
  expect_lead_to_pass_on(Cluster::Thread::replay);
}

TEST(StuckDisk, AFollowerWhoseLogHangsOnAnIdleLedgerIsNotReadyAndUsesUpTheMargin) {
  Story story(3);
  const ValidatorId leader = story.leader();
  const ValidatorId hung = story.follower();
  story.loop.run_for(10s);
  EXPECT_EQ(shown_status(story, leader)["may_fail"], 1);
  story.cluster.set_hanging(hung, Cluster::Thread::log, true);
  story.loop.run_for(6s);
  EXPECT_EQ(shown_status(story, leader)["may_fail"], 0);
  EXPECT_EQ(story.get(hung, "/readyz").status, 503);
}

TEST(StuckDisk, AFollowerWhoseLogHangsIsNotReadyAndUsesUpTheMargin) {
  Story story(3);
  const ValidatorId leader = story.leader();
  const ValidatorId hung = story.follower();
  story.cluster.set_hanging(hung, Cluster::Thread::log, true);
  ASSERT_TRUE(story.fill_seals(leader, 1));
  story.loop.run_for(4s);
  EXPECT_EQ(shown_status(story, leader)["may_fail"], 0);
  EXPECT_EQ(story.get(hung, "/readyz").status, 503);

  story.cluster.set_hanging(hung, Cluster::Thread::log, false);
  ASSERT_TRUE(story.settle());
  story.loop.run_for(1s);
  EXPECT_EQ(shown_status(story, leader)["may_fail"], 1);
}

TEST(StuckDisk, AFollowerThatCannotSyncOneSealUsesUpTheMargin) {
  Story story(3);
  const ValidatorId leader = story.leader();
  const ValidatorId hung = story.follower();
  story.cluster.set_hanging(hung, Cluster::Thread::archive, true);
  ASSERT_TRUE(story.fill_seals(leader, 1));
  story.loop.run_for(4s);
  EXPECT_EQ(shown_status(story, leader)["may_fail"], 0);
  EXPECT_EQ(shown_status(story, hung)["problem"], "its disk is full, hangs or is very slow");

  story.cluster.set_hanging(hung, Cluster::Thread::archive, false);
  ASSERT_TRUE(story.settle());
  story.loop.run_for(1s);
  EXPECT_EQ(shown_status(story, leader)["may_fail"], 1);
}

}  // namespace
}  // namespace pledger::validator::testing
