// What a flood from another region costs a validator's own. Times are virtual.
#include "protocol/site_headers.h"

#include <gtest/gtest.h>

#include "protocol/envelope.h"
#include "protocol/pace.h"
#include "protocol/routes.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

struct Callers {
  net::Headers headers;
  size_t committed = 0;
  Duration longest_wait{};  // Of those.
  Duration pace{};          // The last that they were told.

  void send(Story& story) {
    auto [envelope, key] = protocol::encrypt_call(
        story.cluster.ledger(), crypto::exchange_key(story.cluster.secrets(0).envelope),
        story.transaction());
    story.cluster.request(
        0, {"POST", protocol::call_path(0), headers, envelope},
        [this, &story, key = key, sent = story.loop.now()](const net::HttpResponse& response) {
          pace = protocol::open_pace(
              key, net::find_header(response.headers, protocol::kPaceHeader).value_or(""));
          if (!is_committed(protocol::open_reply(key, response.body).value())) return;
          ++committed;
          longest_wait = std::max(longest_wait, story.loop.now() - sent);
        });
  }
};

TEST(FromAfar, AFloodGetsOnlyTheTimeThatAValidatorsOwnRegionLeaves) {
  Story story(3);
  story.cluster.set_proof_time(0, [] { return 20ms; });
  Callers near;
  Callers far{{{protocol::kFromAfarHeader, "1"}}};
  for (int step = 0; step < 1000; ++step, story.loop.run_for(2ms)) {
    far.send(story);
    if (step % 25 == 0) near.send(story);
  }
  story.loop.run_for(500ms);
  EXPECT_EQ(near.committed, 40);
  EXPECT_LT(near.longest_wait, 50ms);
  EXPECT_GT(far.committed, 500);
  EXPECT_EQ(near.pace, 0ms);
  EXPECT_GT(far.pace, 300ms);
}

}  // namespace
}  // namespace pledger::validator::testing
