// Which validators vouched for the proofs of each batch. It is never served, since a relay could
// match it to its callers. Every validator that replays a seal keeps its own, and none is mended.
#pragma once

#include "ledger/seal.h"
#include "ledger/validator_change.h"
#include "store/file_system.h"

namespace pledger::store {

struct AttestedBatch {
  uint32_t rows = 0;  // That it filled, after those of the batches before it in the seal.
  std::vector<ledger::ValidatorId> attesters;  // The origin comes first.
};

// For one thread at a time.
class AttesterLog {
 public:
  explicit AttesterLog(FileSystem& disk) : disk_(disk) {}

  // It syncs only now and then. After a failure, the next seal begins a new file.
  Result<> add(const ledger::SealHeader& seal, const std::vector<AttestedBatch>& batches);

 private:
  FileSystem& disk_;
  std::unique_ptr<File> file_;
  ledger::SealNumber first_ = 0;
  uint64_t bytes_ = 0;
};

// Of one row of that seal. Empty if this disk does not know. It changes nothing.
std::vector<ledger::ValidatorId> attesters_of(FileSystem& disk, const ledger::SealHeader& seal,
                                              size_t row);

}  // namespace pledger::store
