#pragma once

#include "group/disk.h"
#include "notes/keys.h"

namespace pledger::group {

inline constexpr const char* kLogFolder = "group";  // Within the wallet's data.

// Where a store is, and how its key is applied.
struct StoreFile {
  std::filesystem::path path;
  std::function<Result<std::shared_ptr<wallet::Storage>>()> open;
  std::function<Result<>(const std::filesystem::path&)> check;  // Every page, also of a copy.
};

// All but the first are only for a group with side stores, and are as in Disk.
struct StoreLayout {
  StoreFile main;
  std::function<StoreFile(ByteView)> side{};
  std::function<Result<>(ByteView)> set_aside{};
  std::function<Result<>(std::span<const SideRecord>)> set_aside_all_but{};
};

StoreLayout stores_of_wallet(const std::filesystem::path& data, const notes::Seed& seed);

// The stores and the log in a data folder. Fails with `in_use` while the member runs.
// It refuses a main store that has a damaged inode, and names the runbook's step.
Result<std::unique_ptr<Disk>> open_member_disk(const std::filesystem::path& data,
                                               StoreLayout stores);
inline Result<std::unique_ptr<Disk>> open_member_disk(const std::filesystem::path& data,
                                                      const notes::Seed& seed) {
  return open_member_disk(data, stores_of_wallet(data, seed));
}

}  // namespace pledger::group
