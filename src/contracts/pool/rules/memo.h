// What the pool writes in the two boxes, beside the notes.
#pragma once

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

struct OwnMemo {
  bool opening = false;             // The notes are new capacity, and not made from others.
  std::vector<Decision> decisions;  // With one counterparty at most.
};

// Five decisions with the longest refs just fit the own box. A longer ref is cut short.
Bytes encode_memo(const OwnMemo& memo);
std::optional<OwnMemo> decode_own_memo(ByteView bytes);

// The rest of the room in the receiver's note was released, and all its cash was paid.
struct PeerMemo {
  Amount granted;
};

// What a request's marker comes from.
Bytes marker_label(const Request& request);
// What the marker of an opening comes from. No request has such a label.
Bytes opening_label(ByteView intake, uint32_t number);

}  // namespace pledger::pool
