// Changes the validators of a running test cluster. Its folder has every bank's seed, so one
// process can do what the banks and the operators would do between them.
#pragma once

#include "cluster/cluster.h"
#include "ledger/validator_change.h"

namespace pledger::cluster {

// Where to ask for updates of the set.
std::vector<net::Address> member_addresses(const Layout& layout);

// Makes its keys and its folder, enacts its admission, starts it, and waits until it votes. It goes
// on running after this process.
Result<Part> add_validator(const std::filesystem::path& folder);

// Enacts its removal, waits until the others have dropped it, stops it if it runs, and destroys its
// keys and its disk.
Result<> remove_validator(const std::filesystem::path& folder, Part part);

// Only enacts the change, for validators on other machines. Their operators start and stop them.
Result<> change_validators(const std::filesystem::path& folder,
                           const ledger::ValidatorChange& change);

}  // namespace pledger::cluster
