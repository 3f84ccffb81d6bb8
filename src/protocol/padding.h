// A call as it lies inside an envelope: its encoding, and then zeros.
#pragma once

#include "base/result.h"
#include "protocol/call.h"

namespace pledger::protocol {

// Transcripts differ in length, so without this a relay could tell a bid from a drawdown.
inline constexpr size_t kLeastRecordBytes = 1920;

Bytes encode_padded(const Call& call);
Result<Call> decode_padded(ByteView plain);

}  // namespace pledger::protocol
