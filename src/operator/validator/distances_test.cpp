#include "validator/distances.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;

// Validator 0, whose peers answer after these times, or never.
struct Measuring {
  explicit Measuring(std::vector<std::optional<Duration>> given) : truth(std::move(given)) {
    for (ValidatorId id = 1; id < static_cast<ValidatorId>(truth.size()); ++id) peers.push_back(id);
  }

  void run_for(Duration span) {
    for (const Instant end = loop.now() + span; loop.now() < end; loop.run_for(50ms)) {
      for (const auto& [id, ping] : distances.tick(peers, true)) {
        ++pings;
        if (truth[id])
          loop.after(*truth[id], [this, id, ping] { distances.receive(id, Pong{ping.serial}); });
      }
    }
  }

  std::vector<std::optional<Duration>> truth;
  std::vector<ValidatorId> peers;
  pledger::testing::VirtualLoop loop;
  const crypto::Key secret{};
  Distances distances{loop, 0, 255, secret};
  size_t pings = 0;
};

TEST(Distances, AreKnownAfterOneRoundTrip) {
  Measuring own({0ms, 2ms, 95ms, 650ms, {}});
  own.run_for(700ms);
  EXPECT_EQ(own.distances.to(1), 2ms);
  EXPECT_EQ(own.distances.to(3), 650ms);
  EXPECT_EQ(own.distances.to(4), std::nullopt);
  EXPECT_EQ(own.distances.to_majority(std::vector<ValidatorId>{0, 1, 2, 3, 4}), 95ms);
  EXPECT_EQ(own.distances.to_majority(std::vector<ValidatorId>{0, 4}), 0ms);
}

TEST(Distances, ABriefQueueIsNoDistanceButALastingOneIs) {
  Measuring own({0ms, 20ms});
  own.run_for(5s);
  own.truth[1] = 200ms;
  while (own.distances.expected(1) < 200ms) own.run_for(50ms);
  EXPECT_EQ(own.distances.to(1), 20ms);
  own.run_for(2s);
  EXPECT_EQ(own.distances.to(1), 200ms);
}

TEST(Distances, ASilentPeerHasNoneUntilItAnswers) {
  Measuring own({0ms, 20ms});
  own.run_for(5s);
  own.truth[1].reset();
  own.run_for(2500ms);
  EXPECT_EQ(own.distances.to(1), std::nullopt);
  own.run_for(1min);
  own.truth[1] = 20ms;
  own.run_for(1100ms);
  EXPECT_EQ(own.distances.to(1), 20ms);
}

// A real clock runs on during a sort, which would then leave its range.
TEST(Distances, DoNotChangeBetweenTicks) {
  Measuring own({0ms, 20ms});
  own.run_for(5s);
  own.truth[1].reset();
  own.run_for(1100ms);
  const auto figures = [&] { return std::pair(own.distances.to(1), own.distances.expected(1)); };
  const auto before = figures();
  ASSERT_TRUE(before.first && before.second > 20ms);
  own.loop.run_for(2s);
  EXPECT_EQ(figures(), before);
}

TEST(Distances, SixtyCostOnePingInATick) {
  Measuring own(std::vector<std::optional<Duration>>(60, 100ms));
  own.run_for(10s);
  own.pings = 0;
  own.run_for(10s);
  EXPECT_EQ(own.pings, 200);
}

TEST(Distances, OneEndCannotMakeAPairLookNearer) {
  Measuring own({0ms, 20ms, 20ms});
  own.run_for(1s);
  own.distances.receive(1, DistanceReport{true, {1, 0, 1}});
  own.distances.receive(2, DistanceReport{false, {200, 900}});
  EXPECT_EQ(own.distances.between(0, 1), 20ms);
  EXPECT_EQ(own.distances.between(1, 2), 90ms);
  EXPECT_TRUE(own.distances.is_serving(1));
  EXPECT_FALSE(own.distances.is_serving(2));
}

}  // namespace
}  // namespace pledger::validator
