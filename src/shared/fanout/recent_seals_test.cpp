#include "fanout/recent_seals.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "testing/virtual_loop.h"

namespace pledger::fanout {
namespace {

using namespace std::chrono_literals;

class RecentSealsTest : public ::testing::Test {
 protected:
  RecentSealsTest() { seals_.set_state(RecentSeals::State::live); }

  // The readers in the order in which they get one more seal.
  std::vector<size_t> publish(const std::vector<size_t>& thread_of) {
    std::vector<size_t> order;
    const ledger::SealNumber seal = seals_.last() + 1;
    for (size_t reader = 0; reader < thread_of.size(); ++reader) {
      seals_.get({seal},
                 {.respond = [&order, reader](const net::HttpReply&) { order.push_back(reader); },
                  .sender = &threads_.at(thread_of[reader])});
    }
    const Bytes file(1000);
    seals_.add(seal, file, file, "");
    loop_.run_for(1s);
    return order;
  }

 private:
  std::array<char, 8> threads_{};
  testing::VirtualLoop loop_;
  ReplyPacer pacer_{loop_, {}};
  RecentSeals seals_{loop_, {.most_seals = 4, .most_bytes = 1 << 20}, pacer_, nullptr};
};

TEST_F(RecentSealsTest, EachThreadGetsItsRepliesInRuns) {
  std::vector<size_t> thread_of(3040);
  for (size_t reader = 0; reader < thread_of.size(); ++reader) thread_of[reader] = reader % 8;
  std::vector<size_t> order = publish(thread_of);
  ASSERT_EQ(std::set(order.begin(), order.end()).size(), thread_of.size());
  const auto repeats = std::ranges::unique(order, {}, [&](size_t id) { return thread_of[id]; });
  const size_t runs = order.size() - repeats.size();
  EXPECT_GT(runs, 8);
  EXPECT_LE(runs, 48);
}

TEST_F(RecentSealsTest, AReaderThatIsAloneOnItsThreadIsNoLaterThanOthers) {
  constexpr int kSeals = 400;
  std::vector<size_t> thread_of(257, 1);
  thread_of[0] = 0;
  double mean_place = 0;
  for (int seal = 0; seal < kSeals; ++seal) {
    const std::vector<size_t> order = publish(thread_of);
    mean_place += static_cast<double>(std::ranges::find(order, 0) - order.begin()) / kSeals;
  }
  EXPECT_NEAR(mean_place, 128, 32);  // Seven standard deviations.
}

TEST(RecentSeals, ScanFilesOutlastTheLargerDetailFiles) {
  pledger::testing::VirtualLoop loop;
  ReplyPacer pacer(loop, {});
  std::map<ledger::Part, size_t> old;
  RecentSeals seals(loop, {.most_seals = 100, .most_bytes = 81'000}, pacer,
                    [&](const protocol::FeedRange& range, const Reader&) { ++old[range.part]; });
  seals.set_state(RecentSeals::State::live);
  for (ledger::SealNumber seal = 1; seal <= 50; ++seal)
    seals.add(seal, Bytes(1000), Bytes(8000), "");
  for (ledger::SealNumber seal = 1; seal <= 50; ++seal) {
    for (const auto part : {ledger::Part::scan, ledger::Part::detail})
      seals.get({.first = seal, .part = part}, {[](const net::HttpReply&) {}});
  }
  EXPECT_EQ(old[ledger::Part::scan], 10);
  EXPECT_EQ(old[ledger::Part::detail], 40);
}

// By each of those that ask without end for an old seal, while 40 large ones close. Nobody has
// asked for the newest since the ledger turned busy.
size_t seals_read_in_ten_seconds(size_t crowd, size_t asks_by_each) {
  const Bytes file(120'000);
  pledger::testing::VirtualLoop loop;
  ReplyPacer pacer(loop, {});
  RecentSeals seals(loop, {.most_seals = 100, .most_bytes = 1 << 30}, pacer, nullptr);
  seals.set_state(RecentSeals::State::live);
  const auto close_seals = [&](int count, size_t asks) {
    for (int closed = 0; closed < count; ++closed) {
      seals.add(seals.last() + 1, file, file, "");
      for (size_t ask = 0; ask < asks; ++ask)
        seals.get({seals.last() - 30}, {.respond = [](const auto&) {}, .name = ask % crowd});
      loop.run_for(250ms);
    }
  };
  close_seals(60, 0);
  close_seals(20, crowd * asks_by_each);
  const uint64_t before = pacer.bytes_sent();
  close_seals(40, crowd * asks_by_each);
  return (pacer.bytes_sent() - before) / file.size() / crowd;
}

TEST(RecentSeals, ACrowdThatFellBehindAsTheLedgerTurnedBusyGainsOnIt) {
  const size_t read = seals_read_in_ten_seconds(200, 4);
  EXPECT_GT(read, 40);
  EXPECT_LE(read, 47);  // The headroom over the demand just after a seal.
}

TEST(RecentSeals, OneRestoreDoesNotRaiseTheRate) {
  EXPECT_LE(seals_read_in_ten_seconds(1, 800) * 120'000,
            10.01 * ReplyPacer::Options{}.least_bytes_per_s);
}

}  // namespace
}  // namespace pledger::fanout
