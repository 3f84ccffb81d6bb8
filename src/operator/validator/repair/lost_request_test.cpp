#include <gtest/gtest.h>

#include "validator/repair/catch_up.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing::lost_request_test {
namespace {

using namespace std::chrono_literals;

// Every peer is in reach, and none answers. It also stands for threads that are given no work.
struct Silence final : Transport, Workers {
  void send(ValidatorId, SharedBytes message) override { requests += is_a<SealsWanted>(*message); }
  bool reaches(ValidatorId) const override { return true; }
  size_t queued_bytes(ValidatorId) const override { return 0; }
  void follow(const ledger::SharedSet&) override {}
  void run(Task) override {}

  size_t requests = 0;
};

TEST(ARequestForSeals, IsSentAgainThoughBodiesNeverStopComing) {
  Story story(3);
  Silence none;
  store::MemoryFileSystem disk;
  const FixedVerdict verifier(true);
  Context context(
      story.cluster.setup_of(0),
      {{story.loop, story.loop, none, none, none, none, none, none, none}, none, disk, verifier});
  const Head head{.seal = {.number = 1}};
  CatchUp catch_up(context, {head, [] { return false; }, [](const FetchedSeal&) {}},
                   {.log_base = 100, .own = {.archive = store::Archive::open(disk).value()}},
                   [] { return std::nullopt; });
  const auto requests_after = [&](Duration time) {
    for (const Instant end = story.loop.now() + time; story.loop.now() < end;) {
      context.bodies_came_at = story.loop.now();
      catch_up.tick();
      story.loop.run_for(50ms);
    }
    return none.requests;
  };
  EXPECT_EQ(requests_after(1s), 1U);  // The reply may be queued behind them.
  EXPECT_GT(requests_after(30s), 1U);
}

}  // namespace
}  // namespace pledger::validator::testing::lost_request_test
