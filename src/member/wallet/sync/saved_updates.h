// Keeps each update of the validators' set in the store, as soon as the client learns of it.
//
// The waypoint may be from before a change of validators. Founders on disks as old refuse only a
// wallet that tells them of the change, so it must do so from its first call and read.
#pragma once

#include "wallet/link/client.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

class SavedUpdates {
 public:
  explicit SavedUpdates(Store& store) : store_(store) {}

  // Teaches them to the client. A reader that has applied seals no longer holds them by hearsay.
  Result<> load(Client& client, bool has_seals);
  void save(const ledger::ValidatorSet& set);

 private:
  Store& store_;
  const KnownValidators* validators_ = nullptr;  // From `load` on.
  uint64_t count_ = 0;
  uint64_t version_ = 0;
};

}  // namespace pledger::wallet
