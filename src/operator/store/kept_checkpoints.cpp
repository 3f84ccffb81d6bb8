#include "store/kept_checkpoints.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/names.h"

namespace pledger::store {

Result<> set_checkpoint_aside(FileSystem& disk) {
  const auto in_use = disk.list(kCheckpointName);
  PLEDGER_TRY(in_use);
  if (!std::ranges::count(*in_use, kCheckpointName)) return {};
  const auto kept = list_own(disk, kKeptCheckpointPrefix);
  PLEDGER_TRY(kept);
  if (!kept->empty()) return disk.remove(kCheckpointName);
  const auto runs = list_numbers(disk, kRunPrefix);
  PLEDGER_TRY(runs);
  const std::string name =
      numbered_name(kKeptCheckpointPrefix, (runs->empty() ? 0 : runs->back()) + 1);
  spdlog::warn("the checkpoint is kept as {} until it can be used again or is replaced", name);
  return disk.rename(kCheckpointName, name);
}

Result<> remove_checkpoints(FileSystem& disk) {
  PLEDGER_TRY(remove_all(disk, kKeptCheckpointPrefix));
  return remove_all(disk, kCheckpointName);
}

Result<NullifierCheckpoint> load_kept_checkpoint(FileSystem& disk, uint64_t number) {
  const std::string name = numbered_name(kKeptCheckpointPrefix, number);
  auto kept = NullifierCheckpoint::load(disk, name);
  // Another run may have been given such a number since.
  const auto is_foreign = [&](const RunLabel& label) { return label.number >= number; };
  if (kept && std::ranges::any_of(kept->runs, is_foreign)) return damaged(name);
  return kept;
}

Result<> take_checkpoint_back(FileSystem& disk, uint64_t number) {
  const std::string name = numbered_name(kKeptCheckpointPrefix, number);
  spdlog::info("{} can be used again, and is taken back", name);
  PLEDGER_TRY(disk.rename(name, kCheckpointName));
  return disk.sync_names();
}

Result<uint64_t> first_free_run(FileSystem& disk) {
  return list_numbers(disk, kKeptCheckpointPrefix).map([](const std::vector<uint64_t>& kept) {
    return (kept.empty() ? 0 : kept.back()) + 1;
  });
}

Result<uint64_t> first_unused_run(FileSystem& disk) {
  const auto runs = list_numbers(disk, kRunPrefix);
  PLEDGER_TRY(runs);
  return first_free_run(disk).map([&](uint64_t first_free) {
    return std::max(first_free, (runs->empty() ? 0 : runs->back()) + 1);
  });
}

Result<> remove_other_runs(FileSystem& disk, std::span<const RunLabel> listed) {
  auto numbers = list_numbers(disk, kRunPrefix);
  PLEDGER_TRY(numbers);
  const auto first_free = first_free_run(disk);
  PLEDGER_TRY(first_free);
  absl::flat_hash_set<uint64_t> needed;
  for (const RunLabel& label : listed) needed.insert(label.number);
  std::erase_if(*numbers,
                [&](uint64_t number) { return number < *first_free || needed.contains(number); });
  // Or a crash could bring back an older checkpoint, which needs them.
  if (!numbers->empty()) PLEDGER_TRY(disk.sync_names());
  for (const uint64_t number : *numbers) {
    PLEDGER_TRY(disk.remove(numbered_name(kRunPrefix, number)));
  }
  return {};
}

}  // namespace pledger::store
