// The core's own entries that a leader may not log on its word alone.
#pragma once

#include "order/log.h"
#include "order/notary.h"

namespace pledger::order {

// Whether `payload` may follow that entry of the log. A rejoin needs its node's signature, and must
// replace that node's newest start. A change of the voters must lead to a set that the notary
// knows.
bool is_proven(const Notary& notary, const Log& log, Index after, const Payload& payload);

}  // namespace pledger::order
