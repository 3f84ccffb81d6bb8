#pragma once

#include <mutex>

#include "wallet/store/storage.h"

namespace pledger::wallet {

// Storage that forgets what was not synced when its power is cut.
class MemoryStorage final : public Storage {
 public:
  Result<> apply(const WriteBatch& batch) override;
  Result<> sync() override;
  Result<> reencode_history(std::span<const HistoryRow> rows) override;
  Result<std::optional<Bytes>> get(std::string_view table, ByteView key) override;
  Result<std::vector<Row>> list(std::string_view table, ByteView prefix) override;
  Result<std::vector<Bytes>> keys(std::string_view table, ByteView first, size_t most) override;
  Result<std::vector<Row>> range(std::string_view table, const KeyRange& keys,
                                 size_t most) override;
  Result<std::vector<HistoryRow>> history(const HistoryQuery& query) override;
  Result<> back_up(const std::filesystem::path& file) override;
  std::optional<Error> damage() const override;

  // What a restart after a power cut at this instant would find. It also serves as a backup.
  std::shared_ptr<MemoryStorage> after_power_cut() const;
  // While it is full, `apply` fails.
  void set_full(bool full);
  // From now on `get` fails for this table, as if its pages were damaged.
  void damage_table(std::string table);
  // As when new pages cannot be read back. It counts as damage from then on.
  void fail_read_in_next_sync();
  // The power fails just before the sync after these many more. Later syncs fail.
  void cut_power_after(size_t syncs);
  bool has_power() const;
  size_t syncs() const;
  size_t size_bytes() const;
  WriteBatch whole() const;  // Which would make an empty storage equal to this.

  // For tests of how work is spread.
  struct Work {
    size_t gets = 0;
    size_t history_rows = 0;   // That were read.
    size_t largest_batch = 0;  // In rows.
  };
  // Since the last call.
  Work take_work();

 private:
  struct Contents {
    std::map<std::string, std::map<Bytes, Bytes>, std::less<>> tables;
    std::vector<HistoryRow> history;

    // Returns the batch that undoes the changes to tables.
    WriteBatch apply(const WriteBatch& batch);
  };

  mutable std::mutex mutex_;
  Contents contents_;
  std::vector<WriteBatch> undo_;  // One for each unsynced batch.
  size_t syncs_ = 0;
  Work work_;
  size_t last_sync_ = std::numeric_limits<size_t>::max();
  bool has_power_ = true;
  bool full_ = false;
  std::optional<std::string> damaged_table_;
  bool has_met_damage_ = false;
  bool fails_read_in_sync_ = false;
};

}  // namespace pledger::wallet
