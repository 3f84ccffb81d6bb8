// Filler has no proofs, so a ledger that took it would have notes that nobody was entitled to.
#pragma once

#include "ledger/genesis.h"
#include "ledger/seal.h"

namespace pledger::ledger {

enum class FillerRule : uint8_t { refused, allowed };

inline FillerRule filler_rule_of(const Charter& charter) {
  return charter.test ? FillerRule::allowed : FillerRule::refused;
}

inline bool is_filler(const Seal& seal) {
  return seal.evidence.records.empty() && !seal.scan.rows.empty();
}

inline Result<> check(const Seal& seal, FillerRule rule) {
  if (rule == FillerRule::allowed || !is_filler(seal)) return {};
  return fail("diverged", "seal " + std::to_string(seal.header.number) +
                              " has rows with no proofs, which only a test ledger may have");
}

}  // namespace pledger::ledger
