// A recovery may put other entries where the wallet had shown some. They get sequences that it has
// never shown, so that a client's cursor from before names nothing, and cannot pass over one.
#pragma once

#include "wallet/history/history.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

// The sequence that the entry has in a store which never read the lost seals.
uint64_t ledgers_sequence_of(uint64_t sequence);
// The one that it has in a store which has renumbered it.
uint64_t renumbered(const HistoryEntry& entry);

class Renumbering {
 public:
  explicit Renumbering(Store& store) : store_(store) {}
  Result<> load();

  // The history has been cut back, and this was its last entry.
  void on_cut_back(const HistoryEntry& last);
  // Takes each new entry, and whether the wallet had shown it at that position.
  void on_entry(HistoryEntry& entry, bool was_shown);

 private:
  struct Saved {
    ledger::Position end = 0;  // Of what was shown.
    bool have_histories_parted = false;
  };

  void save(const Saved& saved);

  Store& store_;
  Saved saved_;
};

}  // namespace pledger::wallet
