// One validator whose messages are altered on their way, but stay well formed. A broken invariant
// would end the program.
#include <gtest/gtest.h>

#include <random>

#include "testing/seeds.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

class Garbler {
 public:
  explicit Garbler(uint64_t seed) : random_(seed), one_in_(uint64_t{2} << seed % 6) {}

  // It spares some kinds, or the liar would soon have no part in any exchange.
  std::optional<Bytes> garble(ByteView bytes) {
    Message message = decode_message(bytes).value();
    if ((spared_kinds_ >> message.index()) % 2 == 1 || below(one_in_) != 0) return std::nullopt;
    if (invent_commands(message)) return *encode_message(message);
    Bytes altered = alter(to_bytes(bytes));
    return decode_message(altered) ? std::optional(std::move(altered)) : std::nullopt;
  }

 private:
  uint64_t below(uint64_t end) { return random_() % end; }

  // Most numbers are near the front.
  Bytes alter(Bytes bytes) {
    const size_t at = below(below(2) == 0 ? bytes.size() : std::min<size_t>(bytes.size(), 120));
    const auto some =
        std::span(bytes).subspan(at, std::min<size_t>(1 + below(8), bytes.size() - at));
    if (below(2) == 0) {
      std::ranges::fill(some, below(2) == 0 ? 0 : 0xff);
    } else {
      some.front() += below(2) == 0 ? 1 : -1;
    }
    return bytes;
  }

  bool invent_commands(Message& message) {
    auto* sent = std::get_if<order::Message>(&message);
    auto* append = sent != nullptr ? std::get_if<order::Append>(&sent->body) : nullptr;
    if (append == nullptr || append->entries.empty()) return false;
    order::Payload& payload = append->entries.back().payload;
    std::vector<BodyId> twice = bodies_of(command_of(payload));
    if (!twice.empty()) twice.push_back(twice.front());
    const std::array<Command, 7> commands{
        command_of(payload),
        OrderBodies{twice},
        CloseSeal{0, true},
        SwitchFormat{0, ledger::Format::v1},
        RecordSegment{0, {.segments = 1 + below(9), .through = 1 + below(90)}},
        RecordUpdate{},
        RecordCallOff{}};
    const Bytes command = encode_command(commands[below(commands.size())]);
    payload = order::Command{below(2) == 0 ? command : alter(command)};
    return true;
  }

  std::mt19937_64 random_;
  uint64_t one_in_;
  uint64_t spared_kinds_ = random_();
};

TEST(AGarbledPeer, BreaksNoInvariantOfTheOthers) {
  size_t garbled = 0;
  for (const uint64_t seed : test_seeds(1, 6)) {
    CodedStory story;
    Cluster& cluster = story.cluster;
    if (seed % 5 < 2) {
      ASSERT_TRUE(story.grow_old());
    }
    const ValidatorId liar = seed % 7 < 4 ? story.leader() : story.follower();
    Garbler garbler(seed);
    cluster.set_network(
        [&](ValidatorId from, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
          const std::optional<Bytes> other = from == liar ? garbler.garble(bytes) : std::nullopt;
          if (!other) return 1ms;
          ++garbled;
          story.loop.after(1ms, [&cluster, from, to, other] {
            if (cluster.is_up(to)) cluster.node(to).receive(from, *other);
          });
          return std::nullopt;
        });
    for (int step = 0; step < 60; ++step, story.loop.run_for(100ms)) {
      cluster.call(step % 2 == 0 ? liar : step % 7, story.transaction(),
                   [](const protocol::Reply&) {});
      if (step % 20 == 10) story.wipe((liar + 1) % 7);
    }
  }
  EXPECT_GT(garbled, 0);
}

}  // namespace
}  // namespace pledger::validator::testing
