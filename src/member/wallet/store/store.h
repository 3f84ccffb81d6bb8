// A wallet's tables and history, as its loop sees them.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <set>

#include "base/codec.h"
#include "base/slicer.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {

// A key that sorts by `number`, so that rows written one after another share pages.
template <class... Rest>
Bytes ordered_key(uint64_t number, const Rest&... rest) {
  return encode(__builtin_bswap64(number), rest...);
}

template <class T>
Result<std::vector<T>> values_in(const std::vector<Row>& rows) {
  std::vector<T> values;
  for (const Row& row : rows) {
    auto value = decode<T>(row.value);
    if (!value) return fail(value.error());
    values.push_back(std::move(*value));
  }
  return values;
}

// Where the batches of a wallet go when it runs as a group. Used from the store's loop.
class Replication {
 public:
  virtual ~Replication() = default;
  // Runs `done` later, once the group has committed the batch and the storage shows it. It never
  // does if this member stops leading first. One batch at a time.
  virtual void commit(std::shared_ptr<const WriteBatch> batch, Task done) = 0;
};

// Writes return at once and reach the disk in order, many to one sync, and within kLinger even if
// nobody waits for them. All the writes of one loop task are atomic: a crash keeps all of them or
// none. Tables need no declaring.
// Used from one loop. Callbacks run later than the call, and never after destruction, which drops
// unsaved writes as a crash does.
class Store {
 public:
  static constexpr Duration kLinger = std::chrono::seconds(1);

  // With `replication` the store only reads `storage`, and "durable" means committed in the group.
  Store(Loop& loop, Workers& disk, std::shared_ptr<Storage> storage,
        Replication* replication = nullptr);

  // Whether another machine may take over from this store at any moment.
  bool is_replicated() const { return replication_ != nullptr; }

  // In place of kLinger.
  void set_linger(Duration linger) { linger_ = linger; }
  Duration linger() const { return linger_; }

  void put(std::string_view table, Bytes key, Bytes value);
  void erase(std::string_view table, Bytes key);
  void write_all(std::string_view table, const WriteBatch::Table& rows);  // No value erases one.
  // Erases every row of each table, which it must first read.
  Result<> clear(std::initializer_list<std::string_view> tables);
  void append(HistoryRow row);
  // Runs `task` once every write so far, and the rest of this loop task's, is durable.
  // With `patience` the sync may start that much later, and so serve more writes.
  void when_durable(Task task, Duration patience = {});

  // `task` runs before each batch is closed, once all earlier ones are durable. It may add to it.
  void before_each_batch(std::function<void(const WriteBatch&)> task) {
    before_batch_ = std::move(task);
  }
  // What the unsaved writes to those tables replace. No batch may be on its way to the disk.
  Result<WriteBatch::Tables> overwritten(absl::FunctionRef<bool(std::string_view)> is_wanted) const;
  // The tables that `work` writes to or clears. None of those writes takes effect.
  Result<std::set<std::string>> tables_changed_by(absl::FunctionRef<Result<>()> work);

  uint64_t writes() const { return writes_; }  // So far, in this run.
  bool is_writing() const { return writing_ != nullptr; }
  bool is_all_saved() const { return open_.empty() && !writing_; }
  // Whether the unsaved writes are as many as one batch should have. Readers wait while a batch is
  // applied, so long work asks this between its slices, and others need not.
  bool is_full() const { return open_bytes_ >= kFullBytes; }
  // Whether so much is unsaved that even the feed should wait for the disk.
  bool is_far_behind() const { return open_bytes_ >= 16 * kFullBytes; }
  size_t unsaved_bytes() const { return open_bytes_; }  // Besides a batch that is being written.
  // Runs a slice of long work in its turn, once the store is not full.
  void in_next_slice(Task slice);
  // For long work that writes nothing.
  Slicer& slicer() { return slicer_; }

  // These see every write so far, and do not wait for a sync.
  Result<std::optional<Bytes>> get(std::string_view table, const Bytes& key) const;
  Result<std::vector<Row>> list(std::string_view table, const Bytes& prefix = {}) const;
  Result<std::vector<Row>> range(std::string_view table, const KeyRange& keys, size_t most) const;
  template <class T>
  Result<std::optional<T>> get_as(std::string_view table, const Bytes& key) const {
    const auto value = get(table, key);
    if (!value) return fail(value.error());
    if (!*value) return std::nullopt;
    return decode<T>(**value);
  }
  template <class T>
  Result<std::vector<T>> list_as(std::string_view table, const Bytes& prefix = {}) const {
    return list(table, prefix).and_then(values_in<T>);
  }

  // As in Storage. They see only what has been written out: at the start, or from `when_durable`.
  Result<std::vector<HistoryRow>> saved_history(const HistoryQuery& query) const {
    return storage_->history(query);
  }
  Result<std::vector<Bytes>> saved_keys(std::string_view table, ByteView first, size_t most) const {
    return storage_->keys(table, first, most);
  }

  // These run off the loop, once every write so far is durable. They fail if a write does.
  void history(HistoryQuery query, Callback<Result<std::vector<HistoryRow>>> done);
  void back_up(std::filesystem::path file, Callback<Result<>> done);

  // Why writes are not reaching the disk. A failed write is tried again; a failed sync needs a
  // restart; a write may also hang. Take no new work meanwhile: unsaved writes stay in memory.
  // Damage counts too, since nothing is saved once a read has failed.
  std::optional<Error> failure() const;
  // For another thread, which may read what has been written out, or ask after its damage.
  std::shared_ptr<Storage> storage() const { return storage_; }

 private:
  static constexpr size_t kFullBytes = 128 << 10;

  struct Written {
    Result<> result;
    bool can_retry = false;
  };

  WriteBatch::Table& open_table(std::string_view table);
  void count_write(size_t bytes);
  void write_within(Duration patience);
  void set_alarm();
  void write_next();
  void write();
  void on_written(const Written& written);
  template <class Read, class Done>
  void read_when_durable(Read read, Done done);
  void fail_waiting_reads();

  Loop& loop_;
  Workers& disk_;
  std::shared_ptr<Storage> storage_;
  Replication* replication_;
  Duration linger_ = kLinger;
  WriteBatch open_;
  size_t open_bytes_ = 0;
  uint64_t writes_ = 0;
  std::function<void(const WriteBatch&)> before_batch_;
  std::optional<std::set<std::string>> only_noting_;  // Within `tables_changed_by`.
  std::vector<Task> open_waiters_;
  std::shared_ptr<const WriteBatch> writing_;
  std::vector<Task> writing_waiters_;
  Instant writing_since_;
  std::optional<Instant> due_;  // When the open batch should be written.
  Timer alarm_;
  std::map<uint64_t, Callback<const Error&>> waiting_reads_;
  uint64_t next_read_ = 0;
  std::optional<Error> failure_;
  Slicer slicer_{loop_};
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
