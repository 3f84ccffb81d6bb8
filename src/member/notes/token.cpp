#include "notes/token.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "crypto/hash.h"

namespace pledger::notes {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kChecksumBytes = 4;

}  // namespace

std::string to_token(std::string_view kind, ByteView payload) {
  const auto checksum =
      crypto::hash<Digest<struct ChecksumTag>>("token", as_bytes(kind), kVersion, payload);
  return fmt::format("{}-{:02x}{}{}", kind, kVersion, to_hex(payload),
                     to_hex(ByteView(checksum).first(kChecksumBytes)));
}

Result<Bytes> token_payload(std::string_view kind, std::string_view text) {
  const std::string token(absl::StripAsciiWhitespace({text.data(), text.size()}));
  const std::string prefix = fmt::format("{}-{:02x}", kind, kVersion);
  if (!token.starts_with(prefix)) {
    return fail("bad_key", fmt::format("expected text that starts with {}", prefix));
  }
  std::optional<Bytes> payload = from_hex(std::string_view(token).substr(prefix.size()));
  if (payload && payload->size() >= kChecksumBytes) {
    payload->resize(payload->size() - kChecksumBytes);
    if (to_token(kind, *payload) == token) return *payload;
  }
  return fail("bad_key", fmt::format("this {} is mistyped or cut short; copy it again", kind));
}

}  // namespace pledger::notes
