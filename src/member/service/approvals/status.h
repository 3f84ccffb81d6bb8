// How clerks name a request, and the status that they see for it.
#pragma once

#include "wallet/requests/request.h"

namespace pledger::service {

using wallet::RequestState;

// A withdrawal counts as `rejected`, and its reason tells the two apart.
enum class Status : uint8_t { awaiting_approval, pending, committed, refused, rejected };
constexpr Status last_value(Status) { return Status::rejected; }
std::string_view to_string(Status status);
constexpr bool is_final(Status status) { return status >= Status::committed; }

Status status_of(wallet::Outcome outcome);
Status status_of(const RequestState& state);

using RequestName = std::pair<wallet::Operation, std::string>;
inline RequestName name_of(const wallet::Request& request) {
  return {request.operation, request.ref};
}

}  // namespace pledger::service
