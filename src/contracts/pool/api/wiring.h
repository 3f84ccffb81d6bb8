// The one place that decides who wires the real money for an acceptance. Commands, results and the
// page only pass on what it says.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

enum class Wirer : uint8_t { you, another, unknown, nobody };

// For a committed acceptance that bears the name `clerk`, as `caller` sees it.
Wirer who_wires(std::string_view caller, std::string_view clerk);

// Adds `wire` to the view of an acceptance, and leaves any other request's as it is.
void add_wiring(const Context& context, std::string_view caller, const RequestState& state,
                nlohmann::json& view);

}  // namespace pledger::service
