#include "base/cores.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "base/files.h"
#include "base/temp_dir.h"

namespace pledger {
namespace {

constexpr const char* kVersion2Mount =
    "30 25 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 none rw\n";

class Cores : public ::testing::Test {
 protected:
  void write(const std::string& file, const std::string& text) {
    ASSERT_TRUE(write_file(root_.path() / file, as_bytes(text)));
  }
  std::optional<double> quota() const { return cpu_quota(root_.path()); }
  std::optional<uint64_t> memory() const { return memory_limit_bytes(root_.path()); }

 private:
  TempDir root_;
};

TEST_F(Cores, TheAffinityMaskLimitsThem) {
  std::jthread([] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    EXPECT_EQ(usable_cores(), 1U);
  }).join();
}

TEST_F(Cores, TheTightestQuotaAboveAVersion2CgroupCounts) {
  write("proc/self/mountinfo", kVersion2Mount);
  write("proc/self/cgroup", "0::/pods/pod:7/wallet\n");
  write("sys/fs/cgroup/pods/pod:7/wallet/cpu.max", "max 100000\n");
  EXPECT_EQ(quota(), std::nullopt);
  write("sys/fs/cgroup/pods/cpu.max", "800000 100000\n");
  write("sys/fs/cgroup/pods/pod:7/cpu.max", "75000 50000\n");
  write("sys/fs/cgroup/pods/neighbour/cpu.max", "1000 100000\n");
  EXPECT_EQ(quota(), 1.5);
}

TEST_F(Cores, AContainerWithItsOwnCgroupNamespaceHasItsQuotaAtTheTop) {
  write("proc/self/mountinfo", kVersion2Mount);
  write("proc/self/cgroup", "0::/\n");
  write("sys/fs/cgroup/cpu.max", "200000 100000\n");
  EXPECT_EQ(quota(), 2.0);
}

TEST_F(Cores, AVersion1MountMayStartAtTheContainersCgroup) {
  write("proc/self/mountinfo",
        "36 35 0:31 /docker/ab /sys/fs/cgroup/cpuset rw - cgroup cgroup rw,cpuset\n"
        "37 35 0:32 /docker/ab /sys/fs/cgroup/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n"
        "38 35 0:33 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw\n");
  write("proc/self/cgroup", "4:cpuset:/elsewhere\n3:cpu,cpuacct:/docker/ab/wallet\n0::/\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  write("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(quota(), std::nullopt);
  write("sys/fs/cgroup/cpu,cpuacct/wallet/cpu.cfs_quota_us", "400000\n");
  write("sys/fs/cgroup/cpu,cpuacct/wallet/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(quota(), 4.0);
}

TEST_F(Cores, AContainersMemoryIsLimitedUnderEitherVersion) {
  write("proc/self/mountinfo", kVersion2Mount);
  write("proc/self/cgroup", "0::/pod/validator\n");
  write("sys/fs/cgroup/pod/validator/memory.max", "max\n");
  EXPECT_EQ(memory(), std::nullopt);
  write("sys/fs/cgroup/pod/memory.max", "536870912\n");
  EXPECT_EQ(memory(), 512 << 20);

  write("proc/self/mountinfo", "36 35 0:31 / /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n");
  write("proc/self/cgroup", "3:cpu:/elsewhere\n2:memory:/pod\n");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write("sys/fs/cgroup/memory/pod/memory.limit_in_bytes", "268435456\n");
  EXPECT_EQ(memory(), 256 << 20);
}

TEST_F(Cores, ThereIsNoQuotaWithoutCgroups) { EXPECT_EQ(quota(), std::nullopt); }

}  // namespace
}  // namespace pledger
