// The validators would pass over a change that cannot work, or wait for ever for its joiner. So
// such a change is refused before anyone signs.
#pragma once

#include "consortium/api/public_view.h"

namespace pledger::service {

// Checks a measure about the validators as far as a wallet can without asking one. Any other
// measure passes.
Result<> check_validators(const ledger::Charter& charter, const consortium::PublicView& view,
                          const consortium::Measure& measure);

// `summary` with the `effect` of a measure that sets or caps the bound on old disks, or calls off
// the end of a period. The measure must have passed check_validators.
nlohmann::json with_effect(nlohmann::json summary, const ledger::Charter& charter,
                           const consortium::PublicView& view, const consortium::Measure& measure);

// Only validators know where the founders are. So this sends one the act with no signatures, which
// cannot commit, and replies with `answer` unless that validator objects to an address. For any
// other measure it replies at once.
Result<> reply_if_addresses_are_free(Context& context, const Call::Ptr& call,
                                     const consortium::PublicView& view,
                                     const consortium::Proposal& proposal, nlohmann::json answer);

}  // namespace pledger::service
