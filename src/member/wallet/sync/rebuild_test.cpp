// A wallet that is being rebuilt fetches at one pace, whatever it has to apply and to save.
#include <fstream>
#include <random>

#include "base/files.h"
#include "base/temp_dir.h"
#include "contracts/pool/wallet/test_viewer.h"
#include "wallet/sync/bookmark.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// The files of this process that have lost their name in `folder`.
std::vector<std::filesystem::path> scratch_files_in(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code is_closed;
    if (read_symlink(entry.path(), is_closed).parent_path() == canonical(folder)) {
      files.push_back(entry.path());
    }
  }
  return files;
}

// A rebuild of the mill's wallet, whose disk takes a second for each batch. Each of its rows brings
// as much history as some thousands of requests would.
class Rebuild : public FollowedWorld, Listener, Workers {
 public:
  using Asks = std::vector<std::pair<Instant, protocol::FeedRange>>;

  explicit Rebuild(size_t own_rows, size_t seals_after = 1400) {
    for (size_t row = 0; row < 8; ++row) {
      row < own_rows
          ? commit(attempt(consortium::kMill, {pool::Operation::draw, std::to_string(row), {1}}))
          : add_strangers(1, 1);
    }
    add_strangers(seals_after, 1);
  }

  void start(const Scratch& scratch = {}) {
    follower = Follower::open({.loop = loop,
                               .workers = loop,
                               .client = client_,
                               .store = store_,
                               .check_acts = consortium::check_acts,
                               .scratch = scratch,
                               .waypoints_phase = waypoints_phase},
                              ledger.id(), notes::viewing_key(ledger.key(member)), {this})
                   .value();
    follower->catch_up([this] { has_caught_up = true; });
  }

  Duration time_until_last_detail_is_asked() {
    start();
    const Instant began = loop.now();
    while (!details_fetched().contains(ledger.anchor().seal) && loop.now() < began + 20s) {
      loop.run_for(500ms);
    }
    return loop.now() - began;
  }

  Asks asks_for(Duration span) {
    Asks asks;
    for (const Instant end = loop.now() + span; loop.now() < end;) {
      loop.run_for(10ms);
      for (const auto& range : std::exchange(network.fetched, {})) {
        asks.emplace_back(loop.now(), range);
      }
    }
    return asks;
  }

  void expect_whole(size_t own_rows) {
    ASSERT_TRUE(loop.run_until([&] { return has_caught_up; }, 2min));
    EXPECT_EQ(follower->head()->anchor(), ledger.anchor());
    EXPECT_EQ(applied_at.size(), ledger.anchor().seal);
    EXPECT_EQ(found.size(), own_rows + 1);  // The genesis has its opening balance.
    EXPECT_EQ(std::set(found.begin(), found.end()).size(), found.size());
  }

  notes::MemberId member = consortium::kMill;  // Whose wallet `start` opens.
  std::vector<ledger::Position> found;
  std::vector<Instant> applied_at;  // For each seal.
  bool has_caught_up = false;
  const std::shared_ptr<MemoryStorage> storage = std::make_shared<MemoryStorage>();

 private:
  bool made(const ledger::ScanRow&) const override { return false; }
  void on_seal(const SealView&, std::span<const Finding> findings) override {
    applied_at.push_back(loop.now());
    for (const Finding& one : findings) {
      found.push_back(one.position);
      store_.put("t", ordered_key(one.position), Bytes(1 << 20));
    }
  }
  void run(Task task) override { loop.after(1s, std::move(task)); }

  Store store_{loop, *this, storage};
  Client client_{loop, network, network.directory()};

 public:
  std::unique_ptr<Follower> follower;
};

TEST(RebuildPrivacy, ItsPaceDoesNotDependOnHowMuchTheMemberHasToSave) {
  const Duration owning_nothing = Rebuild(0).time_until_last_detail_is_asked();
  const Duration owning_much = Rebuild(8).time_until_last_detail_is_asked();
  ASSERT_LT(std::max(owning_nothing, owning_much), 20s);
  EXPECT_EQ(owning_much, owning_nothing);
}

// LAG-29. A seal takes as long to come as ten looks at the progress.
TEST(Rebuilding, ItsProgressMovesWithEveryByteOfALargeSeal) {
  constexpr int kRowsInASeal = 500;
  Rebuild rebuild(0, 0);
  rebuild.add_strangers(4, kRowsInASeal);
  rebuild.network.time_for_each_feed_byte = 1us;
  const auto row_bytes =
      static_cast<int>(ledger::row_size<ledger::ScanRow>(ledger::kCurrentFormat) +
                       ledger::row_size<ledger::DetailRow>(ledger::kCurrentFormat));
  const auto count = [&] {
    const Progress progress = rebuild.follower->progress();
    return static_cast<double>(progress.fetched + progress.arriving);
  };
  rebuild.start();
  ASSERT_TRUE(rebuild.loop.run_until([&] { return count() > 200; }, 10s));
  int moves = 0;
  for (int look = 0; look < 30; ++look) {
    const double before = count();
    rebuild.loop.run_for(kRowsInASeal / 10 * row_bytes * 1us);
    EXPECT_GE(count(), before);
    EXPECT_LT(count(), before + kRowsInASeal / 5.0);
    moves += count() > before ? 1 : 0;
  }
  EXPECT_GE(moves, 25);  // A late request is sent twice, and the second reply adds nothing.
}

constexpr size_t kSmallChunk = 2000;

