// Which draw a payment was entered with, however long ago.
#pragma once

#include "wallet/wallet.h"

namespace pledger::pool {

// One attempt at a draw-and-pay.
struct Pair {
  wallet::Request draw;
  wallet::Request pay;
};

// Saves that one of a pair's halves belongs to it.
void remember_half(wallet::Store& store, const wallet::Request& half, const Pair& pair);

// A payment that is withdrawn because its own, separate draw failed would else look like the half
// of an old pair. See failed_pair_of.
void remember_as_single(wallet::Store& store, const wallet::Request& payment);
Result<bool> is_known_as_single(const wallet::Store& store, const wallet::Request& payment);

// For a request that is in no seal yet.
std::optional<Pair> pair_of(const wallet::RequestRecord& half);
// For one that is.
Result<std::optional<Pair>> saved_pair_of(const wallet::Store& store, const wallet::Request& half);

}  // namespace pledger::pool
