// A call as it lies inside an envelope: its encoding, and then zeros.
#pragma once

#include "base/result.h"
#include "protocol/call.h"

namespace pledger::protocol {

// The size of the longest transaction. Transcripts differ in length, so without padding a relay
// could tell a bid from a drawdown.
inline const size_t kLeastRecordBytes =
    encoded_size(Call{ledger::Record{}}) + ledger::kMaxTranscriptBytes;

Bytes encode_padded(const Call& call);
Result<Call> decode_padded(ByteView plain);

}  // namespace pledger::protocol
