#include "wallet/store/store.h"

#include "base/check.h"

namespace pledger::wallet {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kLongestWrite = std::chrono::seconds(30);
// A group's batch crosses between regions, and may first wait for the one before it to do so.
constexpr int kHasteInGroup = 3;

const WriteBatch::Table* table_in(const WriteBatch* batch, std::string_view name) {
  if (batch == nullptr) return nullptr;
  const auto table = batch->tables.find(name);
  return table == batch->tables.end() ? nullptr : &table->second;
}

void overlay(std::vector<Row>& rows, const WriteBatch::Table& changes, const Bytes& prefix) {
  std::vector<Row> merged;
  auto row = rows.begin();
  for (auto change = changes.lower_bound(prefix);
       change != changes.end() && has_prefix(change->first, prefix); ++change) {
    while (row != rows.end() && row->key < change->first) merged.push_back(std::move(*row++));
    if (row != rows.end() && row->key == change->first) ++row;
    if (change->second) merged.push_back({change->first, *change->second});
  }
  std::move(row, rows.end(), std::back_inserter(merged));
  rows = std::move(merged);
}

}  // namespace

Store::Store(Loop& loop, Workers& disk, std::shared_ptr<Storage> storage, Replication* replication)
    : loop_(loop), disk_(disk), storage_(std::move(storage)), replication_(replication) {}

void Store::put(std::string_view table, Bytes key, Bytes value) {
  if (only_noting_) return void(only_noting_->emplace(table));
  count_write(key.size() + value.size());
  open_table(table).insert_or_assign(std::move(key), std::move(value));
}

void Store::erase(std::string_view table, Bytes key) {
  if (only_noting_) return void(only_noting_->emplace(table));
  count_write(key.size());
  open_table(table).insert_or_assign(std::move(key), std::nullopt);
}

void Store::write_all(std::string_view table, const WriteBatch::Table& rows) {
  for (const auto& [key, value] : rows) value ? put(table, key, *value) : erase(table, key);
}

Result<> Store::clear(std::initializer_list<std::string_view> tables) {
  for (const std::string_view table : tables) {
    if (only_noting_) {
      only_noting_->emplace(table);
      continue;
    }
    auto rows = list(table);
    PLEDGER_TRY(rows);
    for (Row& row : *rows) erase(table, std::move(row.key));
  }
  return {};
}

Result<WriteBatch::Tables> Store::overwritten(
    absl::FunctionRef<bool(std::string_view)> is_wanted) const {
  PLEDGER_CHECK(!writing_);
  WriteBatch::Tables before;
  for (const auto& [table, changes] : open_.tables) {
    if (!is_wanted(table)) continue;
    for (const auto& [key, value] : changes) {
      auto old = storage_->get(table, key);
      PLEDGER_TRY(old);
      if (*old != value) before[table].emplace(key, std::move(*old));
    }
  }
  return before;
}

Result<std::set<std::string>> Store::tables_changed_by(absl::FunctionRef<Result<>()> work) {
  only_noting_.emplace();
  const Result<> done = work();
  std::set<std::string> tables = *std::exchange(only_noting_, std::nullopt);
  return done.map([&] { return std::move(tables); });
}

void Store::append(HistoryRow row) {
  count_write(row.text.size() + row.body.size());
  open_.history.push_back(std::move(row));
}

void Store::when_durable(Task task, Duration patience) {
  open_waiters_.push_back(std::move(task));
  write_within(is_replicated() ? patience / kHasteInGroup : patience);
}

void Store::in_next_slice(Task slice) {
  slicer_.run([this, slice = std::move(slice)]() mutable {
    if (!is_full()) return slice();
    when_durable([this, slice = std::move(slice)]() mutable { in_next_slice(std::move(slice)); });
  });
}

Result<std::optional<Bytes>> Store::get(std::string_view table, const Bytes& key) const {
  for (const WriteBatch* batch : {&open_, writing_.get()}) {
    const WriteBatch::Table* changes = table_in(batch, table);
    if (changes == nullptr) continue;
    if (const auto change = changes->find(key); change != changes->end()) return change->second;
  }
  return storage_->get(table, key);
}

Result<std::vector<Row>> Store::list(std::string_view table, const Bytes& prefix) const {
  auto rows = storage_->list(table, prefix);
  if (!rows) return rows;
  for (const WriteBatch* batch : {writing_.get(), &open_}) {
    if (const WriteBatch::Table* changes = table_in(batch, table)) overlay(*rows, *changes, prefix);
  }
  return rows;
}

