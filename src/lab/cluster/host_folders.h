// A test cluster's host, on one machine or three.
#pragma once

#include "cluster/layout.h"
#include "service/folder/config.h"

namespace pledger::cluster {

inline constexpr const char* kHostDomain = "host.localhost";

// Makes its folders, with the plan's hosted members. Each gets a login in its `wallet_folder`.
// `common` says how it reaches the ledger, by files in the first machine's folder.
Result<> make_host(const Layout& layout, const Plan& plan, service::Config common,
                   std::span<const notes::Seed> seeds);

}  // namespace pledger::cluster
