// What every feed does for the client that it reads through.
#pragma once

#include "wallet/link/client.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

// A validator's word on its newest seal exposes a source that lags, and one that runs ahead.
inline constexpr Duration kAskInterval = std::chrono::seconds(3);

// Takes the validators from a seal. It fails if what follows the seal needs a later release. Going
// on would mean trusting validators that have left, or waiting in silence for a seal that can be
// read.
Result<> learn_from_seal(Client& client, const SealView& seal);

// A wallet that read past a recovery's seal may get no other sign of it than a reply's position for
// a long time, since the new seals have numbers that it has passed.
void look_for_recovery(Client& client, const ledger::SealHeader& last_read,
                       const protocol::Reply& reply, Instant now);

}  // namespace pledger::wallet
