#pragma once

#include <set>

#include "validator/repair/chain_server.h"

namespace pledger::validator {

// Compares this disk's seals with the certificates of one peer after another. If one contradicts
// them, it keeps both sides in a file, and the validator halts. If both sides are certified, it
// shows them to the peers, which then halt too.
class ForkWatch {
 public:
  ForkWatch(Context& context, const StoredChain& stored, Callback<const Error&> on_fork);

  // Gives the error to halt with, unless a recovery has since ended that epoch.
  std::optional<Error> recall(const std::optional<ledger::Rivals>& saved);
  // The validator has halted on other grounds, so the evidence is worth reading coded seals for.
  void look_closely() { kind_ = ChainWanted::Kind::certified_and_coded; }
  void receive(ValidatorId from, const ledger::CertifiedChain& chain);
  bool is_proven() const { return finding_ && finding_->signed_both; }

 private:
  struct Finding {
    ledger::Rivals rivals;
    std::optional<ledger::ValidatorIds> signed_both;  // If both sides are certified.
  };

  static Finding judged(const ledger::ValidatorSet& set, ledger::Rivals rivals);
  void found(Finding finding);
  Error error() const;
  void tick();

  Context& context_;
  const StoredChain& stored_;
  Callback<const Error&> on_fork_;
  ChainWanted::Kind kind_ = ChainWanted::Kind::certified;
  std::set<ValidatorId> comparing_;
  std::optional<Finding> finding_;
  std::optional<ledger::SealNumber> certified_;  // At the last tick.
  Instant among_majority_until_;
  Instant asked_at_;
  Alarm ticker_;
};

}  // namespace pledger::validator
