// The follower of a wallet whose host reads the ledger for it.
#pragma once

#include "host/core/window.h"
#include "wallet/sync/follower.h"

namespace pledger::host {

struct Lodging {
  Window& window;  // It must have a head, and outlive the follower.
  Seat seat;
  // Whether no transaction of this store's has been under way, since the host started, that it has
  // not read. The host's own confirmation then serves for the first `catch_up`.
  bool was_at_rest = true;
};

// The store keeps the paths of its notes and a cursor, as a lone wallet's does, and no public
// state. Listeners see the seals with the member's rows, and only some of the others.
Result<std::unique_ptr<wallet::Follower>> open_hosted_follower(
    const Lodging& lodging, const wallet::FollowerPorts& ports, const ledger::LedgerId& ledger,
    const notes::ViewingKey& key, std::vector<wallet::Listener*> listeners);

}  // namespace pledger::host
