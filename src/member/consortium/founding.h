// Act 0, for a real consortium and for a test.
#pragma once

#include "consortium/enrolment.h"
#include "contracts/pool/rules/opening.h"
#include "ledger/genesis.h"

namespace pledger::consortium {

inline constexpr uint64_t kDayMs = 24 * 3'600'000ULL;
// The shortest month, so that every month's end can be opened.
inline constexpr uint64_t kDefaultDecryptionIntervalMs = 28 * kDayMs;

// All that the founders agree on in public.
struct Founding {
  ledger::Charter charter;
  notes::Amount capacity;
  uint64_t decryption_interval_ms = kDefaultDecryptionIntervalMs;
  std::vector<Enrolment> members;     // A member's id is its index.
  std::optional<uint16_t> old_disks;  // See ledger/old_disks.h.
  ledger::Format format = ledger::kCurrentFormat;
};

// The pool as the founders' openings are proved against it.
Result<pool::State::Ptr> founding_state(const Founding& founding);
pool::Intake founding_intake(const Founding& founding);

Result<ledger::Genesis> genesis_of(const Founding& founding, const pool::State& state,
                                   std::vector<ledger::Transaction> openings);

}  // namespace pledger::consortium
