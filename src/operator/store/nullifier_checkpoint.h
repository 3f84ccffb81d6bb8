// What the nullifier store and its import share: their sizes, and the file that lists the runs.
#pragma once

#include "store/names.h"
#include "store/run.h"

namespace pledger::store {

// Tests and the simulator lower these, to reach every path with a few nullifiers.
struct NullifierSizes {
  size_t run_entries = 640'000;  // Their filter just fits one huge page.
  size_t filter_budget_bytes = size_t{3072} << 20;

  size_t most_run_entries() const { return 2 * run_entries; }
};

struct NullifierCheckpoint {
  HashKey key;
  std::vector<RunLabel> runs;
  Bytes state;  // The ledger's, as of the same seal.

  // One of version 1 is kNotFound, so that the set is built again from the seals.
  static Result<NullifierCheckpoint> load(FileSystem& disk,
                                          const std::string& name = kCheckpointName);
  // Makes the runs' names durable first.
  Result<> save(FileSystem& disk) const;
};

}  // namespace pledger::store
