// Locking a member, and giving it a new key.
//
// A new key spends the member's notes. So it needs the old key's consent or a long public lock:
// otherwise a majority that holds a borrower's viewing key could take its notes unseen.
#pragma once

#include "consortium/founding.h"
#include "consortium/governance.h"

namespace pledger::consortium {

inline constexpr uint64_t kLockNoticeMs = 7 * kDayMs;

// Made by whoever holds the new seed.
NewKey new_key_of(const std::string& name, notes::Role role, const notes::SpendingKey& key,
                  const notes::ViewingKey& replaced);
// The fingerprint also covers the wrapped key, since the banks have no other way to check that.
std::string fingerprint_of(const NewKey& change);

// Makes the checks that need neither the member's consent nor a period of notice.
Result<> check_change(const PublicView& view, const NewKey& change);
// Fails with `needs_consent` if the change has none, and the banks' lock is too young at this time.
Result<> check_notice(const PublicView& view, const NewKey& change, uint64_t unix_time_ms);
// The old key's consent, still to be proved.
Result<pool::Unproved> consent_to(const PublicView& view, const NewKey& change,
                                  const notes::SpendingKey& key);

Result<std::vector<ledger::Step>> carry_out(const PublicView& view, const Lock& lock, uint64_t act);
Result<std::vector<ledger::Step>> carry_out(const PublicView& view, const NewKey& change,
                                            uint64_t act);

// The last bank with a vote keeps it when it is locked. This takes it away, if these steps give
// another bank one.
std::optional<ledger::Script> end_of_a_locked_vote(const PublicView& view,
                                                   std::span<const ledger::Step> steps);

}  // namespace pledger::consortium
