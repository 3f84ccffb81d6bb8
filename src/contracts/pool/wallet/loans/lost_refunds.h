// What a refund that a recovery has lost says about the one that takes its place.
#pragma once

#include "contracts/pool/wallet/codes.h"
#include "wallet/contract.h"

namespace pledger::pool {

// The cash that it had spent without drawing it, if there was one. A larger draw would take the
// room of what had come after it, and a smaller one the cash.
std::optional<Amount> cash_of_lost_refund(wallet::Host& host, const Place& payback);

// Whether the refund, or a draw for it, had committed at the lost position `last` or before it.
bool had_begun_refund(wallet::Host& host, const Place& payback, ledger::Position last);

}  // namespace pledger::pool
