#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/descriptor.h"
#include "base/temp_dir.h"
#include "disk/read_back.h"
#include "store/checked_file.h"
#include "store/file_system.h"

namespace pledger::store {
namespace {

class DroppedBlocks : public ::testing::Test {
 protected:
  static constexpr size_t kBlock = 4096;

  // As a thin volume leaves a block for which it had no room.
  void drop_block(size_t number) const {
    const Descriptor behind(::open((temp.path() / "file").c_str(), O_WRONLY | O_CLOEXEC));
    ASSERT_EQ(::pwrite(behind.get(), Bytes(kBlock).data(), kBlock, number * kBlock), kBlock);
  }

  const TempDir temp;
  const std::unique_ptr<FileSystem> disk = open_folder(temp.path()).value();
  std::unique_ptr<File> file = disk->open("file", Open::create).value();
};

TEST_F(DroppedBlocks, AnyOneFailsTheSyncAndEveryLaterOne) {
  const Bytes written(600 * kBlock, 7);
  for (const bool is_bulk : {false, true}) {
    for (const size_t block : {0, 1, 255, 256, 600}) {
      file = disk->open("file", Open::create).value();
      ASSERT_TRUE(is_bulk ? file->write_bulk(100, std::array{ByteView(written)})
                          : file->write(100, written));
      drop_block(block);
      const Result<> synced = file->sync();
      ASSERT_FALSE(synced) << block;
      EXPECT_EQ(synced.error().code, kDiskFull);
      EXPECT_FALSE(file->sync());
    }
  }
}

TEST_F(DroppedBlocks, SoDoesAnEarlierRecordWithAChecksumOfItsOwn) {
  const Bytes earlier = with_checksum(Bytes(17, 1));
  ASSERT_TRUE(file->write(0, with_checksum(Bytes(17, 2))));
  const Descriptor behind(::open((temp.path() / "file").c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_EQ(::pwrite(behind.get(), earlier.data(), earlier.size(), 0), std::ssize(earlier));
  EXPECT_FALSE(file->sync());
}

TEST_F(DroppedBlocks, SoDoesAFileThatEndsEarly) {
  ASSERT_TRUE(file->write(0, Bytes(3 * kBlock, 1)));
  std::filesystem::resize_file(temp.path() / "file", kBlock);
  EXPECT_FALSE(file->sync());
}

TEST_F(DroppedBlocks, AReadThatFailsIsNoPass) {
  ReadBack cannot_read(::open((temp.path() / "file").c_str(), O_WRONLY | O_CLOEXEC));
  cannot_read.remember(0, Bytes(1, 1));
  EXPECT_EQ(cannot_read.look_for(cannot_read.take()), ReadBack::Found::unreadable);
}

TEST_F(DroppedBlocks, AFileIsNotOpenedWithNoDescriptorToReadItBack) {
  // UBSan needs descriptors of its own the first time that it meets a type.
  ASSERT_TRUE(disk->open("first", Open::create));
  ASSERT_FALSE(disk->open("missing", Open::read));
  const auto next_descriptor = static_cast<rlim_t>(Descriptor(::dup(STDERR_FILENO)).get());
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit one_more{next_descriptor + 1, usual.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &one_more), 0);
  const bool has_opened = disk->open("other", Open::create).has_value();
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_FALSE(has_opened);
}

// tmpfs takes the flag too, and has nothing but the page cache.
TEST(ReadBack, AFileSystemWithNoDirectReadsSaysThatItsSyncsGoUnchecked) {
  std::string folder = "/dev/shm/pledger-XXXXXX";
  ASSERT_NE(::mkdtemp(folder.data()), nullptr);
  const auto disk = open_folder(folder).value();
  EXPECT_TRUE(disk->open("file", Open::create).value()->sync());
  EXPECT_FALSE(disk->checks_syncs());
  std::filesystem::remove_all(folder);
}

TEST_F(DroppedBlocks, WritesThatOverlapOrLeaveGapsRaiseNoFalseAlarm) {
  ASSERT_TRUE(file->write(10, Bytes(3 * kBlock, 1)));
  ASSERT_TRUE(file->write(kBlock - 5, Bytes(10, 2)));
  ASSERT_TRUE(file->write_bulk(2 * kBlock + 1, std::array{ByteView(Bytes(40 * kBlock, 3))}));
  ASSERT_TRUE(file->write(900 * kBlock, Bytes(3, 4)));
  ASSERT_TRUE(file->write(0, {}));
  EXPECT_TRUE(file->sync());
  ASSERT_TRUE(file->write(900 * kBlock + 3, Bytes(3, 5)));
  EXPECT_TRUE(file->sync());
  EXPECT_TRUE(file->sync());
}

}  // namespace
}  // namespace pledger::store
