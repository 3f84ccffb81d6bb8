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

Result<Call> decode_padded(ByteView plain) { return decode_before_zeros<Call>(plain); }

}  // namespace pledger::protocol
