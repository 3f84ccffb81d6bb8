#include "discovery/discovery.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "base/temp_dir.h"
#include "testing/captured_log.h"

namespace pledger::discovery {
namespace {

TEST(Discovery, ALaterReleasesListIsNotPassedOverInSilence) {
  const TempDir folder;
  const std::filesystem::path file = folder.path() / "validator-set";
  const testing::CapturedLog log;
  load_set({}, file);
  EXPECT_EQ(log.count("install the newest release"), 0);
  ASSERT_TRUE(write_file(file, Bytes(9, 99)));
  load_set({}, file);
  EXPECT_EQ(log.count("install the newest release"), 1);
}

}  // namespace
}  // namespace pledger::discovery
