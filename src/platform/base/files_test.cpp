#include "base/files.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/temp_dir.h"

namespace pledger {
namespace {

TEST(Files, AWriteThatFailsKeepsTheOldFileAndLeavesNoDraft) {
  const TempDir temp;
  const auto file = temp.path() / "new" / "folders" / "file";
  ASSERT_TRUE(write_file(file, as_bytes("old")));
  const auto failing = []() -> Result<ByteView> { return fail("io", "no room"); };
  EXPECT_FALSE(write_file_in_parts(file, failing, Access::owner_only));
  EXPECT_EQ(read_text_file(file).value(), "old");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(file.parent_path()), {}), 1);
}

TEST(Files, APipeOrAStandardStreamIsNotReplacedByAFile) {
  namespace fs = std::filesystem;
  const TempDir temp;
  ASSERT_EQ(::mkfifo((temp.path() / "pipe").c_str(), 0600), 0);
  fs::create_symlink("/proc/self/fd/1", temp.path() / "stdout");
  for (const char* name : {"pipe", "stdout"}) {
    const Result<> written = write_file(temp.path() / name, as_bytes("text"));
    ASSERT_FALSE(written) << name;
    EXPECT_TRUE(written.error().message.ends_with("give the name of a file")) << name;
  }
  EXPECT_TRUE(fs::is_fifo(temp.path() / "pipe"));
  EXPECT_TRUE(fs::is_symlink(temp.path() / "stdout"));
}

}  // namespace
}  // namespace pledger
