// The banks take hours to sign. Machines may come back meanwhile, and the ledger may commit again.
#pragma once

#include <set>

#include "chain/source.h"
#include "validator/recovery/recovery_act.h"
#include "validator/recovery/testimony.h"

namespace pledger::validator {

// The log's entries after that point which have requests.
std::set<EntryHash> requests_after(order::Point point, const Testimony& log);

inline constexpr const char* kLossNotAccepted = "loss_not_accepted";

// Whether the voters of its own time signed it, whatever a recovery has left out since. One from
// voters that `known` never had may be of seals that changed them. It passes if it has a known
// validator's signature that the witness's operator, if any, could not have made.
bool may_be_genuine(const ledger::ValidatorSet& known, const ledger::Certificate& certificate,
                    std::optional<ValidatorId> witness);

// In these, `known` is the set that follows the act, or a later one.
ledger::ValidatorIds witnesses_for(const ledger::ValidatorSet& known, const RecoveryAct& act);
// Whether the act's epoch has certified a seal. From then on, no act could keep both histories.
bool has_taken_effect(const ledger::ValidatorSet& known, const RecoveryAct& act,
                      const Testimonies& testimonies);
// Until the act has taken effect, it fails if a witness answers with no testimony.
Result<Testimonies> testimonies_in(const ledger::ValidatorSet& known, const RecoveryAct& act,
                                   const std::map<ValidatorId, net::HttpResponse>& responses);
// Fails with kLossNotAccepted if a witness holds something that the act neither keeps nor declares
// lost. That is a certified seal, or a request that a new voter has logged since the draft.
// If the act was drafted from no more logs than a bare majority, any witness's log counts.
Result<> check_not_stale(const ledger::ValidatorSet& known, const RecoveryAct& act,
                         const Testimonies& testimonies);
// The same for an archive's newest certificate.
Result<> check_archive_is_kept(const ledger::ValidatorSet& known, const RecoveryAct& act,
                               chain::Source& archive);
// The same for a validator that has installed the act and is about to start.
Result<> check_still_not_stale(const ledger::ValidatorSet& known, const RecoveryAct& act,
                               const Testimonies& testimonies);

}  // namespace pledger::validator
