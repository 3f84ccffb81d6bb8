// How the API shows the two requests of a draw-and-pay as one thing.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

// Adds `pair` to the view of either half. It also rewords a draw's `no_room`, since the ledger has
// that one reason for both the limit and the line.
void add_pair(const wallet::Wallet& wallet, const RequestState& state, nlohmann::json& view);

// Whether the whole stands as its payment does, and not as its draw.
bool stands_as_payment(std::string_view status_of_draw, std::string_view status_of_pay);

// One row of a result, from the views of both halves.
nlohmann::json as_one_row(nlohmann::json draw, nlohmann::json pay);

}  // namespace pledger::service
