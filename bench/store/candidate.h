#pragma once

#include <filesystem>
#include <memory>

#include "ledger/spent_set.h"

namespace pledger::bench {

// A store of nullifiers that looks after its own checkpoints and compaction.
class Candidate : public ledger::SpentSet {
 public:
  // Adds about this many random nullifiers by the fastest way that it has.
  virtual void fill(uint64_t count) = 0;
  // Waits until everything is saved and no background work is left.
  virtual void settle() = 0;
};

std::unique_ptr<Candidate> open_rocks(const std::filesystem::path& folder);

// As a seal has them: one in six carries an id.
std::vector<ledger::SpentEntry> random_entries(size_t count);

}  // namespace pledger::bench
