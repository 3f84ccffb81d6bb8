// A call that arrives before the wallet has caught up may wait for the very seal that ends its
// credentials, and would then be shown the books of today.
#pragma once

#include "service/api/call.h"
#include "service/clerks/restore.h"

namespace pledger::service {

// For a call that changes nothing. Once a restore comes to light, the channel that this returns
// asks the caller to send the call again, or breaks its stream off.
std::unique_ptr<Channel> unless_restored(std::unique_ptr<Channel> channel, const Restore& restore);

}  // namespace pledger::service
