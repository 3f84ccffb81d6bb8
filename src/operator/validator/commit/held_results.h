#pragma once

#include <deque>

#include "validator/commit/cross_check.h"

namespace pledger::validator {

struct NamedSeal {
  ledger::SealNumber number = 0;
  ledger::SealHash hash;
};

// Keeps replay's receipts, and the names of its seals, from clients until a peer has cross-checked
// them.
class HeldResults {
 public:
  struct Events {
    Callback<const ledger::SealHeader&> sealed;
    Callback<const Judged&> judged;  // With no receipts if no peer compared them.
  };

  HeldResults(const Head& head, CrossCheck& cross_check, Events events)
      : cross_check_(cross_check),
        events_(std::move(events)),
        newest_released_{head.seal.number, head.seal_hash} {}

  void hold(Progress progress);
  void release_cross_checked();
  // At first, the seal that the validator started from.
  const NamedSeal& newest_released() const { return newest_released_; }

 private:
  CrossCheck& cross_check_;
  Events events_;
  std::deque<Judged> receipts_;
  std::deque<ledger::SealHeader> seals_;
  NamedSeal newest_released_;
};

}  // namespace pledger::validator
