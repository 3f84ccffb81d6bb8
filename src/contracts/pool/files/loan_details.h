// The details that the pool's rows may have, and which rows take each.
#pragma once

#include "contracts/pool/files/sheet.h"

namespace pledger::sheets {

std::vector<Detail> loan_details();

// As Rules::uses_of gives them, for a row with this order and counterparty.
unsigned uses_of_details(const Order& order, std::string_view counterparty,
                         const std::optional<Members>& members);

// Only a wallet knows the loan of an invoice, or a payback's id. Until then they are Place{}.
Result<Bytes> pack_stated(std::span<const StatedDetail> stated, const Order& order);

// The items of a cell that names several loans or invoices, which semicolons part.
std::vector<std::string> items_in(std::string_view cell);

}  // namespace pledger::sheets
