// The port through which the ledger reaches the nullifiers that have been spent.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "ledger/spent_hash.h"

namespace pledger::ledger {

struct SpentEntry {
  Nullifier nullifier;
  Spend spend;
};

// The exact set of committed nullifiers, unsealed ones included. It throws if it cannot answer.
class SpentSet {
 public:
  virtual ~SpentSet() = default;
  // A hint that these will soon be looked up, so that their memory can arrive meanwhile.
  virtual void foresee(std::span<const Nullifier>) {}
  virtual std::optional<Spend> find(const Nullifier& nullifier) = 0;
  // In the order of their positions.
  virtual void add(std::span<const SpentEntry> entries) = 0;
  // Takes back the entries at and after `first`, none of which is sealed.
  virtual void forget_from(Position first) = 0;
};

class MemorySpentSet final : public SpentSet {
 public:
  std::optional<Spend> find(const Nullifier& nullifier) override;
  void add(std::span<const SpentEntry> entries) override;
  void forget_from(Position first) override;

 private:
  absl::flat_hash_map<ShortNullifier, Spend> spends_;
};

}  // namespace pledger::ledger
