#include "base/files.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace pledger
