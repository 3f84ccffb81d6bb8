// Read errors that outlast a validator's doubt, so that it starts without what it cannot read.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "store/names.h"
#include "testing/seeds.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

void restart(Story& story, ValidatorId id) {
  if (story.cluster.is_up(id)) story.cluster.kill(id);
  story.cluster.start(id);
}

// For each validator, how the names of its unreadable files start. Files made later can be read.
using Unreadable = std::vector<std::optional<std::string>>;

void fail_reads(Story& story, const Unreadable& unreadable) {
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) {
    story.cluster.disk(id).fail_reads(unreadable[id]);
  }
}

void restart_with_read_errors(Story& story, const Unreadable& unreadable, Duration span,
                              Duration gap = {}) {
  fail_reads(story, unreadable);
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) {
    restart(story, id);
    if (gap > 0s) story.loop.run_for(gap);
  }
  story.loop.run_for(span);
  fail_reads(story, Unreadable(story.cluster.size()));
}

void fail_reads_everywhere(Story& story, const char* prefix, Duration span, Duration gap = {}) {
  restart_with_read_errors(story, Unreadable(story.cluster.size(), prefix), span, gap);
}

bool commits_again(Story& story) { return story.settle(120s) && story.fill_seals(0, 1); }

TEST(LongReadErrors, ACodedLedgerKeepsItsNullifiers) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  fail_reads_everywhere(story, store::kRunPrefix, 100s);
  ASSERT_TRUE(commits_again(story));
  fail_reads_everywhere(story, store::kRunPrefix, 130s);
  EXPECT_TRUE(commits_again(story));
}

TEST(LongReadErrors, ALedgerKeepsTheSealsOfItsNewestIndex) {
  Policy policy = tiny_policy();
  policy.sizes.segment_bytes = 1 << 20;  // One index lists more seals than the log keeps.
  Story story(3, 2, policy);
  ASSERT_TRUE(story.fill_seals(0, 20));
  fail_reads_everywhere(story, store::kIndexPrefix, 100s);
  ASSERT_TRUE(commits_again(story));
  ASSERT_TRUE(story.fill_seals(0, 20));
  fail_reads_everywhere(story, store::kIndexPrefix, 130s);
  EXPECT_TRUE(commits_again(story));
}

TEST(LongReadErrors, UnreadableSealsAndOneThatIsBehindCostNobodyTheCheckpoint) {
  CodedStory story;
  story.cluster.kill(6);
  ASSERT_TRUE(story.settle() && story.grow_old());
  // It hears of no snapshot, so it goes on saying that it lacks the recent seals.
  story.cluster.set_network([](ValidatorId, ValidatorId to, ByteView bytes) {
    return to == 6 && is_a<SealCopies>(bytes) ? std::nullopt : std::optional<Duration>(1ms);
  });
  Unreadable unreadable(7, store::kSealsPrefix);
  unreadable[6].reset();
  restart_with_read_errors(story, unreadable, 200s);
  story.cluster.heal();
  EXPECT_TRUE(commits_again(story));
}

TEST(LongReadErrors, AnIndexThatEachStartsWithoutInTurnIsUsedAgain) {
  Policy policy = tiny_policy();
  policy.sizes.segment_bytes = 1 << 20;
  Story story(5, 2, policy);
  ASSERT_TRUE(story.fill_seals(0, 20) && story.settle());
  fail_reads_everywhere(story, store::kIndexPrefix, 5s, 15s);
  EXPECT_TRUE(commits_again(story));
}

TEST(LongReadErrors, ALoneValidatorGoesOnWithNoRestart) {
  for (const char* prefix : {store::kSealsPrefix, store::kIndexPrefix}) {
    Story story(1, 1);
    ASSERT_TRUE(story.fill_seals(0, 20));
    fail_reads_everywhere(story, prefix, 130s);
    EXPECT_TRUE(commits_again(story)) << prefix;
  }
}

// Storms of read errors that harm no byte.
class ReadStorm {
 public:
  ReadStorm(Story& story, uint64_t seed) : story_(story), random_(seed) {}

