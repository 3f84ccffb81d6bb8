#include "protocol/pace.h"

#include <absl/strings/numbers.h>

#include "base/codec.h"
#include "crypto/random.h"

namespace pledger::protocol {
namespace {

using std::chrono::milliseconds;

constexpr std::string_view kContext = "pledger.pace";

struct EncryptedPace {
  uint64_t nonce = 0;
  Bytes encrypted;
};

uint32_t milliseconds_in(Duration pace) { return std::chrono::ceil<milliseconds>(pace).count(); }

Duration bounded(uint32_t pace_ms) {
  return std::min<Duration>(milliseconds(pace_ms), kSlowestPace);
}

}  // namespace

std::string write_pace(Duration pace) { return std::to_string(milliseconds_in(pace)); }

Duration read_pace(std::string_view header) {
  uint32_t pace_ms = 0;
  return absl::SimpleAtoi(std::string(header), &pace_ms) ? bounded(pace_ms) : Duration{};
}

std::string encrypt_pace(const crypto::Key& reply_key, Duration pace) {
  const auto nonce = crypto::random<uint64_t>();
  const Bytes plain = encode(milliseconds_in(pace));
  return to_hex(
      encode(EncryptedPace{nonce, crypto::encrypt(reply_key, nonce, plain, as_bytes(kContext))}));
}

Duration open_pace(const crypto::Key& reply_key, std::string_view header) {
  if (header.empty()) return {};
  const auto parts = decode<EncryptedPace>(from_hex(header).value_or(Bytes{}));
  if (!parts) return {};
  const auto plain = crypto::decrypt(reply_key, parts->nonce, parts->encrypted, as_bytes(kContext));
  return plain ? bounded(decode<uint32_t>(*plain).value_or(0)) : Duration{};
}

}  // namespace pledger::protocol
