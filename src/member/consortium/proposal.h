// A proposal says in plain terms what an act is to do. Governors never sign a script that someone
// hands them: each rebuilds the motion from the proposal and its own copy of the public fields.
#pragma once

#include "consortium/enrolment.h"
#include "contracts/pool/rules/opening.h"
#include "ledger/validator_change.h"
#include "ledger/wanted_format.h"

namespace pledger::consortium {

inline constexpr size_t kMaxAdmissions = 2000;  // In one act.
// An act holds each opening twice, as a step and in its proposal, and must stay within its size.
inline constexpr size_t kMaxTakers = 64;

inline constexpr uint64_t kLastTimeMs = 253'402'300'799'000;  // The end of the year 9999.

// Proofs in flight stay valid. A bank also becomes a governor.
struct Admit {
  std::vector<Enrolment> members;
};

// Suspends or reinstates. Proofs in flight get `retry`.
struct SetSuspended {
  std::string member;
  bool suspended = true;
};

// Freezes or reopens. Proofs in flight get `retry`.
struct SetFrozen {
  bool frozen = true;
};

// Each of `takers` adds an opening with its hidden share of `amount` before anyone signs.
struct Raise {
  notes::Amount amount;
  Digest<struct RaiseNonceTag> nonce;
  std::vector<std::string> takers;
  std::vector<ledger::Transaction> openings;
};

struct Deploy {
  std::string relation;  // Such as "auction/1".
};

// Names the first seal at or after this time, and no earlier than the act's own, as one at which
// the pool's total may be opened.
struct EndPeriod {
  uint64_t unix_time_ms = 0;
};

// Locks a member, or one that has locked itself, and starts the notice that a new key needs if it
// has no consent. A bank loses its vote until then. Proofs in flight get `retry`.
struct Lock {
  std::string member;
};

// Replaces a member's keys, and ends its lock. Proofs in flight get `retry`.
struct NewKey {
  Enrolment member;         // With the new keys.
  notes::Address replaces;  // The address of the present ones.
  Bytes wrapped_key;        // The present viewing key: see notes::wrap_key.
  std::optional<ledger::Transaction> consent;
};

// Ends a bank's vote, draws and grants. It is also the public notice after which the bank's key may
// leave the pool's total, unless the bank has consented to that. Proofs in flight get `retry`.
struct Retire {
  std::string bank;
  std::optional<EqualLogs> consent;
};

// Ends a period at this act, and starts a new sum under the keys of the banks that there are now.
// Proofs in flight get `retry`.
struct NewSum {};

// Names the ledger's next format, to which the validators switch once all of them can write it.
// Naming the present one calls that off.
struct NewFormat {
  ledger::Format format{};
};

using Measure = std::variant<Admit, SetSuspended, SetFrozen, Raise, Deploy, EndPeriod,
                             ledger::ValidatorChange, Lock, NewKey, Retire, NewSum, NewFormat>;

struct Proposal {
  ledger::LedgerId ledger;
  uint64_t id = 0;  // The act's number. It is random, and the ledger takes it once.
  Measure measure;
  uint64_t version = 0;  // Of what the measure changes: see versions.h.
  uint64_t expires_unix_ms = kLastTimeMs;
};

// As an act carries it. Wallets make every act again from these bytes, also years later, so what a
// measure of this version does must never change, and nor must its title.
Bytes encode_proposal(const Proposal& proposal);
Result<Proposal> decode_proposal(ByteView bytes);

bool admits_only_exporters(const Measure& measure);

// One sentence, which is also the act's title on a ledger of that format.
std::string describe(const Measure& measure, ledger::Format format = ledger::Format::v3);

}  // namespace pledger::consortium