Result<std::vector<Row>> Store::range(std::string_view table, const KeyRange& keys,
                                      size_t most) const {
  WriteBatch::Table merged;
  size_t erased = 0;
  for (const WriteBatch* batch : {&open_, writing_.get()}) {
    const WriteBatch::Table* changes = table_in(batch, table);
    if (changes == nullptr) continue;
    size_t put = 0;
    for (auto change = changes->lower_bound(keys.first);
         change != changes->end() && change->first < keys.end && (keys.is_backward || put < most);
         ++change) {
      if (merged.insert(*change).second) ++(change->second ? put : erased);
    }
  }
  auto rows = storage_->range(table, keys, most + std::min(erased, SIZE_MAX - most));
  if (!rows || merged.empty()) return rows;
  for (Row& row : std::exchange(*rows, {}))
    merged.emplace(std::move(row.key), std::move(row.value));
  for (auto& [key, value] : merged) {
    if (value) rows->push_back({key, std::move(*value)});
  }
  if (keys.is_backward) std::ranges::reverse(*rows);
  rows->resize(std::min(most, rows->size()));
  return rows;
}

template <class Read, class Done>
void Store::read_when_durable(Read read, Done done) {
  // Whichever comes first takes the callback: the sync, or a failure to write.
  auto reply = std::make_shared<Done>(std::move(done));
  const uint64_t id = next_read_++;
  waiting_reads_[id] = [reply](const Error& error) { (*reply)(fail(error)); };
  when_durable([this, id, read = std::move(read), reply]() mutable {
    if (waiting_reads_.erase(id) == 0) return;
    offload(disk_, loop_, std::move(read), lifetime_.guard(std::move(*reply)));
  });
  if (failure_) fail_waiting_reads();
}

void Store::fail_waiting_reads() {
  for (auto& [id, refuse] : std::exchange(waiting_reads_, {})) {
    loop_.post(lifetime_.guard(
        [refuse = std::move(refuse), error = *failure_]() mutable { refuse(error); }));
  }
}

void Store::history(HistoryQuery query, Callback<Result<std::vector<HistoryRow>>> done) {
  read_when_durable(
      [storage = storage_, query = std::move(query)] { return storage->history(query); },
      std::move(done));
}

void Store::back_up(std::filesystem::path file, Callback<Result<>> done) {
  read_when_durable([storage = storage_, file = std::move(file)] { return storage->back_up(file); },
                    std::move(done));
}

std::optional<Error> Store::failure() const {
  if (auto damaged = storage_->damage()) return damaged;
  if (failure_ || !writing_ || loop_.now() - writing_since_ < kLongestWrite) return failure_;
  return Error{"storage", "a write has not ended in 30 seconds"};
}

WriteBatch::Table& Store::open_table(std::string_view table) {
  const auto found = open_.tables.find(table);
  return found != open_.tables.end() ? found->second : open_.tables[std::string(table)];
}

void Store::count_write(size_t bytes) {
  constexpr size_t kBytesPerRow =
      100;  // Finding a row's place costs about as much as writing these.
  open_bytes_ += kBytesPerRow + bytes;
  ++writes_;
  write_within(is_full() ? Duration{} : linger_);
}

void Store::write_within(Duration patience) {
  const Instant due = loop_.now() + patience;
  if (due_ && *due_ <= due) return;
  due_ = due;
  set_alarm();
}

// A batch is only ever closed at the start of a loop task, so no task's writes are split.
void Store::set_alarm() {
  if (!due_ || writing_) return;
  alarm_ = loop_.start_timer(*due_ - loop_.now(), [this] { write_next(); });
}

void Store::write_next() {
  if (before_batch_ && !open_.empty()) before_batch_(open_);
  due_.reset();
  open_bytes_ = 0;
  writing_ = std::make_shared<const WriteBatch>(std::exchange(open_, {}));
  writing_waiters_ = std::exchange(open_waiters_, {});
  writing_since_ = loop_.now();
  if (writing_->empty()) {
    on_written({});
  } else if (const auto damaged = storage_->damage()) {
    // The batch may follow from a row that could not be read.
    on_written({fail(*damaged)});
  } else if (replication_ != nullptr) {
    replication_->commit(writing_, lifetime_.guard([this] { on_written({}); }));
  } else {
    write();
  }
}

void Store::write() {
  offload(
      disk_, loop_,
      [storage = storage_, weak_batch = std::weak_ptr(writing_)]() -> Written {
        // Once the store is gone, its successor may already have read the storage.
        const auto batch = weak_batch.lock();
        if (!batch) return {};
        if (auto applied = storage->apply(*batch); !applied) return {std::move(applied), true};
        // After a failed sync the kernel may have dropped the data, so a later one proves nothing.
        return {storage->sync(), false};
      },
      lifetime_.guard([this](const Written& written) { on_written(written); }));
}

void Store::on_written(const Written& written) {
  if (!written.result) {
    failure_ = written.result.error();
    fail_waiting_reads();
    if (written.can_retry) loop_.after(kRetryDelay, lifetime_.guard([this] { write(); }));
    return;
  }
  failure_.reset();
  writing_.reset();
  set_alarm();
  // All are guarded before any runs, since one may destroy the store.
  auto waiters = std::exchange(writing_waiters_, {});
  for (Task& waiter : waiters) waiter = lifetime_.guard(std::move(waiter));
  for (Task& waiter : waiters) waiter();
}

}  // namespace pledger::wallet
