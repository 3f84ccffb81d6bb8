// Listing and searching the requests that have no outcome yet.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

// Answers with a page of `requests`, which are the wallet's pending or held ones.
// The answer also has the values in `beside`.
Result<> list_open(Context& context, const Call::Ptr& call, const wallet::RecordsByTicket& requests,
                   nlohmann::json beside = nlohmann::json::object());

}  // namespace pledger::service
