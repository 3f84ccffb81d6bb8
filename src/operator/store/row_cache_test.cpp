#include "store/row_cache.h"

#include <gtest/gtest.h>

#include "ledger/sample_recovery.h"
#include "store/checked_file.h"
#include "store/memory_file_system.h"
#include "store/names.h"

namespace pledger::store {
namespace {

class RowCacheTest : public ::testing::Test {
 protected:
  RowCacheTest() {
    EXPECT_TRUE(archive->put(chain->seals.front().files));
    restart();
  }

  void keep_newest() {
    ASSERT_TRUE(archive->put(chain->seals.back().files) && archive->sync());
    if (cache) cache->note(std::make_shared<ledger::Sealed>(chain->seals.back()));
  }

  void add_seals(size_t count) {
    for (; count > 0; --count) {
      for (size_t rows = chain->seals.size() % 5; rows > 0; --rows)
        chain->submit(ledger::sample::transaction(++serial, chain->anchor()));
      chain->seals.push_back(chain->ledger.seal({chain->seals.size() + 2, 2}, 1, true).value());
      keep_newest();
    }
  }

  void restart() {
    cache.emplace(disk, archive,
                  SealedTree::of(chain->ledger.head(), chain->ledger.sealed_frontier()), limits);
  }

  bool catch_up() {
    while (cache->is_behind() && cache->step()) {
    }
    return !cache->is_behind();
  }

  // Every row and summary from that seal on, as a wallet would check them.
  void expect_all_from(ledger::SealNumber first) {
    ASSERT_TRUE(catch_up());
    const CacheView& view = cache->view();
    ASSERT_EQ(view.first_seal, first);
    ASSERT_EQ(view.first, chain->seals[first - 2].header.end);
    EXPECT_FALSE(view.row(view.first - 1) || view.row(view.end) || view.has(first - 1));
    const ledger::Cover tree = cover_of(chain->ledger.sealed_frontier());
    for (ledger::SealNumber number = first; number <= chain->seals.size(); ++number) {
      const ledger::Seal seal = ledger::read_seal(chain->seals[number - 1].files).value();
      const std::vector<ledger::WholeRow> rows = whole_rows_of(seal).value();
      for (ledger::Position position = seal.header.end - rows.size(); const auto& row : rows) {
        EXPECT_EQ(encode(view.row(position).value()), encode(row));
        EXPECT_TRUE(tree.holds(row.scan.leaf, position,
                               view.siblings(position, ledger::kTreeDepth).value()));
        ++position;
      }
      const ledger::Sealed& before = chain->seals[number - 2];
      const auto summaries = view.summaries(number, UINT64_MAX, SIZE_MAX).value();
      EXPECT_EQ(summaries.back().header, chain->ledger.head());
      EXPECT_TRUE(follows(summaries.front(), before.header, before.frontier));
      EXPECT_EQ(view.base_of(number).value(),
                std::pair(before.header.outlines, cover_of(before.frontier)));
    }
  }

