#include "store/archive.h"

#include <gtest/gtest.h>

#include <future>

#include "base/temp_dir.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "store/sample_history.h"
#include "testing/seeds.h"

namespace pledger::store {
namespace {

class ArchiveTest : public ::testing::Test {
 protected:
  static constexpr ledger::SealNumber kSeals = 20;

  static std::unique_ptr<Archive> open(FileSystem& disk) {
    return Archive::open(disk, sample::kTinySizes.segment_bytes).value();
  }

  // Puts every seal, as a peer would supply it, and reads all back after a power cut.
  void fill_and_check(MemoryFileSystem& disk) {
    auto archive = open(disk);
    for (const auto& seal : history_.seals) ASSERT_TRUE(archive->put(seal.files));
    ASSERT_TRUE(archive->sync());
    disk.cut_power(1);
    archive = open(disk);
    ASSERT_EQ(archive->last(), kSeals);
    for (const auto& seal : history_.seals)
      EXPECT_EQ(archive->read(seal.header.number), seal.files);
  }

  const sample::History history_{kSeals};
};

TEST_F(ArchiveTest, HeldSealsCanBeReadAndOutwaitAFullDisk) {
  MemoryFileSystem disk;
  auto archive = open(disk);
  disk.set_capacity(10'000);
  for (const auto& seal : history_.seals) {
    ASSERT_TRUE(archive->hold(std::make_shared<const ledger::SealFiles>(seal.files)));
  }
  EXPECT_EQ(disk.used_bytes(), 0);
  EXPECT_EQ(archive->sync().error().code, kDiskFull);
  EXPECT_GT(archive->held_bytes(), 0);
  for (const auto& seal : history_.seals) EXPECT_EQ(archive->read(seal.header.number), seal.files);

  disk.set_capacity(1 << 20);
  ASSERT_TRUE(archive->sync());
  EXPECT_EQ(archive->held_bytes(), 0);
  disk.cut_power(1);
  archive = open(disk);
  for (const auto& seal : history_.seals) EXPECT_EQ(archive->read(seal.header.number), seal.files);
}

TEST_F(ArchiveTest, RefusesGapsAndOtherHistories) {
  MemoryFileSystem disk;
  const auto archive = open(disk);
  EXPECT_EQ(archive->put(history_.files(2)).error().code, kNotFound);
  ASSERT_TRUE(archive->put(history_.files(1)));
  EXPECT_EQ(archive->read(0).error().code, kNotFound);
  EXPECT_EQ(archive->read(2).error().code, kNotFound);
  auto other = history_.files(1);
  other.back().push_back(0);
  EXPECT_EQ(archive->put(other).error().code, "diverged");
  EXPECT_EQ(archive->read(1), history_.files(1));
  EXPECT_EQ(archive->durable(), 0);
}

TEST_F(ArchiveTest, DamageIsNeverServedAndAPeersCopyRepairsIt) {
  MemoryFileSystem sound;
  fill_and_check(sound);
  for (const uint64_t seed : test_seeds(0, 199)) {
    MemoryFileSystem disk = sound;
    ASSERT_TRUE(disk.damage(seed));
    const auto archive = open(disk);
    size_t unreadable = 0;
    for (const auto& seal : history_.seals) {
      const auto files = archive->read(seal.header.number);
      unreadable += !files;
      EXPECT_EQ(files.value_or(seal.files), seal.files);
    }
    EXPECT_EQ(unreadable, 1);
    fill_and_check(disk);
  }
}

TEST_F(ArchiveTest, ALostFileIsRepairedToo) {
  MemoryFileSystem sound;
  fill_and_check(sound);
  const auto names = sound.list("").value();
  for (const std::string& name : names) {
    MemoryFileSystem disk = sound;
    ASSERT_TRUE(disk.remove(name));
    fill_and_check(disk);
  }
}

TEST_F(ArchiveTest, IsReadAndSyncedWhileItGrows) {
  const TempDir temp;
  const auto disk = open_folder(temp.path()).value();
  const auto archive = open(*disk);
  const auto follow = [&] {
    for (ledger::SealNumber next = 1; next <= kSeals; ++next) {
      while (archive->last() < next) std::this_thread::yield();
      EXPECT_EQ(archive->read(next), history_.files(next));
      EXPECT_TRUE(archive->sync());
      EXPECT_GE(archive->durable(), next);
    }
  };
  const std::array readers{std::async(std::launch::async, follow),
                           std::async(std::launch::async, follow)};
  for (const auto& seal : history_.seals) EXPECT_TRUE(archive->put(seal.files));
}

TEST_F(ArchiveTest, SealsThatAreDurableAtAStartOutlastAPowerCutDespiteAFailedSync) {
  for (const uint64_t seed : test_seeds(0, 19)) {
    MemoryFileSystem disk;
    fill_and_check(disk);
    const ledger::SealNumber segment = list_numbers(disk, kIndexPrefix)->back();
    const std::string name = numbered_name(kIndexPrefix, segment);
    const Bytes entries = read_whole(disk, name).value();
    const auto index = disk.open(name, Open::create).value();
    ASSERT_TRUE(index->write(0, entries));
    disk.fail_syncs(seed);
    ASSERT_FALSE(index->sync());
    disk.fail_syncs({});

    const ledger::SealNumber at_start = open(disk)->durable();
    ASSERT_GE(at_start, segment - 1);
    disk.cut_power(seed);
    EXPECT_EQ(open(disk)->durable(), at_start);
    fill_and_check(disk);
  }
}

TEST_F(ArchiveTest, AnIndexThatCanNoLongerBeWrittenIsReplaced) {
  MemoryFileSystem disk;
  {
    const auto archive = open(disk);
    ASSERT_TRUE(archive->put(history_.seals[0].files));
    ASSERT_TRUE(archive->sync());
    disk.refuse_writes(disk.list(kIndexPrefix)->back());
    ASSERT_TRUE(archive->put(history_.seals[1].files));
    ASSERT_FALSE(archive->sync());
    ASSERT_TRUE(archive->sync());
  }
  disk.cut_power(1);
  disk.refuse_writes(disk.list(kIndexPrefix)->back());
  const auto archive = Archive::open(disk);
  ASSERT_TRUE(archive);
  EXPECT_EQ((*archive)->read(1), history_.seals[0].files);
  EXPECT_EQ((*archive)->read(2), history_.seals[1].files);
}

TEST_F(ArchiveTest, ABadSectorInTheNewestIndexIsRepairedToo) {
  MemoryFileSystem disk;
  fill_and_check(disk);
  disk.ruin_first_sector(disk.list(kIndexPrefix)->back());
  ASSERT_TRUE(Archive::open(disk));
  fill_and_check(disk);
}

TEST_F(ArchiveTest, BeginsAgainAtTheFirstSealOnceALostOldestIndexIsMended) {
  MemoryFileSystem disk;
  fill_and_check(disk);
  ASSERT_TRUE(disk.remove(disk.list(kIndexPrefix)->front()));
  const auto archive = open(disk);
  ASSERT_GT(archive->first(), 1);
  for (const auto& seal : history_.seals) ASSERT_TRUE(archive->put(seal.files));
  EXPECT_EQ(archive->first(), 1);
  EXPECT_EQ(open(disk)->first(), 1);
}

TEST_F(ArchiveTest, AnIndexThatCannotBeReadStillCountsItsSealsAndIsNotChanged) {
  MemoryFileSystem disk;
  fill_and_check(disk);
  disk.fail_reads(kIndexPrefix);
  EXPECT_EQ(open(disk)->last(), history_.seals.size());
  disk.fail_reads({});
  EXPECT_EQ(open(disk)->read(history_.seals.size()), history_.seals.back().files);
}

TEST_F(ArchiveTest, StillBeginsAtAMendedSealWhenTheOnlyIndexAfterItIsEmptied) {
  MemoryFileSystem disk;
  fill_and_check(disk);
  std::vector<std::string> indexes = disk.list(kIndexPrefix).value();
  for (size_t at = 0; at + 1 < indexes.size(); ++at) ASSERT_TRUE(disk.remove(indexes[at]));
  fill_and_check(disk);
  ASSERT_TRUE(disk.open(indexes.back(), Open::create));
  const auto archive = open(disk);
  EXPECT_EQ(archive->first(), 1);
  for (const auto& seal : history_.seals) ASSERT_TRUE(archive->put(seal.files));
  ASSERT_TRUE(archive->sync());
  EXPECT_EQ(archive->first(), 1);
}

TEST_F(ArchiveTest, CountsAMendedSealWhoseFirstSavingSeemedToFail) {
  MemoryFileSystem filled;
  fill_and_check(filled);
  ASSERT_TRUE(filled.remove(filled.list(kIndexPrefix)->front()));
  for (size_t changes = 0; changes < 8; ++changes) {
    MemoryFileSystem disk = filled;
    const auto archive = open(disk);
    const ledger::SealNumber lost = archive->first() - 1;
    disk.fail_after(changes);
    std::ignore = archive->put(history_.seals[lost - 1].files);
    disk.fail_after(UINT64_MAX);
    ASSERT_TRUE(archive->put(history_.seals[lost - 1].files));
    EXPECT_EQ(archive->first(), lost) << changes;
  }
}

}  // namespace
}  // namespace pledger::store
