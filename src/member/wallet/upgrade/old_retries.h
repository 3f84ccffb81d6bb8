// Pairs that were tried again under releases up to 0.5. Their only pair was the draw-and-pay.
#pragma once

#include "wallet/store/store.h"

namespace pledger::wallet {

// Those releases wrote a failed round of a draw over a committed one, which the history still has.
Result<> restore_standing_draws(Store& store);
// They also chose at its entry that a retry would only pay. Each such retry gets a draw to go with
// it, for the judge to use or leave out.
Result<> make_retries_whole(Store& store);

}  // namespace pledger::wallet
