#include "store/file_system.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/files.h"
#include "base/temp_dir.h"
#include "store/checked_file.h"
#include "store/identity.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "testing/ruined_inode.h"
#include "testing/seeds.h"

namespace pledger::store {
namespace {

void expect_the_contract(FileSystem& disk) {
  EXPECT_EQ(disk.open("a", Open::update).error().code, kNotFound);
  const auto file = disk.open("a", Open::create).value();
  ASSERT_TRUE(file->write(0, as_bytes("hello")));
  ASSERT_TRUE(file->write(3, as_bytes("met")));
  EXPECT_EQ(as_text(file->read(0, 6).value()), "helmet");
  EXPECT_EQ(file->read(1, 6).error().code, kDamaged);

  ASSERT_TRUE(disk.rename("a", "b2"));
  ASSERT_TRUE(replace_whole(disk, "b1", as_bytes("other")));
  EXPECT_EQ(disk.list("b").value(), (std::vector<std::string>{"b1", "b2"}));
  EXPECT_EQ(disk.open("b2", Open::create).value()->size(), 0);
  EXPECT_EQ(file->size(), 6);
  ASSERT_TRUE(disk.remove("b2"));
  ASSERT_TRUE(disk.remove("b2"));
  EXPECT_EQ(disk.list("").value().size(), 1);
  EXPECT_GT(disk.free_bytes().value(), 0);
}

TEST(FileSystem, AnOperatorsDatedFileIsNotTakenForTheStores) {
  for (const char* name : {"log-000000000001", "seals-099999999999", "checkpoint",
                           "damaged-000000000001-log-000000000007"}) {
    EXPECT_TRUE(is_stores_name(name)) << name;
  }
  for (const char* name : {"log-2027-01-07.txt", "log-20270107", "log-202701071200",
                           "log-202701071200.txt", "log-", "damaged-2027-notes", "snapshot.tar"}) {
    EXPECT_FALSE(is_stores_name(name)) << name;
  }
}

TEST(FileSystem, TheFakeAndTheRealOneAgree) {
  MemoryFileSystem fake;
  expect_the_contract(fake);
  const TempDir temp;
  expect_the_contract(*open_folder(temp.path() / "new" / "folder/").value());
}

TEST(FileSystem, AFolderThatWasRenewedWithinOpensOnItsNewestFiles) {
  const TempDir temp;
  const std::filesystem::path data = temp.path() / "data";
  ASSERT_TRUE(write_file(data / "identity", as_bytes("left behind")));
  ASSERT_TRUE(write_file(data / "renewed.draft-1" / "identity", as_bytes("left by a crash")));
  ASSERT_TRUE(write_file(data / kRenewedFolder / kRenewedFolder / "identity", as_bytes("kept")));
  const pledger::testing::RuinedInode ruin(data / "log-000000000001");
  const auto disk = open_folder(data).value();
  EXPECT_EQ(as_text(read_whole(*disk, "identity").value()), "kept");
  EXPECT_EQ(as_text(read_whole(*view_folder(data).value(), "identity").value()), "kept");
  EXPECT_EQ(open_folder(data).error().code, "folder_in_use");
  EXPECT_EQ(ruin.looks(), 0);
}

TEST(FileSystem, TheInodeOfAFileThatNothingOpensIsNotLookedAt) {
  for (const char* name : {"damaged-000000000001-log-000000000001", "snapshot.tar"}) {
    const TempDir temp;
    const pledger::testing::RuinedInode ruin(temp.path() / name);
    EXPECT_TRUE(open_folder(temp.path()));
    EXPECT_EQ(ruin.looks(), 0);
  }
}

TEST(FileSystem, ADamagedInodeIsRefusedWithTheRunbooksStep) {
  const TempDir temp;
  const std::filesystem::path data = temp.path() / "data";
  ASSERT_TRUE(write_file(data / "sound", as_bytes("kept")));
  const pledger::testing::RuinedInode ruin(data / "log-000000000001");
  const auto disk = open_folder(data);
  ASSERT_FALSE(disk);
  for (const char* words : {"log-000000000001", "fsck", "\"A damaged file system\""}) {
    EXPECT_NE(disk.error().message.find(words), std::string::npos) << words;
  }
  EXPECT_EQ(view_folder(data).value()->list("").value(),
            (std::vector<std::string>{"log-000000000001", "sound"}));
}

TEST(FileSystem, AnInodeThatCannotBeReadIsKeptSinceThatMayPass) {
  const TempDir temp;
  const pledger::testing::RuinedInode ruin(temp.path() / "log-000000000001", EIO);
  const auto disk = open_folder(temp.path()).value();
  EXPECT_GT(ruin.looks(), 0);
  EXPECT_FALSE(read_whole(*disk, "log-000000000001"));
  EXPECT_EQ(disk->list("").value().size(), 1);
}

TEST(FileSystem, BulkWritesOfAnySizeAndPlaceReadBack) {
  const TempDir temp;
  const auto disk = open_folder(temp.path()).value();
  const auto file = disk->open("bulk", Open::create).value();
  std::mt19937 random(test_seed(1));
  Bytes expected;
  for (const size_t size : {1 << 17, 4095, 1 << 16, 1, 2'500'000, 0, 70'001, 1 << 20}) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::ref(random));
    const size_t cut = random() % (size + 1);
    const std::array portions{ByteView(bytes).first(cut), ByteView(), ByteView(bytes).subspan(cut)};
    ASSERT_TRUE(file->write_bulk(expected.size(), portions));
    expected.insert(expected.end(), bytes.begin(), bytes.end());
    ASSERT_TRUE(read_whole(*disk, "bulk") == expected) << size;
  }
}

TEST(FileSystem, AFolderHasOneOwnerAndAnyNumberOfViewers) {
  const TempDir temp;
  auto owner = open_folder(temp.path()).value();
  EXPECT_EQ(open_folder(temp.path()).error().code, "folder_in_use");
  EXPECT_EQ(view_folder(temp.path()).value()->open("a", Open::create).error().code, kIoError);
  owner.reset();
  EXPECT_TRUE(open_folder(temp.path()));
}

TEST(MemoryFileSystem, APowerCutKeepsLosesOrTearsOnlyWhatWasNotSynced) {
  const Bytes synced(1000, 1);
  const Bytes unsynced(4000, 2);
  std::set<std::string> outcomes;
  for (const uint64_t seed : test_seeds(0, 49)) {
    MemoryFileSystem disk;
    ASSERT_TRUE(replace_whole(disk, "file", synced));
    const auto file = disk.open("file", Open::update).value();
    ASSERT_TRUE(file->write(synced.size(), unsynced));
    ASSERT_TRUE(disk.open("new", Open::create));
    disk.cut_power(seed);

    EXPECT_FALSE(file->sync());
    EXPECT_EQ(read_range(disk, "file", 0, synced.size()), synced);
    const auto kept = std::ranges::count(read_whole(disk, "file").value(), 2);
    outcomes.insert(kept == 0 ? "lost" : kept == 4000 ? "kept" : "torn");
    outcomes.insert(disk.open("new", Open::read) ? "named" : "unnamed");
  }
  EXPECT_EQ(outcomes.size(), 5);
}

TEST(MemoryFileSystem, ACopyRollsTheDiskBack) {
  MemoryFileSystem disk;
  ASSERT_TRUE(replace_whole(disk, "file", as_bytes("old")));
  const MemoryFileSystem image = disk;
  ASSERT_TRUE(disk.open("file", Open::update).value()->write(0, as_bytes("new")));
  disk = image;
  EXPECT_EQ(as_text(read_whole(disk, "file").value()), "old");
}

TEST(Checksum, IsCrc32c) {
  // RFC 3720, B.4: 32 zero bytes, of which the context is the first eight.
  EXPECT_EQ(checksum_of(Bytes(24), 0), 0x8a9136aa);
}

const ledger::LedgerId kLedger{{1}};

TEST(Identity, OnlyInitMakesAFreshDiskThatIsNotBlank) {
  MemoryFileSystem disk;
  ASSERT_TRUE(init_disk(disk, kLedger));
  EXPECT_FALSE(load_identity(disk, kLedger).value().blank);
  EXPECT_EQ(load_identity(disk, {}).error().code, "wrong_ledger");

  disk = {};
  EXPECT_TRUE(load_identity(disk, kLedger).value().blank);
  disk.cut_power(1);
  EXPECT_EQ(init_disk(disk, kLedger).error().code, "already_initialised");
  EXPECT_TRUE(load_identity(disk, kLedger).value().blank);
}

TEST(Identity, ADamagedOneIsBlank) {
  for (const uint64_t seed : test_seeds(0, 99)) {
    MemoryFileSystem disk;
    ASSERT_TRUE(init_disk(disk, kLedger));
    ASSERT_TRUE(disk.damage(seed));
    EXPECT_TRUE(load_identity(disk, kLedger).value().blank);
  }
}

TEST(Identity, ALaterVersionIsLeftAlone) {
  MemoryFileSystem disk;
  ASSERT_TRUE(save_checked(disk, "identity", 2, Identity{kLedger}));
  EXPECT_EQ(load_identity(disk, kLedger).error().code, "unknown_version");
}

}  // namespace
}  // namespace pledger::store
