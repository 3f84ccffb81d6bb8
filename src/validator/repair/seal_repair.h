#pragma once

#include <set>

#include "validator/context.h"

namespace pledger::validator {

// Replaces old seals whose stored bytes turn out to be damaged with a peer's copies.
class SealRepair {
 public:
  SealRepair(Context& context, std::shared_ptr<store::Archive> archive,
             Callback<ledger::SealNumber> on_repaired)
      : context_(context), archive_(std::move(archive)), on_repaired_(std::move(on_repaired)) {}

  // Further ones are reported again by their next reader.
  static constexpr size_t kMaxDamaged = 16;

  void report(ledger::SealNumber number);
  bool awaits(const SealCopies& copies) const { return damaged_.contains(copies.first); }
  void receive(SealCopies copies);
  void hearing_from(ValidatorId peer);  // Part of a reply has come.
  void tick();

 private:
  Context& context_;
  std::shared_ptr<store::Archive> archive_;
  Callback<ledger::SealNumber> on_repaired_;
  std::set<ledger::SealNumber> damaged_;
  std::set<ValidatorId> asked_;
  Instant asked_at_;
  Instant ask_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
