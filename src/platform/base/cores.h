// The cores and memory that this process can really use, which in a container are less than its
// host has.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace pledger {

// The cores in the affinity mask, or the CPU quota rounded up if that is less. At least 1.
unsigned usable_cores();

// The tightest CPU quota, in cores, of this process's cgroup and of those above it, under cgroup
// version 1 or 2. `root` stands for "/", so that a test can supply its own /proc and /sys.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");
// Likewise, the tightest limit on its memory.
std::optional<uint64_t> memory_limit_bytes(const std::filesystem::path& root = "/");

}  // namespace pledger
