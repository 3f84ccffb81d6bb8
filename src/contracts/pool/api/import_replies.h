// What the routes for uploads and for their results share.
#pragma once

#include "contracts/pool/api/plugin.h"
#include "service/api/context.h"

namespace pledger::service {

nlohmann::json import_json(const Context& context, const Import& import);

// Whether its reference may be asked afresh, with any content.
bool came_to_nothing(const RequestState& state);

// With the status, reason and receipt of whatever holds the row's reference now. If nothing does,
// the status is `unentered`.
nlohmann::json row_json(const Views& views, const sheets::Row& row,
                        const std::optional<RequestState>& state, std::string_view unentered);

// Saves and begins `import`, unless one has its id already. Either way, that is the answer.
Result<> begin_once(Context& context, const Call::Ptr& call, const Import& import,
                    std::span<const sheets::Row> rows, const Source& source);

}  // namespace pledger::service
