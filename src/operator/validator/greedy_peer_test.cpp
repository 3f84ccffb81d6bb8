// One validator asks for, or sends, far more than a sound one would.
#include <gtest/gtest.h>

#include "store/snapshot.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

TEST(AGreedyPeer, GetsNoPortionOfTheNullifiersThatIsFarTooLarge) {
  CodedStory story;
  ASSERT_TRUE(story.restart_aged(6000) && story.settle_coding());
  const ledger::Position end =
      store::load_snapshot(story.cluster.disk(0)).value().checkpoint.header.end;
  size_t copies = 0;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    copies += is_a<SpentCopy>(bytes);
    return 1ms;
  });
  const auto is_answered = [&](const SpentWanted& wanted) {
    story.cluster.node(0).receive(1, *encode_message(wanted));
    story.loop.run_for(100ms);
    return std::exchange(copies, 0) == 1;
  };
  EXPECT_TRUE(is_answered({end, 1024, 0}));
  EXPECT_FALSE(is_answered({end, 1, 0}));
  EXPECT_FALSE(is_answered({1, 1, 0}));  // The reply would be short, but it reads the whole set.
  EXPECT_FALSE(is_answered({UINT64_MAX, 1024, 0}));
}

TEST(AGreedyPeer, HasMessagesRefusedThatAreTooLongForTheirKind) {
  Story story(3);
  const std::vector<BodyId> ids(100'000);
  for (const Message& message : std::vector<Message>{
           CheckReply{.tags = PairTags(100'000)}, BodiesWanted{ids}, Proposal{ids},
           order::LinkReport{order::NodeIds(100'000)}, BlocksCopy{.blocks = Bytes(1 << 20)},
           SealCopies{.first = 2, .seals = std::vector<ledger::SealFiles>(1000)}}) {
    const double before = story.metric(0, "bad_messages_total");
    story.cluster.node(0).receive(1, *encode_message(message));
    EXPECT_EQ(story.metric(0, "bad_messages_total"), before + 1) << message.index();
  }
  EXPECT_TRUE(story.fill_seals(0, 1));
}

// Replay would hold the records of each mention in memory.
TEST(AGreedyPeer, CannotAsLeaderHaveOneBodyLoggedThousandsOfTimes) {
  Story story(3);
  const ValidatorId leader = story.leader();
  std::optional<order::Point> long_entry;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    Message message = decode_message(bytes).value();
    auto* sent = std::get_if<order::Message>(&message);
    auto* append = sent != nullptr ? std::get_if<order::Append>(&sent->body) : nullptr;
    if (from != leader || append == nullptr) return std::optional<Duration>(1ms);
    order::Index index = append->previous.index;
    for (order::Entry& entry : append->entries) {
      ++index;
      Command command = command_of(entry.payload);
      auto* bodies = std::get_if<OrderBodies>(&command);
      if (bodies == nullptr || bodies->ids.empty()) continue;
      bodies->ids.resize(2 * kMaxIdsInMessage, BodyId(bodies->ids.front()));
      entry.payload = order::Command{encode_command(command)};
      long_entry = {index, entry.term};
    }
    story.loop.after(1ms, [&, to, changed = encode_message(message)] {
      story.cluster.node(to).receive(leader, *changed);
    });
    return std::optional<Duration>();
  });
  story.cluster.call(leader, story.transaction(), [](const protocol::Reply&) {});
  story.loop.run_for(200ms);
  ASSERT_TRUE(long_entry);
  EXPECT_LT(story.status((leader + 1) % 3).order.last, long_entry->index);
}

}  // namespace
}  // namespace pledger::validator::testing
