// Before format 4 the relation knew only requests. So a bank's serial, stamp or knock was written
// as a request that does nothing: the withdrawn return of a release that cannot exist. A stamp
// follows its request, and a serial or a knock is the last of its transaction. Ledgers hold these,
// and wallets of release 0.6 read them, so this must never change.
#pragma once

#include "contracts/pool/rules/serial.h"

namespace pledger::pool {

Decision decision_for(const Serial& serial);
Decision decision_of_stamp(const Stamp& stamp);
Decision decision_of_knock(const Knock& knock);
// Nothing for a series that had no disguise.
std::optional<Decision> disguise_of(const NumberedKey& key);
// Nothing for a true request.
std::optional<NumberedKey> key_disguised_as(const Decision& decision);

// The decisions, with the keys among them. Fails with `old_format` if a key has no disguise.
Result<std::vector<Decision>> with_disguised(std::span<const Decision> decisions,
                                             std::span<const NumberedKey> keys);
// The reverse. A disguise that is out of its place stays a request.
std::vector<NumberedKey> take_disguised(std::vector<Decision>& decisions);

}  // namespace pledger::pool
