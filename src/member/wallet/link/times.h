// The few spans of time that all of the link goes by. None depends on the size of the ledger.
#pragma once

#include "base/loop.h"
#include "protocol/detours.h"

namespace pledger::wallet {

using protocol::kAsNear;

// More than a healthy commit takes in one site, or than a busy moment adds to a round trip.
inline constexpr Duration kMoment = std::chrono::milliseconds(50);
// Longer than an election. It is also the longest pause between tries, and so bounds how long a
// wallet takes to notice that an outage has ended.
inline constexpr Duration kStall = std::chrono::seconds(1);
// A server that has answered within this time is known to work. It is longer than a proof, so the
// Confirm at a proof's start still counts at its end.
inline constexpr Duration kFresh = std::chrono::milliseconds(2500);
// Of any request but those for seals. It is longer than a validator holds a call.
inline constexpr Duration kTimeout = std::chrono::seconds(4);
// How long a server's failure, speed or word still counts. A quiet wallet hears several validators
// in this time.
inline constexpr Duration kShortMemory = std::chrono::seconds(10);
// How long a measure of distance counts.
inline constexpr Duration kLongMemory = std::chrono::minutes(10);

// How much of a round trip may be the wallet's own doing, since a request and its reply each take
// two turns of the loop. No server is late until this has passed too. Otherwise a wallet that is
// short of cores would send copies and open connections, which would make it slower still.
inline Duration own_delay(const Loop& loop) { return 4 * loop.lag(); }

}  // namespace pledger::wallet
