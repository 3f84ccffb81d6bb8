#include "base/bytes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

namespace pledger {

std::string to_hex(ByteView bytes) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::optional<Bytes> from_hex(std::string_view hex) {
  // Abseil does not report bad digits.
  if (hex.size() % 2 != 0 || !std::ranges::all_of(hex, absl::ascii_isxdigit)) return std::nullopt;
  return to_bytes(as_bytes(absl::HexStringToBytes({hex.data(), hex.size()})));
}

}  // namespace pledger
