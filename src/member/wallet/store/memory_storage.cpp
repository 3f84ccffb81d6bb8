#include "wallet/store/memory_storage.h"

#include <algorithm>
#include <utility>

namespace pledger::wallet {

WriteBatch MemoryStorage::Contents::apply(const WriteBatch& batch) {
  WriteBatch undo;
  for (const auto& [name, changes] : batch.tables) {
    auto& table = tables[name];
    for (const auto& [key, value] : changes) {
      auto old = table.extract(key);
      undo.tables[name][key] = old ? std::optional(std::move(old.mapped())) : std::nullopt;
      if (value) table.emplace(key, *value);
    }
  }
  if (batch.history.empty()) return undo;
  const auto rows_from = [this](uint64_t sequence) {
    return std::ranges::lower_bound(history, sequence, {}, &HistoryRow::sequence);
  };
  const uint64_t first = std::ranges::min(batch.history, {}, &HistoryRow::sequence).sequence;
  undo.history = {HistoryRow::erasing_from(first)};
  undo.history.insert(undo.history.end(), rows_from(first), history.end());
  for (const HistoryRow& row : batch.history) {
    if (row.erases()) {
      history.erase(rows_from(row.sequence), history.end());
    } else {
      history.push_back(row);
    }
  }
  return undo;
}

Result<> MemoryStorage::apply(const WriteBatch& batch) {
  const std::scoped_lock lock(mutex_);
  if (has_met_damage_) return fail(damaged_store());
  if (full_) return fail("storage", "the disk is full");
  size_t rows = batch.history.size();
  for (const auto& [name, table] : batch.tables) rows += table.size();
  work_.largest_batch = std::max(work_.largest_batch, rows);
  undo_.push_back(contents_.apply(batch));
  return {};
}

Result<> MemoryStorage::sync() {
  const std::scoped_lock lock(mutex_);
  if (syncs_ >= last_sync_) {
    has_power_ = false;
    return fail("storage", "the power is cut");
  }
  if (std::exchange(fails_read_in_sync_, false)) {
    has_met_damage_ = true;
    return fail(unreadable_store());
  }
  ++syncs_;
  undo_.clear();
  return {};
}

// It syncs first, so that a cut of power leaves the rows as they were.
Result<> MemoryStorage::reencode_history(std::span<const HistoryRow> rows) {
  PLEDGER_TRY(sync());
  const std::scoped_lock lock(mutex_);
  for (const HistoryRow& row : rows) {
    const auto kept =
        std::ranges::lower_bound(contents_.history, row.sequence, {}, &HistoryRow::sequence);
    kept->labels = row.labels;
    kept->body = row.body;
  }
  return {};
}

Result<std::optional<Bytes>> MemoryStorage::get(std::string_view table, ByteView key) {
  const std::scoped_lock lock(mutex_);
  ++work_.gets;
  if (damaged_table_ == table) {
    has_met_damage_ = true;
    return fail(damaged_store());
  }
  const auto& rows = contents_.tables[std::string(table)];
  const auto row = rows.find(to_bytes(key));
  if (row == rows.end()) return std::nullopt;
  return row->second;
}

Result<std::vector<Row>> MemoryStorage::list(std::string_view table, ByteView prefix) {
  const std::scoped_lock lock(mutex_);
  const auto& rows = contents_.tables[std::string(table)];
  std::vector<Row> found;
  for (auto row = rows.lower_bound(to_bytes(prefix));
       row != rows.end() && has_prefix(row->first, prefix); ++row) {
    found.push_back({row->first, row->second});
  }
  return found;
}

Result<std::vector<Bytes>> MemoryStorage::keys(std::string_view table, ByteView first,
                                               size_t most) {
  const std::scoped_lock lock(mutex_);
  const auto& rows = contents_.tables[std::string(table)];
  std::vector<Bytes> found;
  for (auto row = rows.lower_bound(to_bytes(first)); row != rows.end() && found.size() < most;
       ++row) {
    found.push_back(row->first);
  }
  return found;
}

Result<std::vector<Row>> MemoryStorage::range(std::string_view table, const KeyRange& keys,
                                              size_t most) {
  const std::scoped_lock lock(mutex_);
  const auto& rows = contents_.tables[std::string(table)];
  std::vector<Row> found;
  auto first = rows.lower_bound(keys.first);
  auto end = rows.lower_bound(std::max(keys.first, keys.end));
  while (first != end && found.size() < most) {
    const auto row = keys.is_backward ? --end : first++;
    found.push_back({row->first, row->second});
  }
  return found;
}

Result<std::vector<HistoryRow>> MemoryStorage::history(const HistoryQuery& query) {
  const std::scoped_lock lock(mutex_);
  const auto& rows = contents_.history;
  std::vector<HistoryRow> found;
  for (size_t step = 0; step < rows.size() && found.size() < query.limit; ++step) {
    const HistoryRow& row = rows[query.newest_first ? rows.size() - 1 - step : step];
    if (row.sequence >= query.from_sequence && row.sequence < query.until_sequence &&
        row.unix_time_ms >= query.from_time_ms && row.unix_time_ms < query.until_time_ms &&
        query.accepts(row.labels, row.text)) {
      found.push_back(row);
    }
  }
  work_.history_rows += found.size();
  return found;
}

Result<> MemoryStorage::back_up(const std::filesystem::path&) {
  return fail("storage", "a store in memory has no file to back up");
}

std::shared_ptr<MemoryStorage> MemoryStorage::after_power_cut() const {
  const std::scoped_lock lock(mutex_);
  auto survivor = std::make_shared<MemoryStorage>();
  survivor->contents_ = contents_;
  for (auto undo = undo_.rbegin(); undo != undo_.rend(); ++undo) survivor->contents_.apply(*undo);
  return survivor;
}

std::optional<Error> MemoryStorage::damage() const {
  const std::scoped_lock lock(mutex_);
  return has_met_damage_ ? std::optional(damaged_store()) : std::nullopt;
}

void MemoryStorage::damage_table(std::string table) {
  const std::scoped_lock lock(mutex_);
  damaged_table_ = std::move(table);
}

void MemoryStorage::fail_read_in_next_sync() {
  const std::scoped_lock lock(mutex_);
  fails_read_in_sync_ = true;
}

void MemoryStorage::set_full(bool full) {
  const std::scoped_lock lock(mutex_);
  full_ = full;
}

void MemoryStorage::cut_power_after(size_t syncs) {
  const std::scoped_lock lock(mutex_);
  last_sync_ = syncs_ + syncs;
}

MemoryStorage::Work MemoryStorage::take_work() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(work_, {});
}

bool MemoryStorage::has_power() const {
  const std::scoped_lock lock(mutex_);
  return has_power_;
}

size_t MemoryStorage::syncs() const {
  const std::scoped_lock lock(mutex_);
  return syncs_;
}

WriteBatch MemoryStorage::whole() const {
  const std::scoped_lock lock(mutex_);
  WriteBatch batch{.history = contents_.history};
  for (const auto& [name, rows] : contents_.tables) batch.tables[name] = {rows.begin(), rows.end()};
  return batch;
}

size_t MemoryStorage::size_bytes() const {
  const std::scoped_lock lock(mutex_);
  size_t total = 0;
  for (const auto& [name, rows] : contents_.tables) {
    for (const auto& [key, value] : rows) total += key.size() + value.size();
  }
  for (const HistoryRow& row : contents_.history) total += row.text.size() + row.body.size();
  return total;
}

}  // namespace pledger::wallet
