// The public state that the wallets of one process share, though each reads the feed for itself and
// is at a seal of its own. A lone wallet has none.
#pragma once

#include <deque>

#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// A seal's hash covers all the state, so the first wallet to reach an act works that out for the
// rest. They must therefore trust each other's stores. Thread-safe.
class Commons {
 public:
  // Stores keep only how their fields differ from those of `base`. One that is opened without it
  // reads the ledger's public part again.
  explicit Commons(const SealView& base);

  const ledger::SealHash& base_hash() const { return base_hash_; }
  const ledger::Fields& base() const { return base_; }

  // Gives the view the state that a wallet has offered for its seal. False if none has.
  bool lend_to(SealView& view) const;
  void offer(const SealView& view);

  bool has_passed_acts(const ledger::SealHeader& seal) const;
  void note_passed_acts(const ledger::SealHeader& seal);

 private:
  struct State {
    ledger::Fields fields;
    notes::Registry::Ptr members;
    std::shared_ptr<ActCache> cache;
    bool has_passed_acts = false;
  };

  const ledger::SealHash base_hash_;
  const ledger::Fields base_;
  mutable std::mutex mutex_;
  std::map<ledger::SealHash, State> states_;
  std::deque<ledger::SealHash> oldest_first_;
};

}  // namespace pledger::wallet
