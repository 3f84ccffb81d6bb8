// Read errors that outlast the longest doubt.
#include <gtest/gtest.h>

#include "store/names.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

void fail_reads_everywhere(Story& story, const char* prefix, Duration span) {
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) {
    story.cluster.kill(id);
    story.cluster.disk(id).fail_reads(prefix);
    story.cluster.start(id);
  }
  story.loop.run_for(span);
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) story.cluster.disk(id).fail_reads({});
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

}  // namespace
}  // namespace pledger::validator::testing
