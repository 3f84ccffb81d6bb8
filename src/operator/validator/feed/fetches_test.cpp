#include <gtest/gtest.h>

#include "protocol/envelope.h"
#include "protocol/scan_reply.h"
#include "protocol/summary_base.h"
#include "store/names.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using FetchKind = protocol::Fetch::Kind;

struct TimedFetch {
  protocol::Fetched fetched;
  size_t bytes = 0;
  Duration took{};
};

TimedFetch fetch_from(Story& story, ValidatorId id, FetchKind kind, ledger::Position position) {
  const auto call = protocol::encrypt_call(story.cluster.ledger(),
                                           crypto::exchange_key(story.cluster.secrets(id).envelope),
                                           protocol::Fetch{kind, position});
  TimedFetch timed;
  story.cluster.node(id).handle(
      {.method = "POST", .target = protocol::call_path(id), .body = call.envelope},
      [&, sent = story.loop.now()](const net::HttpReply& reply) {
        timed = {protocol::open_fetched(call.reply_key, *reply.body.front()).value(),
                 net::body_size(reply), story.loop.now() - sent};
      });
  story.loop.run_for(2s);
  return timed;
}

TEST(Fetches, ARowsReplyHasOneSizeAndOneDelayWhateverItHolds) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 12) && story.settle());
  const TimedFetch from_memory = fetch_from(story, 1, FetchKind::row, 12);
  const TimedFetch from_disk = fetch_from(story, 1, FetchKind::row, 1);
  const TimedFetch too_old = fetch_from(story, 1, FetchKind::row, 0);
  const TimedFetch too_new = fetch_from(story, 1, FetchKind::row, UINT64_MAX);
  story.cluster.disk(1).fail_reads(store::kCacheRowsPrefix);
  const TimedFetch unreadable = fetch_from(story, 1, FetchKind::row, 1);

  EXPECT_TRUE(from_memory.fetched.row && from_disk.fetched.row);
  EXPECT_FALSE(too_old.fetched.row || too_new.fetched.row || unreadable.fetched.row);
  for (const TimedFetch& timed : {from_memory, from_disk, too_old, too_new, unreadable}) {
    EXPECT_EQ(timed.bytes, from_memory.bytes);
    EXPECT_EQ(timed.took, protocol::kRowReplyDelay);
    EXPECT_EQ(std::pair(timed.fetched.first, timed.fetched.end), std::pair(1UL, 13UL));
  }
}

TEST(Fetches, APathIsHeldUntilItsRowIsSealed) {
  Story story(3);
  const TimedFetch never = fetch_from(story, 1, FetchKind::path, 1);
  EXPECT_EQ(never.took, protocol::kLongestPathHold);
  EXPECT_TRUE(never.fetched.siblings.empty());

  story.loop.after(300ms, [&] { story.cluster.call(0, story.transaction(), [](auto) {}); });
  const TimedFetch held = fetch_from(story, 1, FetchKind::path, 1);
  EXPECT_GT(held.took, 300ms);
  EXPECT_LT(held.took, 400ms);
  EXPECT_FALSE(held.fetched.siblings.empty() || held.fetched.row);
  EXPECT_EQ(held.bytes, never.bytes);
}

TEST(Fetches, CodedRowsAndTheirSummariesAreStillServedAfterEveryValidatorRestarts) {
  Policy policy = coding_policy();
  policy.history.cached_rows = 1000;
  CodedStory story(7, policy);
  ASSERT_TRUE(story.fill_seals(story.leader(), 90) && story.settle_coding());
  ASSERT_FALSE(story.shards(1).empty());
  for (ValidatorId id = 0; id < 7; ++id) {
    story.cluster.kill(id);
    story.cluster.disk(id).cut_power(id);
    story.cluster.start(id);
  }
  ASSERT_TRUE(story.settle_coding());

  const protocol::FeedRange range{
      .first = 2, .count = 90, .with_certificate = true, .is_summary = true};
  const net::HttpResponse response = story.get(1, protocol::feed_path(range));
  const auto reply = protocol::read_scan_reply(range, response.body).value();
  const ledger::Summary summary = ledger::read_summary(reply.files.front()).value();
  EXPECT_EQ(summary.header.number, 64);  // The last whose certificate was kept.
  EXPECT_TRUE(reply.certificate);
  EXPECT_TRUE(protocol::follows_base(
      summary, net::find_header(response.headers, protocol::kSummaryBaseHeader).value()));
  EXPECT_TRUE(fetch_from(story, 1, FetchKind::row, 5).fetched.proves_row(5, summary.cover));
}

TEST(Fetches, TheCacheGivesWayToALedgerWhoseDiskIsFilling) {
  Policy policy = coding_policy();
  policy.history.cached_rows = 1000;
  policy.history.chapter_rows = 10;
  policy.disk_reserve_bytes = 100'000;
  CodedStory story(7, policy);
  ASSERT_TRUE(story.fill_seals(story.leader(), 130) && story.settle_coding());
  store::MemoryFileSystem& disk = story.cluster.disk(1);
  const uint64_t used = disk.used_bytes();
  disk.set_capacity(used + 2 * policy.disk_reserve_bytes);
  story.loop.run_for(60s);

  EXPECT_LT(disk.used_bytes(), used - 50'000);
  EXPECT_GT(fetch_from(story, 1, FetchKind::row, 5).fetched.first, 20);
  EXPECT_TRUE(fetch_from(story, 1, FetchKind::row, 125).fetched.row);
  EXPECT_TRUE(fetch_from(story, 2, FetchKind::row, 5).fetched.row);
}

}  // namespace
}  // namespace pledger::validator::testing
