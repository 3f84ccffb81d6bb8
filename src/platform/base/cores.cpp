#include "base/cores.h"

#include <absl/strings/str_split.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <vector>

namespace pledger {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

bool names(std::string_view controller, const std::string& controllers) {
  const Words all = absl::StrSplit(controllers, ',');
  return std::ranges::find(all, controller) != all.end();
}

std::vector<Words> rows_of(const fs::path& file, auto separator) {
  std::vector<Words> rows;
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    rows.push_back(absl::StrSplit(line, separator));
  }
  return rows;
}

// A line of /proc/self/cgroup is "ID:CONTROLLERS:PATH". Version 2 lists no controllers.
std::optional<fs::path> own_cgroup(const fs::path& root, std::string_view controller,
                                   bool is_version_2) {
  for (const Words& row : rows_of(root / "proc/self/cgroup", absl::MaxSplits(':', 2))) {
    if (row.size() == 3 && (is_version_2 ? row[1].empty() : names(controller, row[1])))
      return row[2];
  }
  return std::nullopt;
}

// "No quota" is "max" under version 2 and -1 under version 1.
std::optional<double> quota_of(const fs::path& cgroup, bool is_version_2) {
  double quota_us = 0;
  double period_us = 0;
  if (is_version_2) {
    std::ifstream(cgroup / "cpu.max") >> quota_us >> period_us;
  } else {
    std::ifstream(cgroup / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(cgroup / "cpu.cfs_period_us") >> period_us;
  }
  if (quota_us <= 0 || period_us <= 0) return std::nullopt;
  return quota_us / period_us;
}

// "No limit" is "max" under version 2, and a huge number under version 1.
std::optional<uint64_t> memory_limit_of(const fs::path& cgroup, bool is_version_2) {
  uint64_t bytes = 0;
  std::ifstream(cgroup / (is_version_2 ? "memory.max" : "memory.limit_in_bytes")) >> bytes;
  return bytes > 0 ? std::optional(bytes) : std::nullopt;
}

// The mount's own folder, and each one down to the process's cgroup. A container's mount starts
// at the container's cgroup, `mounted`, and not at the top of the hierarchy.
std::vector<fs::path> folders_down_to(const fs::path& cgroup, const fs::path& mounted,
                                      const fs::path& mount_point) {
  std::vector<fs::path> folders{mount_point};
  for (const fs::path& step : cgroup.lexically_relative(mounted)) {
    if (step == "..") return {};
    folders.push_back(folders.back() / step);
  }
  return folders;
}

unsigned cores_in_affinity_mask() {
  std::array<cpu_set_t, 8> mask{};  // One cpu_set_t is too small for a host of over 1,024 cores.
  if (sched_getaffinity(0, sizeof mask, mask.data()) != 0) return 1;
  return CPU_COUNT_S(sizeof mask, mask.data());
}

// The least that `limit_of(folder, is_version_2)` gives for the process's cgroup or one above it.
template <class Limit>
std::optional<Limit> tightest_limit(const fs::path& root, std::string_view controller,
                                    std::optional<Limit> (*limit_of)(const fs::path&, bool)) {
  std::optional<Limit> tightest;
  // proc(5): the fourth and fifth fields are the mount's root and its mount point, and the last
  // three are its type, its source and its options.
  for (const Words& mount : rows_of(root / "proc/self/mountinfo", ' ')) {
    if (mount.size() < 10) continue;
    const std::string& type = mount[mount.size() - 3];
    const bool is_version_2 = type == "cgroup2";
    if (!is_version_2 && (type != "cgroup" || !names(controller, mount.back()))) continue;
    const auto cgroup = own_cgroup(root, controller, is_version_2);
    if (!cgroup) continue;
    const fs::path mount_point = root / fs::path(mount[4]).relative_path();
    for (const fs::path& folder : folders_down_to(*cgroup, mount[3], mount_point)) {
      const auto limit = limit_of(folder, is_version_2);
      if (limit && (!tightest || *limit < *tightest)) tightest = limit;
    }
  }
  return tightest;
}

}  // namespace

std::optional<double> cpu_quota(const fs::path& root) {
  return tightest_limit(root, "cpu", quota_of);
}

std::optional<uint64_t> memory_limit_bytes(const fs::path& root) {
  return tightest_limit(root, "memory", memory_limit_of);
}

unsigned usable_cores() {
  const double in_mask = cores_in_affinity_mask();
  return static_cast<unsigned>(std::min(in_mask, std::ceil(cpu_quota().value_or(in_mask))));
}

}  // namespace pledger
