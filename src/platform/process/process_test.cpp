#include "process/process.h"

#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "base/files.h"
#include "base/temp_dir.h"
#include "testing/eventually.h"

namespace pledger::process {
namespace {

TEST(Process, OutlivesTheThreadThatStartedItAndIsFoundAgainByItsFile) {
  const TempDir folder;
  const auto log = folder.path() / "log";
  const Process started =
      std::async(std::launch::async, [&] {
        Process child =
            Process::spawn({"sh", "-c", "echo hello; exec sleep 600"}, log, Tie::dies_with_us)
                .value();
        EXPECT_TRUE(testing::eventually([&] { return end_of_log(log) == "hello\n"; }));
        return child;
      }).get();
  ASSERT_TRUE(started.save(folder.path() / "pid"));
  const Process found = Process::load(folder.path() / "pid").value();
  EXPECT_TRUE(found.is_alive());
  found.signal(SIGSTOP);
  found.kill();
  EXPECT_FALSE(started.is_alive());
}

TEST(Process, AnOldFileDoesNotNameALaterProcessWithTheSameId) {
  const TempDir folder;
  ASSERT_TRUE(write_file(folder.path() / "pid", as_bytes(std::to_string(getpid()) + "\n1\n")));
  EXPECT_FALSE(Process::load(folder.path() / "pid").value().is_alive());
}

}  // namespace
}  // namespace pledger::process