  RowCache::Limits limits{.chapter_rows = 7, .chapter_seals = 4};
  std::unique_ptr<ledger::sample::Chain> chain = std::make_unique<ledger::sample::Chain>();
  MemoryFileSystem archives_disk;
  MemoryFileSystem disk;
  std::shared_ptr<Archive> archive = Archive::open(archives_disk, 20'000).value();
  std::optional<RowCache> cache;
  uint64_t serial = 0;
};

TEST_F(RowCacheTest, ServesEverySealAfterTheGenesis) {
  add_seals(40);
  expect_all_from(2);
  EXPECT_EQ(cache->view().summaries(3, 30, 1).value().size(), 1);
}

TEST_F(RowCacheTest, ServesTheRowsOfAnAct) {
  ledger::Act act{{.sequence = 1, .expires_unix_ms = UINT64_MAX}};
  act.motion.steps.emplace_back(ledger::sample::transaction(++serial, chain->anchor()));
  for (const uint32_t bank : {0, 1})
    act.endorsements.push_back(endorse(chain->id, act.motion, ledger::sample::governor(bank)));
  ASSERT_EQ(chain->submit(act).verdict, ledger::Verdict::committed);
  add_seals(2);
  expect_all_from(2);
}

TEST_F(RowCacheTest, AStartMakesAgainWhatAPowerCutMayHaveSpoilt) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    add_seals(3);
    ASSERT_TRUE(catch_up());
    const std::vector<uint64_t> firsts = list_numbers(disk, kCacheStartPrefix).value();
    for (const uint64_t first : std::span(firsts).last(std::min<size_t>(firsts.size(), 2))) {
      for (const char* prefix : {kCacheRowsPrefix, kCacheSealsPrefix, kCacheSummariesPrefix})
        disk.damage(seed, numbered_name(prefix, first));
    }
    cache.reset();
    add_seals(seed % 3);
    restart();
    expect_all_from(2);
  }
}

TEST_F(RowCacheTest, AStartKeepsTheOlderChapters) {
  add_seals(40);
  ASSERT_TRUE(catch_up() && archive->drop_through(9));
  restart();
  expect_all_from(archive->first());
}

TEST_F(RowCacheTest, AnOldChapterThatHasLostAFileCostsOnlyItsOwnRows) {
  add_seals(40);
  ASSERT_TRUE(catch_up());
  const ledger::SealNumber second = cache->view().chapters.at(1)->first();
  ASSERT_TRUE(disk.remove(numbered_name(kCacheSealsPrefix, 2)));
  add_seals(1);
  expect_all_from(second);
}

TEST_F(RowCacheTest, ALostCacheIsMadeAgainIfTheGenesisIsWhole) {
  add_seals(20);
  restart();
  expect_all_from(2);

  disk = {};
  ASSERT_TRUE(archive->drop_through(9));
  restart();
  add_seals(5);
  expect_all_from(22);
}

TEST_F(RowCacheTest, HoldsBackTheArchiveOnlyForTheRowsThatAreToBeKept) {
  limits.kept_rows = 20;
  limits.most_rows = 40;
  restart();
  EXPECT_EQ(cache->unneeded_through(), 0);
  add_seals(50);
  ASSERT_TRUE(catch_up());
  const auto rows_after = [&](ledger::SealNumber seal) {
    return chain->ledger.head().end - chain->seals.at(seal - 1).header.end;
  };
  EXPECT_NEAR(rows_after(cache->unneeded_through()), 25, 5);
  EXPECT_NEAR(rows_after(cache->view().first_seal - 1), 45, 5);
  expect_all_from(cache->view().first_seal);

  for (int times = 0; times < 20; ++times) ASSERT_TRUE(cache->shrink());
  EXPECT_LE(rows_after(cache->unneeded_through()), 10);
  expect_all_from(cache->unneeded_through() + 1);
}

TEST_F(RowCacheTest, GoesOnOnceAFullDiskHasRoom) {
  for (uint64_t room = 0; room < 3000; room += 250) {
    disk.set_capacity(disk.used_bytes() + room);
    add_seals(6);
    EXPECT_FALSE(catch_up());
    disk.set_capacity(UINT32_MAX);
    expect_all_from(2);
  }
}

TEST_F(RowCacheTest, BeginsAfreshPastASealThatStaysUnreadable) {
  add_seals(20);
  ASSERT_TRUE(cache->step());
  archives_disk.fail_reads(numbered_name(kSealsPrefix, 1));
  EXPECT_FALSE(catch_up());
  add_seals(260);
  ASSERT_TRUE(catch_up());
  add_seals(5);
  expect_all_from(282);
}

TEST_F(RowCacheTest, FollowsARecoveryThatDropsSealsAndLeavesAGap) {
  add_seals(40);
  ASSERT_TRUE(catch_up());

  cache.reset();
  serial = 0;
  chain = std::make_unique<ledger::sample::Chain>();
  archives_disk = {};
  archive = Archive::open(archives_disk, 20'000).value();
  keep_newest();
  add_seals(22);
  const ledger::SealHeader kept = chain->ledger.head();
  const ledger::Recovery terms{.epoch = 1,
                               .kept = kept_seal(kept),
                               .first_position = ledger::first_position_after(kept.end, 0, 1)};
  for (int count = 0; count < 2; ++count) {
    chain->seals.push_back(chain->ledger.begin_epoch({{}, {}, {{terms}}}));
    keep_newest();
  }
  ASSERT_TRUE(archive->drop_through(5));
  for (int starts = 0; starts < 3; ++starts) {
    restart();
    add_seals(8);
    expect_all_from(archive->first());
    EXPECT_FALSE(cache->view().row(kept.end));
  }
}

}  // namespace
}  // namespace pledger::store
