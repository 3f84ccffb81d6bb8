// What a call says: its body, its query and its path.
#pragma once

#include "document/reader.h"
#include "service/api/call.h"

namespace pledger::service {

using Input = document::Reader;

// Null if the body is not plain JSON, which a reader then refuses.
inline nlohmann::json json_in(const Call& call) {
  return document::parse_untrusted(as_text(call.request.body));
}
inline Input body_of(const Call& call) { return Input(json_in(call)); }
inline Input query_of(const Call& call) { return Input(nlohmann::json(call.request.query())); }

// The id that stands in hex in the call's path. Fails with `not_found`, saying that no `kind` has
// it.
template <class Id>
Result<Id> id_in_path(const Call& call, const std::string& kind) {
  return decode<Id>(from_hex(call.parameter).value_or(Bytes{})).map_error([&](const Error&) {
    return Error{"not_found", "no " + kind + " has this id"};
  });
}

}  // namespace pledger::service
