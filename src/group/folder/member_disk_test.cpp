#include "group/folder/member_disk.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "base/temp_dir.h"
#include "service/folder/store_file.h"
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
