#include <gtest/gtest.h>

#include <set>

#include <nlohmann/json.hpp>

#include "protocol/routes.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

std::vector<ledger::SealHeader> headers_in(const net::HttpResponse& response) {
  std::vector<ledger::SealHeader> headers;
  const auto files = protocol::split_feed_files(response.body).value();
  headers.reserve(files.size());
  for (const ByteView file : files) headers.push_back(ledger::read_header(file).value());
  return headers;
}

bool is_immutable(const net::HttpResponse& response) {
  return net::find_header(response.headers, "Cache-Control")->ends_with("immutable");
}

TEST(Sealing, NothingIsSealedUntilSomethingCommitsAndThenAtOnce) {
  Story story(3);
  ledger::Transaction stale = story.transaction({{1}});
  ASSERT_EQ(story.call(0, stale).receipt.verdict, ledger::Verdict::stale_root);
  story.loop.run_for(5s);
  EXPECT_EQ(story.status(0).seal, 1);

  ASSERT_TRUE(is_committed(story.call(0, story.transaction())));
  story.loop.run_for(10ms);
  EXPECT_EQ(story.status(0).seal, 2);
}

TEST(Sealing, ReplayedCallsAloneDoNotFillMemory) {
  Story story(3);
  const ledger::Transaction transaction = story.transaction();
  const ledger::Receipt first = story.call(0, transaction).receipt;
  const ValidatorId dead = story.follower();
  story.cluster.kill(dead);
  for (int replays = 0; replays < 200; ++replays) {
    ASSERT_EQ(story.call(story.leader(), transaction).receipt, first);
    story.loop.run_for(50ms);
  }
  EXPECT_LT(story.metric(story.leader(), "body_bytes"), 50 * sizeof transaction);

  story.cluster.start(dead);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(dead).position, first.position + 1);
}

TEST(Sealing, SealsStayApartThroughStallsAndChangesOfLeader) {
  Story story(5);
  const auto load_for = [&](Duration span) {
    for (const Instant end = story.loop.now() + span; story.loop.now() < end;) {
      for (ValidatorId id = 0; id < 5; ++id)
        story.cluster.call(id, story.transaction(), [](auto) {});
      story.loop.run_for(50ms);
    }
  };
  load_for(1s);
  const ValidatorId paused = story.leader();
  story.cluster.pause(paused);
  load_for(1s);
  story.cluster.resume(paused);
  load_for(1s);
  story.cluster.kill(story.leader());
  load_for(1s);

  const auto headers = headers_in(story.get(story.leader(), protocol::feed_path({2, 100})));
  ASSERT_GE(headers.size(), 12);
  for (size_t at = 1; at < headers.size(); ++at) {
    EXPECT_GE(headers[at].unix_time_ms - headers[at - 1].unix_time_ms, 250);
  }
}

TEST(Feed, HoldsARequestUntilItsSealCloses) {
  Story story(3);
  EXPECT_EQ(story.get(1, protocol::feed_path({2})).status, 204);
  std::vector<net::HttpResponse> responses;
  for (int subscriber = 0; subscriber < 50; ++subscriber) {
    story.cluster.request(story.follower(), {.target = protocol::feed_path({2, 8})},
                          [&](net::HttpResponse got) { responses.push_back(std::move(got)); });
  }
  story.loop.run_for(500ms);
  ASSERT_TRUE(responses.empty());
  ASSERT_TRUE(is_committed(story.call(0, story.transaction())));
  story.loop.run_for(10ms);

  ASSERT_EQ(responses.size(), 50);
  for (const net::HttpResponse& response : responses) {
    EXPECT_EQ(headers_in(response).at(0).number, 2);
    EXPECT_FALSE(is_immutable(response));
  }
}

TEST(Feed, TheLeaderServesAFewAndSendsACrowdElsewhere) {
  Story story(3);
  std::map<unsigned, size_t> by_status;
  for (int subscriber = 0; subscriber < 50; ++subscriber) {
    story.cluster.request(story.leader(), {.target = protocol::feed_path({2})},
                          [&](const net::HttpResponse& got) { ++by_status[got.status]; });
  }
  ASSERT_TRUE(is_committed(story.call(0, story.transaction())));
  story.loop.run_for(500ms);
  EXPECT_EQ(by_status, (std::map<unsigned, size_t>{{200, 8}, {503, 42}}));
}

TEST(Feed, PollsThatWaitAtTheLeaderDoNotKeepOutAReaderOfClosedSeals) {
  Story story(3);
  for (int subscriber = 0; subscriber < 8; ++subscriber) {
    story.cluster.request(story.leader(), {.target = protocol::feed_path({2})},
                          [](const net::HttpResponse&) {});
  }
  story.loop.run_for(10ms);
  EXPECT_EQ(story.get(story.leader(), protocol::feed_path({1})).status, 200);
}

TEST(Feed, MemoryAndTheArchiveGiveTheSameBytes) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 4));
  story.cluster.kill(1);
  story.cluster.start(1);
  ASSERT_TRUE(story.settle());

  for (const ledger::Part part : ledger::kParts) {
    const std::string path = protocol::feed_path({3, 2, part});
    const net::HttpResponse response = story.get(0, path);
    EXPECT_EQ(protocol::split_feed_files(response.body).value().size(), 2);
    EXPECT_TRUE(is_immutable(response));
    EXPECT_EQ(story.get(1, path).body, response.body);
  }
  EXPECT_FALSE(is_immutable(story.get(1, protocol::feed_path({3, 9}))));
}

TEST(Feed, AValidatorThatIsCutOffServesWhatItHasAndSendsWaitersElsewhere) {
  Story story(3);
  story.cluster.cut_off({2});
  story.loop.run_for(2s);
  EXPECT_EQ(story.get(2, protocol::feed_path({1})).status, 200);
  EXPECT_EQ(story.get(2, protocol::feed_path({2})).status, 503);
}

TEST(Status, SaysWhoLeadsAndHowManyMayFail) {
  Story story(5);
  const ValidatorId leader = story.leader();
  const ValidatorId dead = story.follower();
  story.cluster.kill(dead);
  story.loop.run_for(2s);

  const auto status = nlohmann::json::parse(story.get(leader, "/v1/status").body);
  EXPECT_EQ(status["role"], "leader");
  EXPECT_EQ(status["leader"], leader);
  EXPECT_EQ(status["trusted"], true);
  EXPECT_EQ(status["may_fail"], 1);
  EXPECT_EQ(status["waiting_for"], nlohmann::json::array({dead}));
  EXPECT_EQ(story.get(leader, "/livez").status, 200);
  EXPECT_EQ(story.get(leader, "/readyz").status, 200);
  EXPECT_EQ(story.metric(leader, "leading"), 1);
}

// A relay takes a validator that answers 503 for failed, so one member could have it drop them all.
TEST(Feed, TooManyReadersOfOldSealsAreTurnedAwayWithoutASignOfFailure) {
  Story story(3);
  std::set<unsigned> statuses;
  for (int count = 0; count < 2000; ++count) {
    story.cluster.node(story.follower())
        .handle({.target = protocol::feed_path({1, 1, ledger::Part::evidence})},
                [&](const net::HttpReply& reply) { statuses.insert(reply.status); });
  }
  story.loop.run_for(std::chrono::seconds(1));
  EXPECT_EQ(statuses, (std::set<unsigned>{200, protocol::kFeedBusyStatus}));
}

}  // namespace
}  // namespace pledger::validator::testing
