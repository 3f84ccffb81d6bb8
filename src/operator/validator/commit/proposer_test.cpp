#include <gtest/gtest.h>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

// On an idle ledger that time is all that keeps an expired act out.
TEST(Proposer, ANewLeaderOrdersNothingUntilItKnowsTheMajoritysTime) {
  Story story(3);
  const uint64_t began_ms = story.loop.unix_time_ms();
  std::vector<uint64_t> times_ms;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    const Message message = decode_message(bytes).value();
    const auto* sent = std::get_if<order::Message>(&message);
    const auto* append = sent != nullptr ? std::get_if<order::Append>(&sent->body) : nullptr;
    for (const order::Entry& entry :
         append != nullptr ? append->entries : std::vector<order::Entry>()) {
      const Command command = command_of(entry.payload);
      const auto* ordered = std::get_if<OrderBodies>(&command);
      if (ordered != nullptr && !ordered->ids.empty()) times_ms.push_back(ordered->unix_time_ms);
    }
    return 30ms;
  });
  const ValidatorId origin = story.follower();
  story.cluster.pause(story.leader());
  ASSERT_TRUE(is_committed(story.call(origin, story.transaction())));
  ASSERT_FALSE(times_ms.empty());
  EXPECT_GE(std::ranges::min(times_ms), began_ms);
}

}  // namespace
}  // namespace pledger::validator::testing
