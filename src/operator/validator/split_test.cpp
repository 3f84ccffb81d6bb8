// How soon every validator commits again when the network splits and heals. Times are virtual.
#include <gtest/gtest.h>

#include <set>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

// Every message takes `delay`, as on machines that are busy or far apart.
class Split {
 public:
  Split(ValidatorId size, Duration delay) : story_(size, 2, Policy{}), committed_at_(size) {
    story_.cluster.set_network([this, delay](ValidatorId from, ValidatorId to, ByteView) {
      return minority_.contains(from) == minority_.contains(to) ? std::optional(delay)
                                                                : std::nullopt;
    });
    load(1s);
  }

  // Each returns how long it is until the last validator that should commit has done so.
  Duration split(bool with_leader, Duration span) {
    const ValidatorId size = story_.cluster.size();
    const ValidatorId first = with_leader ? story_.leader() : story_.follower();
    for (int count = 0; count < (size - 1) / 2; ++count) {
      minority_.insert((first + count) % size);
    }
    return load(span);
  }
  Duration heal(Duration span) {
    minority_.clear();
    return load(span);
  }

 private:
  // The validators get new transactions in turn, 150 a second in all.
  Duration load(Duration span) {
    const Instant start = story_.loop.now();
    const ValidatorId size = story_.cluster.size();
    std::ranges::fill(committed_at_, start + span);
    for (ValidatorId id = 0; story_.loop.now() < start + span; id = (id + 1) % size) {
      story_.cluster.call(id, story_.transaction(), [this, id, round = round_](const auto& reply) {
        if (round != round_ || reply.answer != protocol::Answer::judged) return;
        committed_at_[id] = std::min(committed_at_[id], story_.loop.now());
      });
      story_.loop.run_for(Duration(1s) / 150);
    }
    ++round_;
    for (const ValidatorId id : minority_) committed_at_[id] = start;
    return std::ranges::max(committed_at_) - start;
  }

  Story story_;
  std::set<ValidatorId> minority_;
  std::vector<Instant> committed_at_;
  size_t round_ = 0;
};

TEST(Split, AMinorityThatMissedManyEntriesFetchesTheirBodiesInAFewRoundTrips) {
  Split split(11, 100ms);
  EXPECT_LT(split.split(false, 6s), 2s);
  EXPECT_LT(split.heal(3s), 2s);
}

TEST(Split, AMinorityThatMissedMoreThanTheLogDoesNotWaitOnPeersThatDidToo) {
  Split split(11, 2ms);
  EXPECT_LT(split.split(true, 6s), 500ms);
  EXPECT_LT(split.heal(1s), 400ms);
}

}  // namespace
}  // namespace pledger::validator::testing
