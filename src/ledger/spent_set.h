#pragma once

#include <absl/container/flat_hash_map.h>

#include "ledger/types.h"

namespace pledger::ledger {

// Who used a nullifier. Only a transaction's first nullifier carries its id: that is how a resent
// transaction finds its receipt, with no index of ids.
struct Spend {
  Position position = 0;
  std::optional<RecordId> id;
  bool operator==(const Spend&) const = default;
};

struct SpentEntry {
  Nullifier nullifier;
  Spend spend;
};

// The exact, permanent set of sealed nullifiers. It may hold entries from beyond the ledger's last
// seal, which the ledger ignores, and may be given an entry twice. It throws if it cannot answer.
class SpentSet {
 public:
  virtual ~SpentSet() = default;
  virtual std::vector<std::optional<Spend>> find(std::span<const Nullifier> nullifiers) = 0;
  virtual void add(std::vector<SpentEntry> entries) = 0;
};

class MemorySpentSet final : public SpentSet {
 public:
  std::vector<std::optional<Spend>> find(std::span<const Nullifier> nullifiers) override;
  void add(std::vector<SpentEntry> entries) override;

 private:
  absl::flat_hash_map<Nullifier, Spend> spends_;
};

}  // namespace pledger::ledger