  void run() {
    std::vector<ValidatorId> order(story_.cluster.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random_);
    if (const uint64_t odd_one = below(4); odd_one > 0) {
      story_.cluster.kill(order[0]);
      ASSERT_TRUE(story_.settle() && story_.fill_seals(order[1], one_of<size_t>({8, 12, 40})));
      if (below(3) > 0) spared_ = order[0];
      if (odd_one == 3) story_.cluster.disk(order[0]) = {};
    }
    for (uint64_t waves = 1 + below(2); waves > 0; --waves) wave(order);
    for (const ValidatorId id : order) {
      story_.cluster.disk(id).fail_reads({});
      if (!story_.cluster.is_up(id)) story_.cluster.start(id);
    }
  }

 private:
  uint64_t below(uint64_t limit) { return random_() % limit; }
  template <class Item>
  Item one_of(std::initializer_list<Item> items) {
    return items.begin()[below(items.size())];
  }

  std::string any_files() {
    return one_of<const char*>({store::kSealsPrefix, store::kSealsPrefix, store::kSealsPrefix,
                                store::kIndexPrefix, store::kIndexPrefix, store::kIndexPrefix,
                                store::kRunPrefix, store::kRunPrefix, store::kCheckpointName,
                                store::kLogPrefix, store::kIdentityName, store::kShardPrefix,
                                store::kSegmentPrefix, "s", ""});
  }

  void elapse(const Unreadable& unreadable, Duration span) {
    constexpr Duration kStep = 500ms;
    for (; span > 0s; span -= kStep) {
      if (do_new_files_fail_) fail_reads(story_, unreadable);
      story_.loop.run_for(kStep);
    }
  }

  void wave(std::vector<ValidatorId> order) {
    Unreadable unreadable(order.size(), any_files());
    if (below(5) == 0) {
      for (auto& files : unreadable) files = below(4) > 0 ? any_files() : Unreadable::value_type{};
    }
    if (spared_) unreadable[*spared_].reset();
    do_new_files_fail_ = below(3) == 0;
    fail_reads(story_, unreadable);
    std::ranges::shuffle(order, random_);
    const Duration gap = one_of<Duration>({0s, 0s, 2s, 7s, 15s, 15s});
    for (const ValidatorId id : order) {
      if (below(16) > 0) restart(story_, id);
      elapse(unreadable, gap);
      if (gap > 0s && below(3) == 0 && story_.cluster.is_up(id)) {
        story_.call(id, story_.transaction());
      }
    }
    elapse(unreadable, one_of<Duration>({1s, 20s, 200s, 200s}));
    // The errors may come and go before they end.
    for (uint64_t turns = below(2) * below(40); turns > 0; --turns) {
      Unreadable some = unreadable;
      for (auto& files : some) files = below(4) > 0 ? files : std::nullopt;
      fail_reads(story_, some);
      story_.loop.run_for(500ms);
    }
  }

  Story& story_;
  std::mt19937_64 random_;
  std::optional<ValidatorId> spared_;  // It is behind or has a new disk, and its reads work.
  bool do_new_files_fail_ = false;
};

void expect_commits_after_storm(Story& story, uint64_t seed, const ledger::Transaction& first,
                                const protocol::Reply& reply) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  ASSERT_TRUE(is_committed(reply));
  ASSERT_NO_FATAL_FAILURE(ReadStorm(story, seed).run());
  ASSERT_TRUE(commits_again(story));
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) {
    EXPECT_EQ(story.call(id, first).receipt, reply.receipt);
  }
  story.loop.run_for(1s);
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) {
    EXPECT_TRUE(story.cluster.disk(id).list("kept-")->empty());
  }
}

TEST(LongReadErrors, AnyStormIsFollowedByCommits) {
  for (const uint64_t seed : test_seeds(1, 20)) {
    Policy policy = tiny_policy();
    if (seed % 4 > 0) policy.sizes.segment_bytes = 1 << 20;
    Story story(3 + seed % 3, 2, policy);
    const ledger::Transaction first = story.transaction();
    const protocol::Reply reply = story.call(0, first);
    ASSERT_TRUE(story.fill_seals(0, 20 + seed % 7));
    expect_commits_after_storm(story, seed, first, reply);
  }
}

TEST(LongReadErrors, AnyStormIsFollowedByCommitsWithCodedHistory) {
  for (const uint64_t seed : test_seeds(1, 6)) {
    CodedStory story;
    const ledger::Transaction first = story.transaction();
    const protocol::Reply reply = story.call(0, first);
    ASSERT_TRUE(story.grow_old());
    expect_commits_after_storm(story, seed, first, reply);
  }
}

}  // namespace
}  // namespace pledger::validator::testing
