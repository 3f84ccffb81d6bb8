// Where a wallet's rows rest: an encrypted database, or memory in tests and the simulator.
#pragma once

#include <filesystem>
#include <functional>
#include <limits>
#include <map>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger::wallet {

struct Row {
  Bytes key;
  Bytes value;
  bool operator==(const Row&) const = default;
};

inline bool has_prefix(ByteView key, ByteView prefix) {
  return as_text(key).starts_with(as_text(prefix));
}

// The keys from `first` on and below `end`, in byte order, or else from the last one down.
struct KeyRange {
  Bytes first;
  Bytes end;
  bool is_backward = false;

  // Leaves what comes after this key.
  void pass(const Bytes& key) {
    (is_backward ? end : first) = key;
    if (!is_backward) first.push_back(0);
  }
};

// One line of history. Sequence numbers rise, and times never fall as they do.
struct HistoryRow {
  static constexpr uint64_t kErasing = std::numeric_limits<uint64_t>::max();

  uint64_t sequence = 0;
  uint64_t unix_time_ms = 0;
  uint32_t labels = 0;  // One bit for each kind that a query may ask for.
  std::string text;     // What a search looks in.
  Bytes body;
  bool operator==(const HistoryRow&) const = default;

  // In a batch, this erases the rows from that sequence on.
  static HistoryRow erasing_from(uint64_t sequence) { return {sequence, kErasing}; }
  bool erases() const { return unix_time_ms == kErasing; }
};

// Bounds include `from` and exclude `until`. The next page moves one of the sequence bounds.
// The balance at a time is in the newest row until that time.
struct HistoryQuery {
  static constexpr uint64_t kNoEnd = std::numeric_limits<int64_t>::max();
  using Spellings = std::vector<std::string>;  // Plain text. ASCII letters match in either case.

  uint64_t from_sequence = 0;
  uint64_t until_sequence = kNoEnd;
  uint64_t from_time_ms = 0;
  uint64_t until_time_ms = kNoEnd;
  uint32_t with_labels = 0;           // Rows that have all of these.
  std::vector<Spellings> containing;  // Rows that have one spelling of each.
  bool newest_first = true;
  size_t limit = 50;
  // If set, a long read asks it now and then, on a disk thread, and may fail with `busy` if so.
  std::function<bool()> is_abandoned;

  // Whether a row within the bounds is wanted.
  bool accepts(uint32_t labels, std::string_view text) const;
  static bool has_one_of(const Spellings& spellings, std::string_view text);
};

// Writes that take effect together or not at all.
struct WriteBatch {
  using Table = std::map<Bytes, std::optional<Bytes>>;  // No value erases the row.
  using Tables = std::map<std::string, Table, std::less<>>;

  Tables tables;
  std::vector<HistoryRow> history;

  bool empty() const { return tables.empty() && history.empty(); }
};

Error damaged_store();
Error unreadable_store();  // The disk has failed a read, which may pass.

// Blocking and thread-safe, with one `apply` or `sync` at a time. Reads do not wait for `sync`.
class Storage {
 public:
  virtual ~Storage() = default;

  // Reads see the batch at once. After an error nothing has changed, and it may be tried again.
  virtual Result<> apply(const WriteBatch& batch) = 0;
  // Makes all that was applied survive a power cut. Once one has failed, so does every later
  // write and sync, since the kernel may have dropped the data and reports that only once.
  virtual Result<> sync() = 0;
  // Both, for a tool that changes the storage of a wallet that is not running.
  Result<> apply_and_sync(const WriteBatch& batch) {
    return apply(batch).and_then([this] { return sync(); });
  }
  // For an upgrade: gives existing rows these labels and bodies, all or none, and syncs. A search
  // by a label that a row gains here may miss it.
  virtual Result<> reencode_history(std::span<const HistoryRow> rows) = 0;

  virtual Result<std::optional<Bytes>> get(std::string_view table, ByteView key) = 0;
  // The rows whose keys start with `prefix`, in byte order.
  virtual Result<std::vector<Row>> list(std::string_view table, ByteView prefix) = 0;
  // Up to `most` keys from `first` on, in byte order, for a table too large to list.
  virtual Result<std::vector<Bytes>> keys(std::string_view table, ByteView first, size_t most) = 0;
  // The first `most` rows of a range.
  virtual Result<std::vector<Row>> range(std::string_view table, const KeyRange& keys,
                                         size_t most) = 0;
  virtual Result<std::vector<HistoryRow>> history(const HistoryQuery& query) = 0;

  // Writes a consistent copy under the same key, while reads and writes go on. It reads every page
  // of the copy back, and leaves no copy that is damaged.
  virtual Result<> back_up(const std::filesystem::path& file) = 0;

  // Set for good once a read or a copy has met a page that is damaged or cannot be read. Writes
  // fail from then on. It does not block.
  virtual std::optional<Error> damage() const = 0;
};

}  // namespace pledger::wallet
