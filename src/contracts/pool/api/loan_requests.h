// How calls name requests about loans, and what their answers add.
#pragma once

#include "contracts/pool/wallet/engine.h"
#include "service/api/context.h"

namespace pledger::service {

// Whether the payback books this wire, however it was split.
bool is_same_wire(const wallet::Request& payback, notes::MemberId borrower, notes::Amount wired,
                  const pool::Details& stated);

// As Plugin::complete. It also turns an invoice into its loan and `wired` into its parts, and gives
// a correction the amount and counterparty of what it corrects.
Result<> complete_about_loans(const Context& context, Input& stated, const Retry& retry,
                              wallet::Request& request, pool::Lending::Drafts& drafts);

// Adds `reversal` to the view of one that has committed.
void add_reversal(const pool::Engine& engine, ByteView details, nlohmann::json& view);

}  // namespace pledger::service
