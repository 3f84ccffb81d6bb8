#pragma once

#include <map>
#include <set>

#include "ledger/fields.h"

namespace pledger::ledger {

// Replays transcripts on the public fields, and knows what changed since the last seal.
class TranscriptRunner {
 public:
  explicit TranscriptRunner(const Fields& sealed = {}) : sealed_(sealed), current_(sealed) {}

  // Returns whether every query held, and takes an addend off `addends` for each AddToSum.
  // Either way, its writes stay until keep() or undo().
  bool run(const ContractId& contract, const Transcript& transcript,
           std::span<const crypto::Ciphertext>& addends);
  void keep() { undo_.clear(); }
  void undo();

  // Sums are out of date here; the sets are not.
  const Fields& current() const { return current_; }
  const Fields& sealed() const { return sealed_; }

  // The fields whose last write since the last seal added to a sum, in key order.
  std::vector<FieldKey> sums() const;
  // Puts the entry among the next seal's changes, even if it has not changed.
  void restate(const FieldKey& key);

  // The entries that differ from the last seal or are restated, in key order.
  std::vector<FieldChange> unsealed_changes() const;
  // Drops unsealed writes, and moves on by one seal's changes.
  void advance(std::span<const FieldChange> changes);

 private:
  struct Saved {
    FieldChange entry;
    std::optional<crypto::Ciphertext> sum;
  };

  std::optional<Bytes> read(const FieldKey& key) const;
  void save(const FieldKey& key);
  bool write(const FieldChange& change);
  bool add_bounded(const FieldKey& key, const BoundedAdd& query);
  bool add_to_sum(const FieldKey& key, const crypto::Ciphertext& addend);
  bool clear(const FieldKey& key);

  Fields sealed_;
  Fields current_;
  // Sums stay decoded between seals, in place of their entries in current_.
  std::map<FieldKey, crypto::Ciphertext> sums_;
  std::set<FieldKey> touched_;
  std::set<FieldKey> restated_;
  std::vector<Saved> undo_;
};

}  // namespace pledger::ledger
