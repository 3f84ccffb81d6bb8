#include <gtest/gtest.h>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

void send(Story& story, ValidatorId id) {
  story.cluster.call(id, story.transaction(), [](protocol::Reply) {});
}

// How many batches validator 0 makes of 200 records, 10 ms apart.
double batches_of_a_stream(Story& story, const std::function<void()>& meanwhile = [] {}) {
  const double before = story.metric(0, "batches_total");
  for (int sent = 0; sent < 200; ++sent) {
    send(story, 0);
    meanwhile();
    story.loop.run_for(10ms);
  }
  return story.metric(0, "batches_total") - before;
}

void set_delay(Story& story, Duration delay) {
  story.cluster.set_network([delay](ValidatorId, ValidatorId, ByteView) { return delay; });
}

TEST(Cadence, DistanceAloneHoldsUpNoRecord) {
  Story story(3);
  set_delay(story, 30ms);
  story.loop.run_for(4s);
  EXPECT_EQ(batches_of_a_stream(story), 200);
}

TEST(Cadence, BatchesGrowWhenCommitsBecomeSlow) {
  Story story(3);
  EXPECT_EQ(batches_of_a_stream(story), 200);
  set_delay(story, 30ms);
  EXPECT_LT(batches_of_a_stream(story), 70);
}

TEST(Cadence, BatchesGrowWhileTheLedgersRecordsNeedTheCores) {
  Policy policy = tiny_policy();
  policy.cores_for_overhead = 0.5;
  policy.least_cores_for_overhead = 0.01;
  Story story(3, 2, policy);
  EXPECT_EQ(batches_of_a_stream(story), 200);
  const auto crowd = [&] {
    for (int sent = 0; sent < 5; ++sent) send(story, 1);
  };
  EXPECT_LT(batches_of_a_stream(story, crowd), 100);
  story.loop.run_for(11s);
  EXPECT_EQ(batches_of_a_stream(story), 200);
}

TEST(Cadence, AnOriginReplaysItsEntryWithoutWaitingForABroadcastOrTheLeadersReplay) {
  Policy policy = tiny_policy();
  policy.order.pace_per_voter = 20ms;
  Story story(3, 2, policy);
  const ValidatorId leader = story.leader();
  const ValidatorId origin = story.follower();
  story.cluster.set_hanging(leader, Cluster::Thread::replay, true);
  for (int sent = 0; sent < 5; ++sent) {
    const Status before = story.status(origin);
    send(story, origin);
    ASSERT_TRUE(story.loop.run_until(
        [&] { return story.status(leader).order.commit > before.order.commit; }, 1s));
    story.loop.run_for(3ms);
    EXPECT_EQ(story.status(origin).position, before.position + 1);
  }
  story.cluster.set_hanging(leader, Cluster::Thread::replay, false);
}

TEST(Cadence, UnderSteadyLoadOnlyHeartbeatsGoWithoutAnEntry) {
  Policy policy = tiny_policy();
  policy.order.pace_per_voter = 3ms;
  Story story(3, 2, policy);
  const ValidatorId leader = story.leader();
  const ValidatorId watched = story.follower();
  int messages = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    messages += from == leader && to == watched && is_a<order::Message>(bytes) ? 1 : 0;
    return 10ms;
  });
  const order::Index before = story.status(leader).order.last;
  for (int sent = 0; sent < 500; ++sent) {
    send(story, leader);
    story.loop.run_for(2ms);
  }
  EXPECT_GT(messages, 150);
  EXPECT_LE(messages, story.status(leader).order.last - before + 1s / policy.order.heartbeat);
}

TEST(Leading, ABusyLeaderAsksEachFollowerForOneAcknowledgementInEachGap) {
  Policy policy = tiny_policy();
  policy.order.pace_per_voter = 5500us;  // A gap of 22 ms, which leaves 6 before each heartbeat.
  Story story(5, 2, policy);
  const ValidatorId leader = story.leader();
  const ValidatorId origin = story.follower();
  int acknowledgements = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    acknowledgements += from == origin && to == leader && is_a<order::Message>(bytes) ? 1 : 0;
    return 1ms;
  });
  for (int sent = 0; sent < 1000; ++sent) {
    send(story, origin);
    story.cluster.call(story.follower(1), protocol::Confirm{}, [](protocol::Reply) {});
    story.cluster.call(story.follower(2), protocol::Confirm{}, [](protocol::Reply) {});
    story.loop.run_for(2ms);
  }
  EXPECT_GT(acknowledgements, 2s / 30ms);
  EXPECT_LE(acknowledgements, 2s / 22ms);
}

// Stops each of these validators for 30 ms in every 110, as a busy host does.
void starve(Story& story, const std::vector<ValidatorId>& starved) {
  for (int spell = 0; spell < 100; ++spell) {
    for (const ValidatorId id : starved) story.cluster.pause(id);
    story.loop.run_for(30ms);
    for (const ValidatorId id : starved) story.cluster.resume(id);
    story.loop.run_for(60ms + 10ms * (spell % 5));
  }
}

TEST(Leading, ALeaderThatOftenWaitsForACpuHandsOver) {
  Story story(5);
  const ValidatorId starved = story.leader();
  const order::Term term = story.status(starved).order.term;
  starve(story, {starved});
  EXPECT_NE(story.leader(), starved);
  EXPECT_EQ(story.status(story.leader()).order.term, term + 1);
}

TEST(Leading, NobodyHandsOverWhenAllWaitForACpu) {
  Story story(5);
  const order::Term term = story.status(story.leader()).order.term;
  starve(story, story.cluster.all());
  EXPECT_EQ(story.status(story.leader()).order.term, term);
}

}  // namespace
}  // namespace pledger::validator::testing
