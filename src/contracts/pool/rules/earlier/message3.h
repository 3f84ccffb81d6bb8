// How formats 2 and 3 pack one request. Ledgers hold these bytes, so this must never change.
#pragma once

#include "contracts/pool/rules/message.h"

namespace pledger::pool::format3 {

inline constexpr Outcome kLastOutcome = Outcome::withdrawn;

extern const MessageCodec kCodec;

}  // namespace pledger::pool::format3
