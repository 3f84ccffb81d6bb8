// How a wallet, or a tool that calls as one does, reaches a test cluster's ledger.
#pragma once

#include "cluster/layout.h"
#include "wallet/link/https_transport.h"

namespace pledger::cluster {

using SharedEndpoints = std::shared_ptr<const wallet::Endpoints>;

// Straight to the validators.
SharedEndpoints direct_endpoints(const Layout& layout);
// Through the relays, if the cluster has any, with a fresh certificate in this member's name.
Result<SharedEndpoints> endpoints_of(const Layout& layout, const std::string& member);

}  // namespace pledger::cluster
