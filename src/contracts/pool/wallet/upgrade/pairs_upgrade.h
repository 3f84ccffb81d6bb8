// What a draw-and-pay needs for another try, where releases up to 0.4 did not save it.
#pragma once

#include "contracts/pool/wallet/pairs.h"
#include "contracts/pool/wallet/returned_cash.h"

namespace pledger::pool {

// Works the returned cash out from the history.
Result<> read_old_returns(wallet::Store& store, ReturnedCash& cash);

// For a pair of which nothing was saved, so that neither half is tried again alone.
Result<std::optional<Pair>> failed_pair_of(const wallet::Wallet& wallet,
                                           const wallet::RequestState& half);

}  // namespace pledger::pool
