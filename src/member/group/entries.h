// How a batch of the wallet's writes becomes entries of the group's log, and back. No I/O.
#pragma once

#include "group/types.h"
#include "wallet/store/storage.h"

namespace pledger::group {

// For the log and the member file. Each use draws a salt, so one key serves for ever.
Bytes encrypt(const crypto::Key& key, ByteView plain);
Result<Bytes> decrypt(const crypto::Key& key, ByteView encrypted);

// One encrypted batch, cut so that a large one does not hold up heartbeats.
using Commands = std::vector<Bytes>;
Commands to_commands(const crypto::Key& key, const wallet::WriteBatch& batch,
                     uint64_t unix_time_ms);

// The same for a side store. Other entries may come between its parts.
Commands to_commands(const crypto::Key& key, StoreId store, const wallet::WriteBatch& batch,
                     uint64_t unix_time_ms);
// A side store begins empty. `address` tells each member's Disk where it is, and what unlocks it.
Commands to_begin(const crypto::Key& key, StoreId store, ByteView address);
Commands to_end(StoreId store);

struct SideEntry {
  enum class Kind : uint8_t { beginning, part, last_part, end };
  friend constexpr Kind last_value(Kind) { return Kind::end; }

  StoreId store = 0;
  Kind kind = Kind::beginning;
  uint32_t number = 0;  // Of a part, within its batch.
  Bytes bytes{};        // Encrypted: the address, or a part of the batch.
};

// A place in the log at which the main store is whole.
struct Step {
  order::Point point;
  Bytes encrypted;  // Empty for one of the consensus core's own entries, or a side store's.
  order::Payload own_entry;
  std::optional<SideEntry> side{};
};

// Assembles entries into steps, in the log's order.
class StepAssembler {
 public:
  std::optional<Step> add(order::Point point, const order::Payload& payload);

 private:
  Bytes unfinished_;
};

// Assembles one side store's parts into batches.
class BatchAssembler {
 public:
  // Takes the entry's bytes. After a last part it gives the batch, unless it lacks the first parts.
  std::optional<Step> add(order::Point point, SideEntry& entry);
  // Where the batch that is under way began.
  std::optional<order::Index> began_at() const { return began_at_; }

 private:
  std::optional<order::Index> began_at_;
  Bytes unfinished_;
};

// Adds the step's writes to `batch`, and returns when the leader made them: 0 if it has none.
Result<uint64_t> merge_into(wallet::WriteBatch& batch, const crypto::Key& key, const Step& step);

}  // namespace pledger::group
