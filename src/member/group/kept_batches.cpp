#include "group/kept_batches.h"

#include <fmt/format.h>

#include "store/checked_file.h"

namespace pledger::group {
namespace {

constexpr uint8_t kKeptBatchesVersion = 1;

struct KeptBatch {
  order::Point point;
  Bytes encrypted;
};
struct KeptBatches {
  order::Index follows = 0;
  std::vector<KeptBatch> batches;
};

std::string prefix_of_kept(StoreId store) { return fmt::format("side-kept-{:016x}-", store); }

// These sort as the entries of their last batches do.
std::string name_of_kept(StoreId store, order::Index last) {
  return store::numbered_name(prefix_of_kept(store), last);
}

}  // namespace

Result<> keep_batches(store::FileSystem& folder, StoreId store, order::Index follows,
                      std::span<const Step> batches) {
  KeptBatches kept{follows};
  for (const Step& step : batches) kept.batches.push_back({step.point, step.encrypted});
  return store::save_checked(folder, name_of_kept(store, batches.back().point.index),
                             kKeptBatchesVersion, kept);
}

Result<Applied> apply_kept_batches(store::FileSystem& folder, StoreId store,
                                   wallet::Storage& storage, const crypto::Key& key,
                                   Applied applied) {
  const auto names = folder.list(prefix_of_kept(store));
  PLEDGER_TRY(names);
  for (const std::string& name : *names) {
    if (name > name_of_kept(store, applied.point.index)) {
      auto kept = store::load_checked<KeptBatches>(folder, name, kKeptBatchesVersion);
      if (!kept && !store::is_lost(kept.error())) return fail(kept.error());
      if (!kept || kept->follows > applied.point.index) continue;  // The store needs a copy.
      std::vector<Step> steps;
      for (auto& [point, encrypted] : kept->batches) {
        if (point.index > applied.point.index) steps.push_back({point, std::move(encrypted)});
      }
      const auto advanced = applied.advance(storage, key, steps);
      PLEDGER_TRY(advanced);
      applied = *advanced;
    }
    PLEDGER_TRY(storage.sync());
    PLEDGER_TRY(folder.remove(name));
  }
  return applied;
}

Result<bool> has_kept_batches(store::FileSystem& folder, StoreId store) {
  return folder.list(prefix_of_kept(store)).map([](const auto& names) { return !names.empty(); });
}

Result<> remove_kept_batches(store::FileSystem& folder, StoreId store) {
  const auto names = folder.list(prefix_of_kept(store));
  PLEDGER_TRY(names);
  for (const std::string& name : *names) PLEDGER_TRY(folder.remove(name));
  return {};
}

}  // namespace pledger::group
