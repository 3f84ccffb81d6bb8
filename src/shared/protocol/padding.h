// A call as it lies inside an envelope: its encoding, and then zeros.
#pragma once

#include <algorithm>

#include "base/result.h"
#include "protocol/call.h"

namespace pledger::protocol {

// The size of the longest private transaction. Transcripts differ in length, so without padding a
// relay could tell a bid from a drawdown.
inline const size_t kLeastRecordBytes =
    encoded_size(Call{ledger::Record{}}) + ledger::kPaddedTranscriptBytes;

template <class T>
Result<T> decode_before_zeros(ByteView plain) {
  Decoder decoder(plain);
  T value;
  const auto is_zero = [](uint8_t byte) { return byte == 0; };
  if (decoder.read(value) && std::ranges::all_of(decoder.rest(), is_zero)) return value;
  return fail("malformed", "the envelope's content is not in its format");
}

Bytes encode_padded(const Call& call);
Result<Call> decode_padded(ByteView plain);

}  // namespace pledger::protocol
