// Passes the memory of long replies on to later ones. A wallet returns freed pages to the system
// at once, and getting them back for each seal was a quarter of its cost of following a busy
// ledger.
#pragma once

#include "net/shared_bytes.h"

namespace pledger::net {

// Both are thread-safe. The process keeps little, and not for long while replies go on coming.

// An empty buffer with room for so many bytes.
Bytes room_for_body(size_t bytes);
// The body's memory becomes a spare when its last owner lets go.
SharedBytes share_until_spare(Bytes body);

}  // namespace pledger::net
