// `pledger wallet check`: whether a wallet with this configuration could serve its clerks.
#pragma once

#include "service/materials.h"

namespace pledger::service {

// Reads every file that `config` names, decrypts the seed, and calls the ledger once. It changes
// nothing, so it may run beside the wallet itself. A ledger that is down is only a warning, and
// those are what it returns.
Result<std::vector<std::string>> check(const Config& config);

// How many records have committed, as a quorum confirms within a few seconds. It needs no store.
Result<ledger::Position> ask_ledgers_end(const Config& config);

// Fails if one of the wallet's own certificates has expired, or is not valid yet.
Result<> check_certificates(const Config& config);

// The settings that suit a test and not a real ledger.
std::vector<std::string> warnings_about(const Config& config, const ledger::Charter& charter);

// What a wallet says about these as it starts.
void log_warnings(const Config& config, const Materials& materials);

}  // namespace pledger::service
