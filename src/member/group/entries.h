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

// A place in the log at which the store is whole.
struct Step {
  order::Point point;
  Bytes encrypted;  // Empty for one of the consensus core's own entries.
  order::Payload own_entry;
};

// Assembles entries into steps, in the log's order.
class StepAssembler {
 public:
  std::optional<Step> add(order::Point point, const order::Payload& payload);

 private:
  Bytes unfinished_;
};

// Adds the step's writes to `batch`, and returns when the leader made them: 0 if it has none.
Result<uint64_t> merge_into(wallet::WriteBatch& batch, const crypto::Key& key, const Step& step);

}  // namespace pledger::group
