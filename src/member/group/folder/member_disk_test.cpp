#include "group/folder/member_disk.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "base/temp_dir.h"
#include "service/folder/seed_file.h"
#include "service/folder/store_file.h"
#include "store/checked_file.h"
#include "store/file_system.h"
#include "store/names.h"
#include "testing/ruined_inode.h"
#include "wallet/testing/old_draws.h"

namespace pledger::group {
namespace {

TEST(MemberDisk, ACopyFromAMemberOfAnOlderReleaseHasItsOldRowsRewritten) {
  const TempDir giver;
  const TempDir taker;
  const notes::Seed seed = notes::random_seed();
  const auto disk = open_member_disk(taker.path(), seed).value();
  ASSERT_TRUE(disk->open_store());

  const auto given = service::open_store_file(giver.path(), seed).value();
  ASSERT_TRUE(given->apply_and_sync(wallet::old_draws(300)));
  ASSERT_TRUE(given->back_up(taker.path() / kLogFolder / kCopyTaken));
  ASSERT_TRUE(disk->adopt_copy());

  const auto found = disk->open_store()
                         .value()
                         ->history({.containing = {{"INV-17\n"}}})
                         .and_then(wallet::from_rows);
  ASSERT_EQ(found.value().size(), 1);
  EXPECT_EQ(found->front().approver, "bo");
}

TEST(MemberDisk, AStoreThatIsTooDamagedToOpenIsSetAside) {
  for (const size_t page : {0, 1}) {
    const TempDir data;
    const notes::Seed seed = notes::random_seed();
    const GroupId group{{1}};
    ASSERT_TRUE(found_store(*service::open_store_file(data.path(), seed).value(), group));
    const auto store = data.path() / service::kStoreFile;
    Bytes bytes = read_file(store).value();
    bytes.at(page * 4096 + 1000) ^= 1;
    ASSERT_TRUE(write_file(store, bytes));

    const auto storage = open_member_disk(data.path(), seed).value()->open_store();
    ASSERT_TRUE(storage) << page;
    EXPECT_EQ(Applied::load(**storage, group).value().point.index, 0);
    EXPECT_EQ(read_file(data.path() / "wallet.db.damaged"), bytes);
  }
}

TEST(MemberDisk, AStoreThatWasSetAsideIsNeverOverwritten) {
  const TempDir data;
  const notes::Seed seed = notes::random_seed();
  const auto store = data.path() / service::kStoreFile;
  std::map<std::string, Bytes> kept;
  for (const char* name : {"wallet.db.damaged", "wallet.db.damaged-2", "wallet.db.damaged-3"}) {
    ASSERT_TRUE(found_store(*service::open_store_file(data.path(), seed).value(), GroupId{{1}}));
    Bytes& bytes = kept[name] = read_file(store).value();
    bytes.at(1000) ^= 1;
    ASSERT_TRUE(write_file(store, bytes));
    ASSERT_TRUE(open_member_disk(data.path(), seed).value()->open_store());
  }
  for (const auto& [name, bytes] : kept) EXPECT_EQ(read_file(data.path() / name), bytes);
}

TEST(MemberDisk, AStoreIsOpenedAgainOnlyOnceEveryPageReadsWhole) {
  const TempDir data;
  const notes::Seed seed = notes::random_seed();
  const auto disk = open_member_disk(data.path(), seed).value();
  ASSERT_TRUE(disk->open_store().value()->apply_and_sync(wallet::old_draws(300)));
  ASSERT_TRUE(disk->open_store_if_whole());
  const auto store = data.path() / service::kStoreFile;
  const Bytes whole = read_file(store).value();
  Bytes bad = whole;
  bad[bad.size() / 2] ^= 1;
  ASSERT_TRUE(write_file(store, bad));
  EXPECT_FALSE(disk->open_store_if_whole());
  EXPECT_EQ(read_file(store), bad);
  ASSERT_TRUE(write_file(store, whole));
  EXPECT_TRUE(disk->open_store_if_whole());
}

TEST(MemberDisk, OneWhoseStoreHasADamagedInodeAsksForFsckAndThenGoesOnWithItsLog) {
  for (const char* name : {"wallet.db", "wallet.db-wal"}) {
    const TempDir home;
    const auto data = home.path() / "data";
    const notes::Seed seed = notes::random_seed();
    const GroupId group{{1}};
    ASSERT_TRUE(found_log(open_member_disk(data, seed).value()->folder(), group));
    ASSERT_TRUE(found_store(*service::open_store_file(data, seed).value(), group));
    ASSERT_TRUE(write_file(data / service::kMemberFile, as_bytes("its keys")));
    {
      const pledger::testing::RuinedInode ruin(data / name);
      const auto refused = open_member_disk(data, seed);
      ASSERT_FALSE(refused);
      EXPECT_NE(refused.error().message.find("\"A damaged file system\""), std::string::npos);
    }
    std::filesystem::remove(data / name);

    const auto disk = open_member_disk(data, seed).value();
    const auto storage = disk->open_store();
    ASSERT_TRUE(storage) << name;
    EXPECT_EQ(Applied::load(**storage, group).value().point.index,
              std::string_view(name) == service::kStoreFile ? 0 : kFounding.index);
    order::Saved saved;
    ASSERT_TRUE(open_log(disk->folder(), group, 1000, saved));
    EXPECT_FALSE(saved.hard_state.blank);
    EXPECT_EQ(read_text_file(data / service::kMemberFile), "its keys");
    EXPECT_EQ(open_member_disk(data, seed).error().code, "in_use");
  }
}

TEST(MemberDisk, ACopyIsTakenInALogFolderThatWasRenewedWithin) {
  const TempDir giver;
  const TempDir taker;
  const notes::Seed seed = notes::random_seed();
  std::filesystem::create_directories(taker.path() / kLogFolder / store::kRenewedFolder);
  const auto disk = open_member_disk(taker.path(), seed).value();
  const auto given = service::open_store_file(giver.path(), seed).value();
  ASSERT_TRUE(found_store(*given, GroupId{{1}}));
  ASSERT_TRUE(disk->write_copy(*given));
  ASSERT_TRUE(disk->folder().rename(kCopyToGive, kCopyTaken));
  ASSERT_TRUE(disk->check_copy_taken());
  ASSERT_TRUE(disk->adopt_copy());
  EXPECT_EQ(Applied::load(*disk->open_store().value(), GroupId{{1}}).value().point, kFounding);
}

TEST(MemberDisk, OneThatHasLostItsLogAndTheMarkOfItIsBlank) {
  const TempDir data;
  const GroupId group{{1}};
  const auto disk = open_member_disk(data.path(), notes::random_seed()).value();
  ASSERT_TRUE(found_log(disk->folder(), group));
  order::Saved saved;
  ASSERT_TRUE(open_log(disk->folder(), group, 1000, saved));
  EXPECT_FALSE(saved.hard_state.blank);

  ASSERT_TRUE(store::remove_all(disk->folder(), store::kLogPrefix));
  ASSERT_TRUE(store::remove_all(disk->folder(), store::kNewestLogPrefix));
  ASSERT_TRUE(open_log(disk->folder(), group, 1000, saved));
  EXPECT_TRUE(saved.hard_state.blank);
}

TEST(MemberDisk, AnEmptiedFolderSaysWhatToDo) {
  const TempDir data;
  service::Config config;
  config.data = data.path();
  EXPECT_NE(service::load_seed(config).error().message.find("group replace"), std::string::npos);
}

TEST(MemberDisk, ACopyWithADamagedPageFailsItsCheck) {
  const TempDir giver;
  const TempDir taker;
  const notes::Seed seed = notes::random_seed();
  const auto disk = open_member_disk(taker.path(), seed).value();
  const auto given = service::open_store_file(giver.path(), seed).value();
  ASSERT_TRUE(given->apply_and_sync(wallet::old_draws(300)));
  const auto copy = taker.path() / kLogFolder / kCopyTaken;
  ASSERT_TRUE(given->back_up(copy));
  EXPECT_TRUE(disk->check_copy_taken());

  Bytes bytes = read_file(copy).value();
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_TRUE(write_file(copy, bytes));
  EXPECT_FALSE(disk->check_copy_taken());
}

}  // namespace
}  // namespace pledger::group
