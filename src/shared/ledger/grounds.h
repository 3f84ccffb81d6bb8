// What a reader judges a recovery by, when it holds updates that the recovery leaves out.
#pragma once

#include "ledger/validator_set.h"

namespace pledger::ledger {

// A reader keeps these wherever it keeps its set.
struct Grounds {
  std::optional<GovernorsHash> governors;  // Of the newest certificate that it has seen.
  // Of the set that it began with. Until it sees a certificate, the later updates are only those
  // that it happened to hear first, so they keep out no recovery that it would have taken before.
  uint64_t first_version = UINT64_MAX;

  Grounds beginning_with(const ValidatorSet& set) const {
    return {governors, std::min(first_version, set.version())};
  }
};

// As `advanced`, for updates that anyone may have sent.
SharedSet after_hearing(const SharedSet& set, std::span<const SignedUpdate> updates,
                        const Grounds& grounds);

// Whether the updates claim a recovery that `set` lacks.
bool has_later_recovery(std::span<const SignedUpdate> updates, const ValidatorSet& set);

}  // namespace pledger::ledger
