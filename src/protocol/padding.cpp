#include "protocol/padding.h"

#include <algorithm>

#include "base/codec.h"

namespace pledger::protocol {

Bytes encode_padded(const Call& call) {
  Bytes plain = encode(call);
  if (std::holds_alternative<ledger::Record>(call)) {
    plain.resize(std::max(plain.size(), kLeastRecordBytes));
  }
  return plain;
}

Result<Call> decode_padded(ByteView plain) {
  Decoder decoder(plain);
  Call call;
  const auto is_zero = [](uint8_t byte) { return byte == 0; };
  if (decoder.read(call) && std::ranges::all_of(decoder.rest(), is_zero)) return call;
  return fail("malformed", "the envelope does not hold a call");
}

}  // namespace pledger::protocol
