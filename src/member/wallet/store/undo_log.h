// Keeps what each batch of a store has overwritten, so that tables can be put back as they were.
// The end of a batch is where a crash could have left the store, so a wallet can open there.
#pragma once

#include "wallet/store/store.h"

namespace pledger::wallet {

class UndoLog {
 public:
  static constexpr uint64_t kMostBytes = 64 << 20;
  static constexpr Duration kOldest = std::chrono::hours(24);  // By the times of the seals.

  // The newest seal that the wallet has read.
  struct Label {
    uint64_t seal = 0;
    uint64_t unix_time_ms = 0;
  };
  // The store as it was after one batch.
  struct Point {
    uint64_t offset = 0;  // In the log.
    Label label;
    uint64_t history_end = 0;  // Above the sequence of every entry.
  };
  using IsLogged = bool (*)(std::string_view table);

  // While `label` gives none, the log is empty.
  UndoLog(Store& store, IsLogged is_logged, std::function<std::optional<Label>()> label,
          uint64_t most_bytes = kMostBytes)
      : store_(store), is_logged_(is_logged), label_(std::move(label)), most_bytes_(most_bytes) {}
  // It must come before the store's first batch. A log that ends before `seal` has missed some.
  Result<> load(uint64_t seal);

  // The log begins again with this batch. The store must be durable.
  Result<> erase_all();

  // For these two, no batch may be on its way to the disk.
  // The last point at which no seal after that one had been read, if the log goes back so far.
  Result<std::optional<Point>> last_point_at(uint64_t seal) const;
  // The writes that lead back there.
  Result<WriteBatch::Tables> way_back_to(const Point& point) const;

 private:
  Result<WriteBatch::Tables> overwritten() const;
  Result<> add(const WriteBatch& batch);
  Result<> trim(const Point& newest);

  Store& store_;
  IsLogged is_logged_;
  std::function<std::optional<Label>()> label_;
  const uint64_t most_bytes_;
  uint64_t end_ = 0;        // The next offset. Zero if the log is empty.
  uint64_t last_seal_ = 0;  // A restart may read again from an earlier one.
  std::optional<Point> next_to_age_;
  std::optional<uint64_t> history_end_;
};

}  // namespace pledger::wallet
