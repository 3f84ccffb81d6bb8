#pragma once

#include <deque>

#include "validator/witness.h"

namespace pledger::validator {

struct NamedSeal {
  ledger::SealNumber number = 0;
  ledger::SealHash hash;
};

// Keeps replay's seals and receipts from clients until a witness has come as far.
class Embargo {
 public:
  struct Events {
    Callback<std::vector<SharedSealed>> sealed;
    Callback<const Judged&> judged;  // With no receipts if no peer compared them.
  };

  Embargo(const Head& head, Witness& witness, Events events)
      : witness_(witness),
        events_(std::move(events)),
        newest_released_{head.seal.number, head.seal_hash} {}

  void hold(Progress progress);
  void release_witnessed();
  // At first, the seal that the validator started from.
  const NamedSeal& newest_released() const { return newest_released_; }

 private:
  Witness& witness_;
  Events events_;
  std::deque<Judged> receipts_;
  std::deque<SharedSealed> seals_;
  NamedSeal newest_released_;
};

}  // namespace pledger::validator
