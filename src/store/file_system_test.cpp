#include "store/file_system.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/descriptor.h"
#include "base/files.h"
#include "base/temp_dir.h"
#include "store/checked_file.h"
#include "store/identity.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "store/new_folder.h"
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

TEST(FileSystem, ARenewedFolderKeepsItsSoundFilesAndLeavesTheRuinedBehind) {
  const TempDir temp;
  const std::filesystem::path data = temp.path() / "data";
  const std::vector<std::string> sound{"sound"};
  const std::vector<std::string> ruined{"ruined"};
  ASSERT_TRUE(write_file(data / "sound", as_bytes("kept")));
  std::filesystem::permissions(data, std::filesystem::perms::owner_all);
  std::filesystem::create_directory_symlink(data, temp.path() / "link");
  const Descriptor folder(::open(data.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  for (const char* name : {"data.damaged-1", "data.damaged-2"}) {
    ASSERT_TRUE(write_file(data / "ruined", as_bytes("lost")));
    const auto aside = renew_folder(temp.path() / "link", folder.get(), sound, ruined).value();
    EXPECT_EQ(aside.filename(), name);
    EXPECT_EQ(view_folder(aside).value()->list(""), ruined);
    EXPECT_EQ(read_text_file(aside / "ruined"), "lost");
    EXPECT_EQ(read_text_file(data / "sound"), "kept");
    EXPECT_EQ(read_text_file(data / "ruined"), "");
    EXPECT_EQ(std::filesystem::status(data).permissions(), std::filesystem::perms::owner_all);
    EXPECT_EQ(open_folder(data).error().code, "folder_in_use");
  }
}

TEST(FileSystem, AFileThatWasSetAsideIsLookedAtOnlyIfTheFolderMustBeRenewed) {
  const TempDir temp;
  const std::filesystem::path data = temp.path() / "data";
  const auto disk = open_folder(data).value();
  {
    const pledger::testing::RuinedInode ruin(data / "damaged-000000000001-log-000000000001");
    EXPECT_TRUE(disk->empty_ruined_files());
    EXPECT_EQ(ruin.looks(), 0);
  }
  const pledger::testing::RuinedInode ruin(data / "log-000000000002");
  EXPECT_TRUE(disk->empty_ruined_files());
  EXPECT_EQ(read_whole(*disk, "log-000000000002"), Bytes());
  EXPECT_EQ(disk->list("").value().size(), 2);
}

// No folder can be made beside it, and its files could not move out of a mount point either.
TEST(FileSystem, AFolderThatMustStayInItsPlaceIsRenewedWithin) {
  const TempDir temp;
  const std::filesystem::path data = std::filesystem::canonical(temp.path()) / "data";
  ASSERT_TRUE(write_file(data / "snapshot", as_bytes("kept")));
  ASSERT_TRUE(write_file(data / "lost+found" / "file", {}));
  ASSERT_TRUE(write_file(data / "renewed.draft" / "snapshot", as_bytes("left by a crash")));
  auto disk = open_folder(data).value();
  {
    pledger::testing::RuinedInode ruin(data / "ruined");
    ruin.refuse_folders_at(data.string() + ".");
    ASSERT_TRUE(disk->empty_ruined_files());
    ASSERT_EQ(read_whole(*disk, "ruined"), Bytes());
    EXPECT_EQ(disk->list("").value(), (std::vector<std::string>{"ruined", "snapshot"}));
    EXPECT_EQ(open_folder(data).error().code, "folder_in_use");
    ASSERT_TRUE(replace_whole(*disk, "ruined", as_bytes("mended")));
    EXPECT_EQ(as_text(read_whole(*view_folder(data).value(), "ruined").value()), "mended");
    EXPECT_FALSE(exists(data / "snapshot"));
  }
  disk.reset();
  ASSERT_TRUE(write_file(data / "ruined", as_bytes("brought back by fsck")));
  disk = open_folder(data).value();
  EXPECT_EQ(as_text(read_whole(*disk, "ruined").value()), "mended");

  const pledger::testing::RuinedInode second(data / kRenewedFolder / "ruined");
  ASSERT_TRUE(disk->empty_ruined_files());
  EXPECT_EQ(read_whole(*view_folder(data).value(), "ruined"), Bytes());
  EXPECT_EQ(as_text(read_whole(*disk, "snapshot").value()), "kept");
}

TEST(FileSystem, TheOperatorsFilesKeepTheirPathsWhenAFolderIsRenewedWithin) {
  const TempDir temp;
  const std::filesystem::path data = std::filesystem::canonical(temp.path()) / "data";
  const std::array theirs{"genesis", "log-of-repairs-2027", "snapshot.tar"};
  for (const char* name : theirs) ASSERT_TRUE(write_file(data / name, as_bytes("theirs")));
  ASSERT_TRUE(write_file(data / "log-000000000001", as_bytes("kept")));
  {
    const auto disk = open_folder(data).value();
    pledger::testing::RuinedInode ruin(data / "ruined");
    ruin.refuse_folders_at(data.string() + ".");
    ASSERT_TRUE(disk->empty_ruined_files());
  }
  EXPECT_FALSE(exists(data / "log-000000000001"));
  ASSERT_TRUE(open_folder(data));
  for (const char* name : theirs) EXPECT_EQ(read_text_file(data / name), "theirs");
}

TEST(FileSystem, WhatACrashLeftOfARenewalWithinIsRemovedAtTheNextStart) {
  const TempDir temp;
  const std::filesystem::path data = temp.path() / "data";
  ASSERT_TRUE(write_file(data / "renewed.draft-1" / "identity", {}));
  ASSERT_TRUE(write_file(data / "identity", as_bytes("kept")));
  ASSERT_TRUE(open_folder(data));
  EXPECT_FALSE(exists(data / "renewed.draft-1"));

  create_directory(data / kRenewedFolder);
  create_hard_link(data / "identity", data / kRenewedFolder / "identity");
  ASSERT_TRUE(write_file(data / kRenewedFolder / "checkpoint", {}));
  ASSERT_TRUE(write_file(data / "checkpoint", as_bytes("the only copy")));
  const auto disk = open_folder(data).value();
  EXPECT_FALSE(exists(data / "identity"));
  EXPECT_EQ(as_text(read_whole(*disk, "identity").value()), "kept");
  EXPECT_EQ(read_text_file(data / "checkpoint"), "the only copy");
}

// A folder that is not empty stands for the link to a damaged inode.
TEST(FileSystem, ADraftThatCannotBeRemovedDoesNotPreventARenewalWithin) {
  const TempDir temp;
  const std::filesystem::path data = std::filesystem::canonical(temp.path()) / "data";
  ASSERT_TRUE(write_file(data / "renewed.draft-1" / "stuck" / "file", {}));
  const auto disk = open_folder(data).value();
  ASSERT_TRUE(exists(data / "renewed.draft-1"));
  pledger::testing::RuinedInode ruin(data / "ruined");
  ruin.refuse_folders_at(data.string() + ".");
  ASSERT_TRUE(disk->empty_ruined_files());
  EXPECT_EQ(read_whole(*disk, "ruined"), Bytes());
}

TEST(FileSystem, ADamagedInodeOnADiskThatTurnedReadOnlyIsRefusedWithTheRunbooksStep) {
  const TempDir temp;
  const std::filesystem::path data = temp.path() / "data";
  ASSERT_TRUE(write_file(data / "sound", as_bytes("kept")));
  const auto disk = open_folder(data).value();
  pledger::testing::RuinedInode ruin(data / "log-000000000001");
  ruin.refuse_folders_at("");
  const Result<> emptied = disk->empty_ruined_files();
  ASSERT_FALSE(emptied);
  for (const char* words : {"log-000000000001", "Read-only", "\"A damaged file system\""}) {
    EXPECT_NE(emptied.error().message.find(words), std::string::npos) << words;
  }
  EXPECT_EQ(disk->list("").value(), (std::vector<std::string>{"log-000000000001", "sound"}));
}

TEST(FileSystem, AnInodeThatCannotBeReadIsKeptSinceThatMayPass) {
  const TempDir temp;
  const std::filesystem::path data = temp.path() / "data";
  const auto disk = open_folder(data).value();
  const pledger::testing::RuinedInode ruin(data / "log-000000000001", EIO);
  ASSERT_TRUE(disk->empty_ruined_files());
  EXPECT_GT(ruin.looks(), 0);
  EXPECT_FALSE(read_whole(*disk, "log-000000000001"));
  EXPECT_EQ(view_folder(temp.path()).value()->list("").value().size(), 1);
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