TEST(RebuildPrivacy, NoRequestMovesWhileTheDiskIsSlowOrFullAndTheBacklogIsOnFile) {
  const auto asks = [](notes::MemberId member, bool is_store_full) {
    const TempDir folder;
    Rebuild rebuild(8, 300);
    rebuild.member = member;
    rebuild.network.time_for_each_feed_byte = 50us;
    rebuild.storage->set_full(is_store_full);
    rebuild.start({folder.path(), kSmallChunk});
    Rebuild::Asks all = rebuild.asks_for(60s);
    EXPECT_EQ(rebuild.follower->progress().fetched, rebuild.follower->progress().confirmed);
    rebuild.storage->set_full(false);
    rebuild.expect_whole(member == consortium::kMill ? 8 : 0);
    EXPECT_TRUE(scratch_files_in(folder.path()).empty());
    return all;
  };
  const Rebuild::Asks owning_nothing = asks(consortium::kPress, false);
  EXPECT_EQ(asks(consortium::kMill, false), owning_nothing);
  EXPECT_EQ(asks(consortium::kMill, true), owning_nothing);
}

// Applying takes no virtual time, but on a real loop it would delay requests.
TEST(RebuildPrivacy, ItAppliesOnlyInPausesAndSavesItsProgressInThem) {
  Rebuild rebuild(1, 300);
  rebuild.network.time_for_each_feed_byte = 150us;
  rebuild.start();
  rebuild.loop.run_for(1s);
  rebuild.applied_at.clear();
  const Rebuild::Asks asks = rebuild.asks_for(35s);

  ASSERT_LT(rebuild.follower->progress().fetched, rebuild.follower->progress().confirmed);
  ASSERT_GT(rebuild.applied_at.size(), 50U);
  EXPECT_GT(asks.back().first, rebuild.applied_at.back());
  for (const auto& [time, range] : asks) {
    EXPECT_TRUE(time < rebuild.applied_at.front() - 900ms ||
                time > rebuild.applied_at.back() + 900ms);
  }
  Store store(rebuild.loop, rebuild.loop, rebuild.storage->after_power_cut());
  EXPECT_GE(Bookmark(store).load(rebuild.ledger.id()).value()->header.number, 50U);
}

TEST(RebuildBacklog, WithoutAScratchFileTheFeedWaitsAndNothingIsMissed) {
  const TempDir folder;
  Rebuild rebuild(8, 300);
  rebuild.storage->set_full(true);
  rebuild.start({folder.path() / "missing", kSmallChunk});
  rebuild.loop.run_for(1min);
  const Progress progress = rebuild.follower->progress();
  EXPECT_LT(progress.fetched - progress.reached, 50U);
  rebuild.storage->set_full(false);
  rebuild.expect_whole(8);
}

TEST(RebuildBacklog, WhatADamagedScratchFileHeldIsFetchedAgain) {
  for (const bool is_cut_short : {false, true}) {
    const TempDir folder;
    Rebuild rebuild(8, 300);
    rebuild.network.time_for_each_feed_byte = 30us;
    rebuild.start({folder.path(), kSmallChunk});
    rebuild.loop.run_until([&] { return rebuild.follower->progress().fetched > 200; }, 20s);

    const std::filesystem::path file = scratch_files_in(folder.path()).at(0);
    const size_t place = file_size(file) - 100;
    if (is_cut_short) {
      resize_file(file, place);
    } else {
      std::fstream(file).seekp(place) << "damage";
    }
    rebuild.network.fetched.clear();
    rebuild.expect_whole(8);
    EXPECT_TRUE(rebuild.details_fetched().contains(170));
  }
}

TEST(Spool, GivesValuesBackInOrderAndKeepsNoneInTheClear) {
  const testing::SeededRandom seed(1);
  std::mt19937 random(1);
  testing::VirtualLoop loop;
  const TempDir folder;
  Spool spool(loop, loop, {folder.path(), 100}, [] {});
  const auto text_of = [](size_t number) { return "secret " + std::to_string(number); };
  size_t pushed = 0;
  size_t popped = 0;
  size_t bytes_seen = 0;
  for (size_t step = 0; step < 4000 || !spool.empty(); ++step) {
    ASSERT_LT(step, 20'000U);
    const bool is_filling = step < 4000 && step % 1000 < 300;
    if (step < 4000 && !spool.is_full() && random() % 10 < (is_filling ? 9U : 2U)) {
      spool.push(text_of(pushed++));
    } else if (const auto text = spool.pop<std::string>()) {
      ASSERT_EQ(*text, text_of(popped++));
    }
    if (random() % 4 == 0) loop.run_for(1ms);
    if (step % 1000 != 299) continue;
    const std::string content(as_text(read_file(scratch_files_in(folder.path()).at(0)).value()));
    bytes_seen += content.size();
    EXPECT_EQ(content.find("secret"), std::string::npos);
    EXPECT_TRUE(is_empty(folder.path()));
  }
  EXPECT_EQ(popped, pushed);
  EXPECT_GT(bytes_seen, 4000U);
}

TEST(Spool, UsesItsFileAgainOnceThatCanBeWritten) {
  testing::VirtualLoop loop;
  const TempDir folder;
  Spool spool(loop, loop, {folder.path() / "late", 100}, [] {});
  while (!spool.is_full()) {
    spool.push(std::string("value"));
    loop.run_for(1ms);
  }
  create_directory(folder.path() / "late");
  loop.run_for(1min);
  EXPECT_FALSE(spool.is_stuck());
}

}  // namespace
}  // namespace pledger::wallet
