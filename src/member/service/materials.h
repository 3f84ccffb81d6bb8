#pragma once

#include "ledger/genesis.h"
#include "net/process_metrics.h"
#include "notes/keys.h"
#include "service/folder/config.h"
#include "wallet/link/https_transport.h"
#include "wallet/wallet.h"

namespace pledger::service {

// What the configuration's files hold.
struct Materials {
  notes::Seed seed;
  ledger::Charter charter;
  net::Tls server_tls;
  wallet::Endpoints endpoints;
  net::Expiries certificates;
  net::Tls provers_tls;
  wallet::FeedMode feed = wallet::FeedMode::full;
  Bytes sealed_seed{};  // As in OpenedSeed.
};

Result<Materials> read_materials(const Config& config);
// The same for a host, which has a seed and no wallet of its own. A new certificate must go on
// naming each of `hosts`.
Result<Materials> read_materials_but_store(const Config& config,
                                           const std::vector<std::string>& hosts = {});
// Has its certificates renewed when they are due, for as long as they are in use.
void begin_renewing(const Config& config, const Materials& materials);
Result<wallet::Endpoints> read_endpoints(const Config& config, const ledger::Charter& charter);

}  // namespace pledger::service
