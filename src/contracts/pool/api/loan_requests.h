// How calls name requests about loans, and what their answers add.
#pragma once

#include "contracts/pool/api/coming_loans.h"
#include "service/api/context.h"

namespace pledger::service {

// As Plugin::complete. It also turns an invoice into its loan, and gives a correction the amount
// and counterparty of what it corrects.
Result<> complete_about_loans(const Context& context, Input& stated, const Retry& retry,
                              ComingLoans& coming, wallet::Request& request);

// Adds `reversal` to the view of one that has committed.
void add_reversal(const pool::Engine& engine, ByteView details, nlohmann::json& view);

// Whether the details stand in for the request's amount.
bool imply_an_amount(wallet::Operation operation, const Input& details);

}  // namespace pledger::service
