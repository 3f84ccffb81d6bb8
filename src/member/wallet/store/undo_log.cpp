#include "wallet/store/undo_log.h"

#include <ranges>

namespace pledger::wallet {
namespace {

// By offset, with the rest of the Point in the key, so that a search reads no value.
constexpr std::string_view kUndoTable = "undo.1";

struct OldRow {
  Bytes key;
  std::optional<Bytes> value;
};
struct OldRows {
  std::string table;
  std::vector<OldRow> rows;
};

Bytes key_of(const UndoLog::Point& point) {
  return ordered_key(point.offset, point.label, point.history_end);
}

Result<UndoLog::Point> point_in(const Bytes& key) {
  return decode<UndoLog::Point>(key).map([](UndoLog::Point point) {
    point.offset = __builtin_bswap64(point.offset);
    return point;
  });
}

KeyRange newest_down_to(uint64_t offset) {
  return {ordered_key(offset), ordered_key(UINT64_MAX), /*is_backward=*/true};
}

}  // namespace

Result<> UndoLog::load(uint64_t seal) {
  // After a read that fails the store saves nothing more.
  store_.before_each_batch([this](const WriteBatch& batch) { (void)add(batch); });
  const auto newest = store_.range(kUndoTable, newest_down_to(0), 1);
  PLEDGER_TRY(newest);
  if (newest->empty()) return {};
  const Result<Point> point = point_in(newest->front().key);
  PLEDGER_TRY(point);
  end_ = point->offset + newest->front().value.size();
  last_seal_ = point->label.seal;
  return last_seal_ < seal ? erase_all() : Result<>();
}

Result<WriteBatch::Tables> UndoLog::overwritten() const {
  return store_.overwritten(
      [this](std::string_view table) { return table != kUndoTable && is_logged_(table); });
}

Result<> UndoLog::add(const WriteBatch& batch) {
  const std::optional<Label> label = label_();
  if (!label) return erase_all();
  if (!batch.history.empty()) history_end_ = batch.history.back().sequence + 1;
  auto before = overwritten();
  PLEDGER_TRY(before);
  if (before->empty()) return {};
  if (!history_end_) {
    const auto newest = store_.saved_history({.limit = 1});
    PLEDGER_TRY(newest);
    history_end_ = newest->empty() ? 0 : newest->front().sequence + 1;
  }

  std::vector<OldRows> tables;
  for (auto& [table, rows] : *before) {
    tables.push_back({table, {}});
    for (auto& [key, value] : rows) tables.back().rows.push_back({key, std::move(value)});
  }
  last_seal_ = std::max(last_seal_, label->seal);
  const Point point{end_, {last_seal_, label->unix_time_ms}, *history_end_};
  Bytes value = encode(tables);
  end_ += value.size();
  const bool is_first = point.offset == 0;
  store_.put(kUndoTable, key_of(point), std::move(value));
  return is_first ? Result<>() : trim(point);
}

// One point that is too old stays, so the log reaches back as far as its limits.
Result<> UndoLog::trim(const Point& newest) {
  constexpr size_t kMostAtOnce = 64;
  const auto is_too_old = [&](const Point& point) {
    return newest.offset - point.offset > most_bytes_ ||
           point.label.unix_time_ms + kOldest / std::chrono::milliseconds(1) <
               newest.label.unix_time_ms;
  };
  if (next_to_age_ && !is_too_old(*next_to_age_)) return {};
  const auto keys = store_.saved_keys(kUndoTable, {}, kMostAtOnce);
  PLEDGER_TRY(keys);
  for (size_t next = 1; next < keys->size(); ++next) {
    const Result<Point> point = point_in((*keys)[next]);
    PLEDGER_TRY(point);
    next_to_age_ = *point;
    if (!is_too_old(*point)) break;
    store_.erase(kUndoTable, (*keys)[next - 1]);
  }
  return {};
}

Result<> UndoLog::erase_all() {
  last_seal_ = 0;
  history_end_.reset();
  next_to_age_.reset();
  if (std::exchange(end_, 0) == 0) return {};
  return store_.saved_keys(kUndoTable, {}, SIZE_MAX).map([this](std::vector<Bytes>&& keys) {
    for (Bytes& key : keys) store_.erase(kUndoTable, std::move(key));
  });
}

Result<std::optional<UndoLog::Point>> UndoLog::last_point_at(uint64_t seal) const {
  if (end_ == 0) return std::nullopt;
  const auto keys = store_.saved_keys(kUndoTable, {}, SIZE_MAX);
  PLEDGER_TRY(keys);
  for (const Bytes& key : std::views::reverse(*keys)) {
    const Result<Point> point = point_in(key);
    PLEDGER_TRY(point);
    if (point->label.seal <= seal) return *point;
  }
  return std::nullopt;
}

Result<WriteBatch::Tables> UndoLog::way_back_to(const Point& point) const {
  auto way = overwritten();
  PLEDGER_TRY(way);
  auto batches = store_.range(kUndoTable, newest_down_to(point.offset + 1), SIZE_MAX)
                     .and_then(values_in<std::vector<OldRows>>);
  PLEDGER_TRY(batches);
  for (OldRows& old : std::views::join(*batches)) {
    for (auto& [key, value] : old.rows)
      (*way)[old.table].insert_or_assign(std::move(key), std::move(value));
  }
  return way;
}

}  // namespace pledger::wallet
