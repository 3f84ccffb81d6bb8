#pragma once

#include <map>

#include "validator/commit/replay.h"
#include "validator/history/seal_reader.h"

namespace pledger::validator {

// The error code for a ledger that differs from the others'.
inline constexpr const char* kDiverged = "diverged";

// Compares seal hashes with one peer after another. After a difference it asks everyone, and gives
// this validator up if a majority agree on another hash.
class Agreement {
 public:
  Agreement(Context& context, const Replay& replay, ReadSeals read, Callback<Error> on_diverged);

  void progressed(const Progress& progress);
  void receive(ValidatorId from, const SealClaim& claim);
  void tick();

 private:
  struct Poll {
    SealClaim own;
    Instant ends;
    std::map<ValidatorId, ledger::SealHash> replies;
  };

  bool may_vouch() const;
  void poll(ledger::SealNumber number, const ledger::SealHash& own);
  void count(ValidatorId from, const SealClaim& claim);
  void compare(ValidatorId from, const SealClaim& claim, const ledger::SealHash& own);
  void compare_old_seal(ValidatorId from, const SealClaim& claim);

  Context& context_;
  const Replay& replay_;
  ReadSeals read_;
  Callback<Error> on_diverged_;
  std::map<ledger::SealNumber, ledger::SealHash> recent_;
  Poll poll_;
  ValidatorId last_told_;
  Instant tell_at_;
  ledger::SealNumber told_seal_ = 0;
  ledger::SealNumber newest_claimed_ = 0;  // By any peer.
  bool reading_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
