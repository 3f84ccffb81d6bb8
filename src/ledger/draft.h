#pragma once

#include "ledger/seal.h"
#include "ledger/spent_set.h"

namespace pledger::ledger {

// The seal in the making: what has committed since the last one.
class Draft {
 public:
  explicit Draft(Position start) : start_(start) {}

  Position end() const { return start_ + seal_.scan.rows.size(); }
  bool empty() const { return seal_.scan.rows.empty(); }
  const Spend* find(const Nullifier& nullifier) const;

  // Returns the record's own position.
  Position add(const Prepared& prepared);
  void add(const Refusal& refusal) { seal_.evidence.refusals.push_back(refusal); }

  // Rows and evidence; the header and the field changes are the caller's to fill.
  Seal& seal() { return seal_; }
  std::vector<SpentEntry> take_spends() { return std::move(spends_); }

 private:
  void add_rows(const Statement& statement, const Prepared::Effects& effects);

  Position start_;
  Seal seal_;
  std::vector<SpentEntry> spends_;
  absl::flat_hash_map<Nullifier, uint32_t> spend_index_;
};

}  // namespace pledger::ledger
