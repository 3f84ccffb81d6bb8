#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "validator/messages.h"

namespace pledger::validator {

using ledger::PreparedBatch;

// A body on its way to the ledger. Its records are there unless it was replayed before, or came
// from the log.
struct CommittedBody {
  BodyId id;
  SharedBody body;
  std::optional<PreparedBatch> records;
};

// The checked bodies in memory. One that a log entry names stays until that entry is dropped. The
// others are loose, and are forgotten after a while.
class BodyStore {
 public:
  void add(const BodyCopy& copy, std::optional<PreparedBatch> records, Instant now);

  SharedBody find(const BodyId& id) const;                               // Null if it is not held.
  std::span<const ledger::Prepared> records_of(const BodyId& id) const;  // Empty if not at hand.
  bool holds(const BodyId& id) const { return held_.contains(id); }
  bool is_loose(const BodyId& id) const;
  // Whether entries name it, and none of them is after this one.
  bool is_named_only_through(const BodyId& id, order::Index index) const;
  std::vector<BodyId> loose() const;  // Oldest first.
  size_t bytes() const { return bytes_; }
  size_t loose_bytes() const { return loose_bytes_; }

  // These follow the log. `name` and `take` need bodies that are held.
  void name(order::Index index, std::vector<BodyId> ids);
  void truncate_from(order::Index index, Instant now);
  void drop_through(order::Index index);
  CommittedBody take(const BodyId& id);

  void forget_old(Instant now);
  // Puts that off for a body that is held, since an entry which waits for other bodies names it.
  void keep(const BodyId& id, Instant now);

 private:
  struct Held {
    SharedBody body;
    std::optional<PreparedBatch> records;
    uint32_t entries = 0;  // That name it.
    order::Index last_entry = 0;
    Instant loose_since;
  };

  void loosen(const BodyId& id, Instant now);
  void erase(const BodyId& id);

  absl::flat_hash_map<BodyId, Held> held_;
  absl::btree_map<order::Index, std::vector<BodyId>> named_;
  std::deque<std::pair<Instant, BodyId>> loosened_;  // Some have been named or dropped since.
  size_t bytes_ = 0;
  size_t loose_bytes_ = 0;
};

}  // namespace pledger::validator
