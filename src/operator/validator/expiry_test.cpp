// Certificates that expire while their validators run.
#include <gtest/gtest.h>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

TEST(Expiry, ALeaderHandsOverOnceItsCertificateHasExpiredAndNotBefore) {
  Story story(3);
  const std::chrono::sys_seconds soon(std::chrono::seconds(story.loop.unix_time_ms() / 1000) +
                                      5min);
  const ValidatorId renewed = story.leader();
  for (const ValidatorId id : story.cluster.all()) {
    if (id != renewed) story.cluster.set_certificate_expiry(id, soon);
  }
  for (const int step : {1, 2, 0}) {
    const ValidatorId id = (renewed + step) % 3;
    story.cluster.kill(id);
    story.loop.run_for(2s);
    story.cluster.start(id);
    ASSERT_TRUE(story.cluster.run_until_ready());
  }
  const ValidatorId first = story.leader();
  ASSERT_NE(first, renewed);
  story.loop.run_for(4min);
  EXPECT_EQ(story.leader(), first);
  story.loop.run_for(90s);
  EXPECT_EQ(story.leader(), renewed);
  EXPECT_TRUE(story.fill_seals(first, 1));
}

}  // namespace
}  // namespace pledger::validator::testing
