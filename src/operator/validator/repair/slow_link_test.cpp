// Fetching over links that are narrow or long. Times are virtual.
#include <gtest/gtest.h>

#include <ranges>

#include "protocol/routes.h"
#include "store/names.h"
#include "validator/testing/coded_story.h"
#include "validator/timing.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

// All that comes to one validator shares one link, and each sender's messages keep their order.
class NarrowLink {
 public:
  NarrowLink(Story& story, ValidatorId narrow) {
    story.cluster.set_network(
        [this, &story, narrow](ValidatorId from, ValidatorId to, ByteView message) {
          if (to != narrow) return Duration(1ms);
          bytes += message.size();
          if (is_a<SpentCopy>(message))
            ++portions[std::get<SpentCopy>(*decode_message(message)).wanted.portion];
          if (bytes_per_s == 0) return Duration(1ms);
          const Instant now = story.loop.now();
          // A short message takes no room, and waits only for those of its own sender.
          Instant& last = last_from_[from];
          last = std::max(last, now);
          if (message.size() >= 500) {
            last = free_at_ = std::max(free_at_, now) + time_to_move(message.size(), bytes_per_s);
          }
          return last - now + 1ms;
        });
  }

  uint64_t bytes_per_s = 0;  // Zero for no limit.
  uint64_t bytes = 0;
  std::map<uint32_t, int> portions;  // How often each was sent.

 private:
  Instant free_at_;
  std::map<ValidatorId, Instant> last_from_;
};

void expect_to_catch_up_with_half_again_the_bandwidth(Story& story) {
  const ValidatorId narrow = story.follower();
  const ValidatorId origin = story.follower(1);
  const auto load = [&](Duration span) {
    for (const Instant end = story.loop.now() + span; story.loop.now() < end;) {
      story.cluster.call(origin, story.transaction(story.newest_anchor(origin)),
                         [](const auto&) {});
      story.loop.run_for(50ms);
    }
  };
  uint64_t following = 0;
  {
    const NarrowLink link(story, narrow);
    load(2s);
    following = link.bytes / 2;
    story.cluster.cut_off({narrow});
  }
  load(5s);
  NarrowLink link(story, narrow);
  link.bytes_per_s = following * 3 / 2;
  load(25s);
  EXPECT_TRUE(story.status(narrow).serving);
  EXPECT_GE(story.status(narrow).seal + 2, story.status(origin).seal);
}

TEST(SlowLink, CatchingUpNeedsLittleMoreBandwidthThanFollowing) {
  Story story(5, 2, Policy{});
  expect_to_catch_up_with_half_again_the_bandwidth(story);
}

// With these random numbers some bodies come twice, and the next ones are late behind them.
TEST(SlowLink, BodiesThatComeTwiceDoNotMakeItAskForMore) {
  Story story(5, 2, Policy{});
  for (int skipped = 0; skipped < 65; ++skipped) randombytes_random();
  expect_to_catch_up_with_half_again_the_bandwidth(story);
}

// With these, it seems to have caught up while seals that it needs are still on their way.
TEST(SlowLink, AnswersThatAreQueuedBehindOthersAreNotAskedForAgain) {
  for (const int skipped : {3, 13, 18}) {
    Story story(5, 2, Policy{});
    for (int count = 0; count < skipped; ++count) randombytes_random();
    expect_to_catch_up_with_half_again_the_bandwidth(story);
  }
}

// With these, the newest seal that it has heard of is seconds old when it has fetched that.
TEST(SlowLink, ItTurnsToTheLogOnlyOnceFewBodiesAreLeftToFetch) {
  for (const int skipped : {7, 8, 27}) {
    Story story(5, 2, Policy{});
    for (int count = 0; count < skipped; ++count) randombytes_random();
    expect_to_catch_up_with_half_again_the_bandwidth(story);
  }
}

TEST(SlowLink, EachPortionOfASnapshotIsSentOnce) {
  Policy policy = coding_policy();
  policy.fragment_bytes = policy.history.spent_portion_bytes;  // All is to the link's scale.
  CodedStory story(7, policy);
  ASSERT_TRUE(story.restart_aged(3000));
  ASSERT_TRUE(story.settle_coding() && story.grow_old());
  const ValidatorId blank = story.follower();
  NarrowLink link(story, blank);
  story.wipe(blank);
  ASSERT_TRUE(story.loop.run_until([&] { return !link.portions.empty(); }, 5s));
  link.bytes_per_s = 20'000;
  const auto has_snapshot = [&] { return story.metric(blank, "snapshots_fetched_total") == 1; };
  for (int second = 0; second < 120 && !has_snapshot(); ++second) story.loop.run_for(1s);
  EXPECT_TRUE(has_snapshot());
  EXPECT_EQ(story.metric(blank, "restarts_total"), 0);
  ASSERT_GT(link.portions.size(), 32);
  EXPECT_EQ(std::ranges::max(link.portions | std::views::values), 1);
}

