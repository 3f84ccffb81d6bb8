#pragma once

#include "service/api/context.h"
#include "service/api/input.h"

namespace pledger::service {

// Reads `operation` and `ref`, and checks `input`: read its other values first.
Result<RequestKey> read_key(Input& input);

// The same, with `amount` and `counterparty`.
Result<wallet::Request> read_request(const Context& context, Input& input);

// Answers with the oldest or newest of `requests`, which have no outcome, and with their count.
Result<> list_open(Context& context, Call& call,
                   const std::map<wallet::Ticket, wallet::SharedRecord>& requests, size_t most);

// Fails with `catching_up` until the wallet knows the members.
Result<pool::State::Ptr> pool_state(const Context& context);

}  // namespace pledger::service
