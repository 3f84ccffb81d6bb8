// For inputs with a proof or a hash, which a fuzzer would never guess. It spoils true ones instead.
#pragma once

#include "base/bytes.h"

namespace pledger::fuzz {

// Each three bytes of `edits` are an offset and what to add there.
inline Bytes spoilt(Bytes bytes, ByteView edits) {
  for (; edits.size() >= 3 && !bytes.empty(); edits = edits.subspan(3)) {
    bytes[(edits[0] << 8 | edits[1]) % bytes.size()] += edits[2];
  }
  return bytes;
}

}  // namespace pledger::fuzz
