// A wire is a payback of which the clerk gave only the whole sum, as its amount and as
// Details::wired. Its request keeps that form unless it commits. The ledger has only parts.
#pragma once

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

bool is_wire(const LedgerRequest& request);

// Whether its amount or its outcome depends on the loans in the request's turn. A wire is split
// then, and any payback with a value date is kept from the loans that came after that day. One
// that spends a credit must still have it.
bool needs_completing(const LedgerRequest& request);

// The amount, with any interest, fees and surplus.
Amount whole_sum_of(const LedgerRequest& request);
// What a payback adds to the credit of its line.
Amount change_of_credit(Amount principal, const Details& details);

// The same request, as if its clerk had given the id of its loan, and not the invoice.
LedgerRequest by_loan_id(LedgerRequest request);

// These take a payback, in any form.
LedgerRequest as_wire(LedgerRequest payback);
LedgerRequest as_one_sum(LedgerRequest payback);
LedgerRequest without_shares(LedgerRequest payback);
// The longest that completing can make of it, but for shares, which it states only if they fit.
LedgerRequest longest_form_of(LedgerRequest payback);

// A wire that came to nothing has no parts. The ledger has it as one sum that passes over credits,
// as only wires do, and a wallet reads that back as the wire.
Decision as_on_the_ledger(Decision decision);
Decision as_entered(Decision decision);

// A reversal, with that value as its Details::overtaken_by.
LedgerRequest as_overtaken_by(uint64_t positions, LedgerRequest reversal);

// Whether `held` has all that `asked` states, and beyond that only what completing it may add, or
// the value date that an acceptance or a payback gets when it is asked again after a recovery.
// Principal alone that states Passing::newer_loans is never what a wire was completed as.
bool may_be_completed_as(const LedgerRequest& asked, const LedgerRequest& held);

}  // namespace pledger::pool
