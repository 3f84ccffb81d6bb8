// The one place that decides who wires the real money for an acceptance. Commands, results and the
// page only pass on what it says.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

enum class Wirer : uint8_t { you, another, unknown, nobody };

// For a committed acceptance that `clerk` entered at that time, as the caller sees it.
Wirer who_wires(const Context& context, const Call& call, std::string_view clerk,
                uint64_t entered_ms);

// Whether its acceptance has been cancelled, or is about to be. Nobody is then told to wire it.
bool is_called_off(const Context& context, const std::string& payment_id);

// Whether another person may now have the name that a clerk had at that time.
bool may_have_changed_hands(const Context& context, std::string_view clerk, uint64_t since_ms);

// Adds `wire` to the view of an acceptance, and leaves any other request's as it is.
void add_wiring(const Context& context, const Call& call, const RequestState& shown,
                nlohmann::json& view);

}  // namespace pledger::service
