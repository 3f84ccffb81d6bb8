// What a member can do about a key that has leaked, by proofs of that key. An exporter has no
// signing key, so these are transactions.
#pragma once

#include "contracts/pool/rules/builder.h"
#include "ledger/act.h"

namespace pledger::pool {

// Locks the sender, with no bank's help. It is public who did so. It replaces the registry's roots,
// so every proof in flight is made again, and nothing of the member's can commit after it.
Result<Unproved> build_lock(const State::Ptr& state, const notes::SpendingKey& key,
                            const ledger::Footing& anchor);

inline constexpr const char* kSuccessionField = "succession";  // Set only while an act runs.

// One member's change of keys.
struct Succession {
  MemberId member = 0;
  notes::PublicKeys from;
  // The hash of all that the act installs. With only the new spending key here, a majority could
  // put a key of its own in the pool's total, and claim the bank's consent to that.
  Digest<struct SuccessorTag> to;
};

// The consent of the key `succession.from`, which may be locked. It holds only inside an act that
// runs consent_steps, and names no root, so it stays good while the banks collect signatures.
Result<Unproved> build_consent(const State::Ptr& state, const notes::SpendingKey& key,
                               const Succession& succession);

// The steps of an act that require the consent. Whoever makes the act must check that `from` is
// what the registry has for the member. Fails with `bad_consent` on any other transaction.
Result<std::vector<ledger::Step>> consent_steps(const Succession& succession,
                                                ledger::Transaction consent);

}  // namespace pledger::pool
