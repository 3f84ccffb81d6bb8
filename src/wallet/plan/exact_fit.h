// Serves requests that need all of a side, or nearly all, in two rounds.
//
// Best-fit packing leaves a little change in every transaction, which the last requests must then
// collect over many rounds. Here pieces and requests are laid end to end instead. A request that
// lies within one transaction's inputs is served at once. One that straddles is booked for the next
// round, and the change on either side of it is cut to its exact amount.
#pragma once

#include "wallet/plan/draft.h"

namespace pledger::wallet::plan {

// A transaction for the next round. Pieces of one value are alike, so it names only their values.
struct Booking {
  Wave wants;
  std::vector<Amount> values;
};

struct ExactFit {
  std::vector<Draft> drafts;  // With their outputs. Their inputs are off the shelves.
  std::vector<Booking> bookings;
  Wave blocked;  // Left for a later round, the largest first.
};

// All of `wave` must spend the same side. Makes at most `slots` drafts.
ExactFit fit_exactly(Wave wave, Stock& stock, const Policy& policy, size_t slots);

// Takes the booking's pieces, sealed ones by choice, or nothing if one no longer exists.
Claims claim_pieces(const Booking& booking, Stock& stock);

}  // namespace pledger::wallet::plan
