// A liar's copy of its own snapshot's nullifiers. It lacks the true ones, but has their count and
// their sum of hashes, since a few made-up entries are each repeated the right number of times.
#pragma once

#include "store/memory_file_system.h"
#include "store/packed_entry.h"
#include "validator/messages.h"

namespace pledger::validator::testing {

class FalseNullifiers {
 public:
  // Of the set before `end`. None if that has too few entries to make up any sum.
  static std::optional<FalseNullifiers> forge(store::MemoryFileSystem disk, ledger::Position end);
  // Whether a disk's saved set has a made-up entry.
  static bool are_on(store::MemoryFileSystem disk);

  Bytes portion(const SpentWanted& wanted) const;

 private:
  store::HashKey key_;
  Bytes packed_;
};

}  // namespace pledger::validator::testing
