// How the API shows the two requests of a draw-and-pay as one thing.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

// Adds `pair` to the view of either half. It also rewords a draw's `no_room`, since the ledger has
// that one reason for both the limit and the line.
void add_pair(const wallet::Wallet& wallet, const RequestState& state, nlohmann::json& view);

// A payment that was a request of its own, as up to release 0.4, was withdrawn when its draw
// failed. This adds that draw's `status` and `reason`.
void add_reason_of_draw(const Context& context, const RequestState& pay, nlohmann::json& view);

}  // namespace pledger::service
