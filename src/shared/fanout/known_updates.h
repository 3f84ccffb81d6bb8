// How a relay keeps its requests from validators whose ledger lacks an update of their set. See
// protocol::kUpdatesHeader.
#pragma once

#include "ledger/validator_set.h"
#include "net/http.h"

namespace pledger::fanout {

net::HttpRequest with_known_updates(net::HttpRequest request, const ledger::ValidatorSet& known);

// Nobody has signed it, but it can hold up only this request.
uint64_t updates_known_to_sender(const net::HttpRequest& request);

// Not `unavailable`, which would say that no earlier copy of a call was taken.
net::HttpReply lacks_update_reply();

}  // namespace pledger::fanout
