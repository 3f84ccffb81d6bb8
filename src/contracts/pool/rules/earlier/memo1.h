// What the pool wrote in the boxes of format 1. Ledgers hold these bytes, so this must never
// change.
#pragma once

#include "contracts/pool/rules/memo.h"

namespace pledger::pool::format1 {

std::optional<OwnMemo> own_memo_in(ByteView bytes);
// One request for each kind that the note holds.
std::optional<std::vector<LedgerRequest>> requests_in(const notes::ReceivedNote& note);

}  // namespace pledger::pool::format1
