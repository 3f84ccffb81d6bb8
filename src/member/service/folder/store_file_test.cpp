#include "service/folder/store_file.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "base/temp_dir.h"
#include "service/clerks/provenance.h"
#include "service/folder/seed_file.h"
#include "testing/ruined_inode.h"
#include "wallet/store/leftover_log.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;

// Stores with no provenance, made as release 0.1 made them.
class UnmarkedStore : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write_file(live / kSeedFile, as_bytes("encrypted"), Access::owner_only));
    ASSERT_TRUE(write_file(backup / kSeedFile, as_bytes("encrypted"), Access::owner_only));
    ASSERT_TRUE(open_storage(live, seed).value()->back_up(backup / kStoreFile));
  }
  bool is_put_back(const fs::path& data) const {
    return Provenance::load(*open_storage(data, seed).value())->stage ==
           Provenance::Stage::put_back;
  }

  TempDir folder;
  fs::path live = folder.path() / "data";
  fs::path backup = folder.path() / "backup";
  notes::Seed seed = notes::random_seed();
};

TEST_F(UnmarkedStore, ABackupIsKnownAndStaysKnown) {
  EXPECT_TRUE(is_put_back(backup));
  fs::permissions(backup / kStoreFile, fs::perms::group_read, fs::perm_options::add);
  EXPECT_TRUE(is_put_back(backup));
}

TEST_F(UnmarkedStore, OneThatHasBeenInUseIsNotTakenForABackupEvenIfItIsPrivate) {
  fs::permissions(live / kStoreFile, fs::perms::owner_read | fs::perms::owner_write);
  fs::last_write_time(live / kSeedFile,
                      fs::last_write_time(live / kSeedFile) - std::chrono::hours(1));
  EXPECT_FALSE(is_put_back(live));
}

TEST_F(UnmarkedStore, OnceTheWalletHasBeenUpgradedAnyIsKnown) {
  fs::permissions(live / kStoreFile, fs::perms::group_read, fs::perm_options::add);
  ASSERT_TRUE(write_generation(live / "", 1));
  EXPECT_TRUE(is_put_back(live));
}

TEST_F(UnmarkedStore, AGenerationThatCannotBeReadIsNotTakenForNone) {
  const fs::path file = folder.path() / "data.generation";
  for (const Bytes& content : {encode_versioned(2, uint64_t{9}), Bytes{1, 9}}) {
    ASSERT_TRUE(write_file(file, content));
    const auto storage = open_storage(live, seed);
    ASSERT_FALSE(storage);
    EXPECT_NE(storage.error().message.find(file), std::string::npos);
  }
}

class BackupsChecksum : public ::testing::Test {
 protected:
  // Returns the store of a backup that is made once the only row has this value.
  Bytes back_up_with(uint8_t value) const {
    fs::create_directory(live);
    const auto storage = open_storage(live, seed).value();
    EXPECT_TRUE(storage->apply_and_sync({.tables = {{"table", {{Bytes{1}, Bytes{value}}}}}}));
    EXPECT_TRUE(storage->back_up(file));
    EXPECT_TRUE(finish_backup(backup, seed));
    return read_file(file).value();
  }

  TempDir folder;
  fs::path live = folder.path() / "data";
  fs::path backup = folder.path() / "backup";
  fs::path file = backup / kStoreFile;
  notes::Seed seed = notes::random_seed();
};

TEST_F(BackupsChecksum, ABackupWithAPageOfAnEarlierOneFailsItsCheckAndIsNotRestored) {
  const Bytes earlier = back_up_with(1);
  const Bytes later = back_up_with(2);
  ASSERT_EQ(earlier.size(), later.size());
  ASSERT_TRUE(check_backups_store(backup, seed));
  size_t mixes = 0;
  for (size_t at = 0; at + wallet::kPageBytes <= later.size(); at += wallet::kPageBytes) {
    Bytes mixed = later;
    std::copy_n(&earlier[at], wallet::kPageBytes, &mixed[at]);
    if (mixed == later) continue;
    ++mixes;
    ASSERT_TRUE(write_file(file, mixed));
    EXPECT_FALSE(check_backups_store(backup, seed)) << at;
    EXPECT_FALSE(open_storage(backup, seed)) << at;
    EXPECT_TRUE(read_file(file).value() == mixed) << at;
  }
  EXPECT_GE(mixes, 2);
}

