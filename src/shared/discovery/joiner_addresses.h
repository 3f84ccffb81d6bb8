// Whether others could reach a joiner where its act says. One that they cannot reach never votes,
// and holds up every later change.
//
// This is policy, for before an act is signed or ordered. It rests on settings, which differ from
// one machine to another, so nothing may judge a committed act by it.
#pragma once

#include "ledger/validator_change.h"
#include "net/address.h"

namespace pledger::discovery {

// By id, and possibly empty. The ledger does not have the founders' addresses.
struct ConfiguredAddresses {
  std::vector<net::Address> peers;
  std::vector<net::Address> clients;
};

// Fails with `bad_proposal` on an address that names no one machine and port, or that is also
// another joiner's or that of a validator that stays. `after` has the change applied.
Result<> check_joiner_addresses(const ledger::ValidatorChange& change,
                                const ledger::WantedValidators& after,
                                const ConfiguredAddresses& configured = {});

}  // namespace pledger::discovery
