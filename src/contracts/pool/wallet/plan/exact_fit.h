// Serves requests that need all of a side, or nearly all, in two rounds.
//
// Best-fit packing leaves a little change in every transaction, which the last requests must then
// collect over many rounds. Here the second round is booked along with the first, so that each
// piece of change has a request waiting for it, and one more note is cut to the cent that it lacks.
#pragma once

#include "contracts/pool/wallet/plan/second_round.h"

namespace pledger::wallet::plan {

struct ExactFit {
  std::vector<Draft> drafts;  // With their outputs. Their inputs are still on the shelves.
  std::vector<Booking> bookings;
  Wave blocked;  // Left for a later round, the largest first.
};

// All of `wave` must spend the same side. Makes at most `slots` drafts.
ExactFit fit_exactly(const Wave& wave, Stock& stock, const Policy& policy, size_t slots);

// Takes the booking's pieces, sealed ones by choice, or nothing if one no longer exists.
Claims claim_pieces(const Booking& booking, Stock& stock);

}  // namespace pledger::wallet::plan