TEST_F(BackupsChecksum, OneThatWasCopiedOverAnotherInPartFailsItsCheck) {
  const Bytes earlier = back_up_with(1);
  const Bytes later = back_up_with(2);
  // An earlier release's backup ends with its last page.
  for (const size_t size : {earlier.size(), earlier.size() - earlier.size() % wallet::kPageBytes}) {
    Bytes mixed = to_bytes(ByteView(earlier).first(size));
    std::copy_n(later.begin(), wallet::kPageBytes, mixed.begin());
    ASSERT_TRUE(write_file(file, mixed));
    EXPECT_FALSE(check_backups_store(backup, seed)) << size;
  }
}

TEST_F(BackupsChecksum, AMixOfTwoThatHaveNoneIsNotRestored) {
  const Bytes earlier = back_up_with(1);
  Bytes mixed = back_up_with(2);
  mixed.resize(mixed.size() - mixed.size() % wallet::kPageBytes);
  std::copy_n(earlier.begin(), wallet::kPageBytes, mixed.begin());
  ASSERT_TRUE(write_file(file, mixed));
  EXPECT_FALSE(open_storage(backup, seed).has_value());
}

TEST_F(BackupsChecksum, ItIsGoneOnceTheBackupIsAWalletsStore) {
  back_up_with(1);
  const fs::path killed = folder.path() / "killed";
  {
    const auto restored = open_storage(backup, seed).value();
    EXPECT_EQ(fs::file_size(file) % wallet::kPageBytes, 0);
    EXPECT_EQ(restored->get("table", Bytes{1}).value(), Bytes{1});
    ASSERT_TRUE(restored->apply_and_sync({.tables = {{"table", {{Bytes{1}, Bytes{2}}}}}}));
    fs::copy(backup, killed);
  }
  for (const fs::path& data : {backup, killed}) {
    EXPECT_EQ(open_storage(data, seed).value()->get("table", Bytes{1}).value(), Bytes{2});
  }
}

TEST(StoreFile, OneWithADamagedInodeIsNotCalledMissing) {
  for (const int error : {EUCLEAN, EIO}) {
    const TempDir data;
    const pledger::testing::RuinedInode ruin(data.path() / kStoreFile, error);
    EXPECT_NE(check_store_is_there(data.path()).error().message.find("fsck"), std::string::npos);
  }
}

TEST(StoreFile, AMemberWhoseKeysHaveADamagedInodeIsNotTakenForALoneWallet) {
  const TempDir data;
  const pledger::testing::RuinedInode ruin(data.path() / kMemberFile);
  const Result<> alone = check_is_alone(data.path());
  ASSERT_FALSE(alone);
  EXPECT_NE(alone.error().message.find("fsck"), std::string::npos);
}

TEST(StoreFile, LostWritesThatCannotBeRecordedAreNotForgotten) {
  const TempDir folder;
  const notes::Seed seed = notes::random_seed();
  const fs::path live = folder.path() / "live";
  const fs::path data = folder.path() / "data";
  const fs::path obstacle = folder.path() / "data.generation.draft";
  fs::create_directory(live);
  const auto running = open_storage(live, seed).value();
  ASSERT_TRUE(running->apply_and_sync({.tables = {{"table", {{Bytes{1}, Bytes{2}}}}}}));
  fs::copy(live, data);
  fs::resize_file(wallet::log_of(data / kStoreFile), 0);
  fs::create_directory(obstacle);
  ASSERT_FALSE(write_generation(data, 1));

  const auto refused = open_storage(data, seed);
  ASSERT_FALSE(refused);
  EXPECT_NE(refused.error().message.find("has lost its last writes"), std::string::npos);
  fs::remove(obstacle);
  EXPECT_EQ(Provenance::load(*open_storage(data, seed).value())->stage,
            Provenance::Stage::put_back);
}

}  // namespace
}  // namespace pledger::service
