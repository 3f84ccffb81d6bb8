// What of a store goes with its member to a new key. See Keyring::hand_over.
#pragma once

#include "wallet/store/storage.h"

namespace pledger::wallet {

// It drops all that the old seed's holder could have left to act later, whichever part wrote it.
WriteBatch carried_part_of(WriteBatch batch);

}  // namespace pledger::wallet
