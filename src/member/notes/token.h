// A token is one line of text that a person can copy: "KIND-HEX", where the bytes start with a
// version and end with a checksum.
#pragma once

#include "base/codec.h"

namespace pledger::notes {

std::string to_token(std::string_view kind, ByteView payload);

// Ignores surrounding white space. Fails with `bad_key`, never repeating the text.
Result<Bytes> token_payload(std::string_view kind, std::string_view text);

template <class T>
Result<T> from_token(std::string_view kind, std::string_view text) {
  return token_payload(kind, text).and_then(decode<T>);
}

}  // namespace pledger::notes
