#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "base/loop.h"
#include "ledger/seal_file.h"

namespace pledger::fanout {

// What the readers that are behind would take if they were level: each the ledger's present rate of
// the files that it asks for. Their requests do not show that, since a reader waits for its
// replies.
class ReadersBehind {
 public:
  void note_file(ledger::Part part, size_t bytes, Instant now);  // Of a new seal.
  void note_reader(ledger::Part part, uint64_t name, Instant now);
  double bytes_per_s(Instant now) const;

 private:
  struct Files {
    double bytes_per_s = 0;  // As of `added_at`.
    Instant added_at;
    // The readers of this stretch of time, and the number in the one before.
    absl::flat_hash_set<uint64_t> readers;
    size_t earlier_readers = 0;
    Instant counted_since;
  };

  std::array<Files, ledger::kParts.size()> parts_;
};

}  // namespace pledger::fanout
