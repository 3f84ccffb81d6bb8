// A region that returns on a link that is not much wider than the load. Times are virtual.
#include <gtest/gtest.h>

#include "validator/testing/region_links.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

TEST(ANarrowReturn, CatchesUpOnALinkHalfAgainAsWideAsTheLoad) {
  Story story(7, 2, Policy{});
  RegionLinks links(story, {0, 0, 0, 0, 1, 1, 1});
  const auto load = [&](Duration span) {
    for (const Instant end = story.loop.now() + span; story.loop.now() < end;) {
      story.cluster.call(0, story.transaction(story.newest_anchor(0)), [](const auto&) {});
      story.loop.run_for(50ms);
    }
  };
  story.loop.run_for(10s);
  links.bytes_sent.clear();
  load(2s);
  const uint64_t following = links.bytes_sent[{0, 1}] / 2;
  for (const ValidatorId id : {4, 5, 6}) story.cluster.kill(id);
  load(12s);
  links.bytes_per_s = following * 3 / 2;
  for (const ValidatorId id : {4, 5, 6}) story.cluster.start(id);
  load(30s);
  for (const ValidatorId id : {4, 5, 6}) {
    EXPECT_TRUE(story.status(id).serving);
    EXPECT_GE(story.status(id).seal + 3, story.status(0).seal);
  }
}

}  // namespace
}  // namespace pledger::validator::testing
