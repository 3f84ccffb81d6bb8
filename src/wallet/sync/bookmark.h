// How far a wallet has read, as it is kept in the store.
//
// It has two places. The cursor is the last seal that was applied, which is often one that held
// something for the wallet, so no request may depend on it. The waypoint is where a restart reads
// on from: the last seal of a schedule that is the same for every wallet.
#pragma once

#include "wallet/store/store.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

class Bookmark {
 public:
  // Wallets that share a feed leave the public fields out, since each would hold the same copy.
  // Opened alone later, such a wallet reads the public state again from the genesis.
  enum class Fields : uint8_t { keep, leave_out };

  Bookmark(Store& store, Fields fields) : store_(store), fields_(fields) {}

  // Returns the waypoint's view: null if the store is new or has no fields.
  Result<SharedSeal> load(const ledger::LedgerId& ledger);

  // Number zero for none.
  const ledger::SealHeader& cursor() const { return saved_.cursor; }
  const ledger::SealHeader& waypoint() const { return saved_.waypoint; }
  bool has_met_other_copy() const { return saved_.has_met_other_copy; }

  // Takes each seal after the waypoint, in memory. Returns whether it is the new waypoint, which
  // the caller must then save.
  bool advance(const SealView& seal);
  void note_other_copy() { saved_.has_met_other_copy = true; }
  void save();

 private:
  struct Saved {
    ledger::LedgerId ledger;
    ledger::SealHeader cursor;
    ledger::SealHeader waypoint;
    ledger::Frontier frontier;  // At the waypoint, like the fields.
    bool has_fields = false;
    bool has_met_other_copy = false;
  };

  uint64_t stretch_of(const ledger::SealHeader& header) const;
  void save_fields(const ledger::Fields& fields);

  Store& store_;
  Fields fields_;
  Saved saved_;
  std::map<ledger::FieldKey, std::optional<Bytes>> unsaved_fields_;
  uint64_t shared_phase_ = 0;
};

}  // namespace pledger::wallet