TEST(SlowLink, ADamagedSealThatIsComingSlowlyIsAskedForOnce) {
  Policy policy = tiny_policy();
  policy.fragment_bytes = 100;
  Story story(3, 2, policy);
  ASSERT_TRUE(story.fill_seals(0, 20) && story.settle());
  const ValidatorId damaged = story.follower();
  story.cluster.kill(damaged);  // So that it has no seal in memory.
  story.cluster.start(damaged);
  ASSERT_TRUE(story.settle());

  std::map<ledger::SealNumber, int> asks;
  Instant free_at;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    if (is_a<SealsWanted>(bytes)) ++asks[std::get<SealsWanted>(*decode_message(bytes)).first];
    if (!is_a<Fragment>(bytes)) return Duration(1ms);
    free_at = std::max(free_at, story.loop.now()) + 200ms;
    return free_at - story.loop.now();
  });
  store::MemoryFileSystem& disk = story.cluster.disk(damaged);
  const auto file = disk.open(disk.list(store::kSealsPrefix)->front(), store::Open::update).value();
  ASSERT_TRUE(file->write(file->size().value() / 2, as_bytes("rot")));
  const auto serves_all = [&] {
    return std::ranges::all_of(ledger::kParts, [&](ledger::Part part) {
      const std::string path = protocol::feed_path({1, 20, part});
      return story.get(damaged, path).body == story.get(story.leader(), path).body;
    });
  };
  const Instant began = story.loop.now();
  for (int tries = 0; tries < 100 && !serves_all(); ++tries) story.loop.run_for(100ms);
  EXPECT_TRUE(serves_all());
  ASSERT_GT(story.loop.now() - began, 1s);
  ASSERT_EQ(asks.size(), 1);
  EXPECT_EQ(asks.begin()->second, 1);
}

// Readers ask for every coded seal at once, and each holder needs `gap` for each shard.
int most_holders_asked_for_one_chunk(Duration gap) {
  CodedStory story;
  EXPECT_TRUE(story.grow_old() && story.grow_old());
  const ValidatorId server = story.follower();
  story.cluster.kill(server);
  story.cluster.start(server);
  EXPECT_TRUE(story.settle_coding());
  std::map<uint64_t, int> asks;
  std::map<ValidatorId, Instant> free_at;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    if (from == server && is_a<BlocksWanted>(bytes))
      ++asks[std::get<BlocksWanted>(*decode_message(bytes)).request];
    if (to != server || !is_a<BlocksCopy>(bytes)) return Duration(1ms);
    free_at[from] = std::max(free_at[from], story.loop.now()) + gap;
    return free_at[from] - story.loop.now();
  });
  for (ledger::SealNumber first = 2; first < story.status(server).history.whole_from; first += 10) {
    story.cluster.request(server, {.target = protocol::feed_path({first, 1})}, [](const auto&) {});
  }
  story.loop.run_for(10s);
  EXPECT_GT(asks.size(), 5);
  return asks.empty() ? 0 : std::ranges::max(asks | std::views::values);
}

TEST(SlowLink, AShardThatIsQueuedBehindAnotherIsNotAskedForElsewhere) {
  EXPECT_EQ(most_holders_asked_for_one_chunk(150ms), most_holders_asked_for_one_chunk(1ms));
}

TEST(SlowLink, AReaderOfManyCodedSegmentsSoonGetsTheFirstOfThem) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old() && story.grow_old());
  const ValidatorId server = story.follower();
  story.cluster.kill(server);  // So that it has none of them in memory.
  story.cluster.start(server);
  ASSERT_TRUE(story.settle_coding());
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView message) {
    return is_a<BlocksCopy>(message) ? 150ms : 1ms;
  });
  const Instant asked_at = story.loop.now();
  EXPECT_EQ(story.get(server, protocol::feed_path({2, 150})).status, 200);
  EXPECT_LT(story.loop.now() - asked_at, 1s);
}

}  // namespace
}  // namespace pledger::validator::testing
