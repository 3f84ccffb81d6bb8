// What a wallet has seen take effect with no request: its member's lock and, at a bank, the acts.
// A recovery that loses one must list it too.
#pragma once

#include "wallet/recovery/losses.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

class SeenActs {
 public:
  using Describe = std::function<std::string(const ledger::ActNotice&)>;

  // Without `describe` it notes no act.
  SeenActs(Store& store, Losses& losses, Describe describe)
      : store_(store), losses_(losses), describe_(std::move(describe)) {}
  Result<> load();

  // Call it for each seal. `self` is the member's record there, or null, and `epoch` is the newest
  // that the wallet has heeded.
  Result<> on_seal(const SealView& seal, const notes::Member* self, ledger::Epoch epoch);
  // A light wallet shows a lock as soon as its tip has it, long before it may read that seal.
  void on_tip(const SealView& tip, MemberId self);

 private:
  struct Saved {
    ledger::Epoch checked = 0;  // Its first seal had all the deeds that are still noted.
    std::optional<notes::KeyNumber> locked_key;
  };

  Result<> list_lost(const SealView& seal, const notes::Member* self);
  void note_lock_of(const notes::Member& self);
  void save();

  Store& store_;
  Losses& losses_;
  Describe describe_;
  Saved saved_;
};

}  // namespace pledger::wallet
