#include "protocol/pace.h"

#include <absl/strings/numbers.h>

#include "base/codec.h"
#include "crypto/random.h"

namespace pledger::protocol {
namespace {

using std::chrono::milliseconds;

constexpr std::string_view kContext = "pledger.pace";
constexpr std::string_view kContextOfLinks = "pledger.links-full";

struct EncryptedWord {
  uint64_t nonce = 0;
  Bytes encrypted;
};

std::string encrypt_word(const crypto::Key& key, std::string_view context, ByteView plain) {
  const auto nonce = crypto::random<uint64_t>();
  return to_hex(
      encode(EncryptedWord{nonce, crypto::encrypt(key, nonce, plain, as_bytes(context))}));
}

std::optional<Bytes> open_word(const crypto::Key& key, std::string_view context,
                               std::string_view header) {
  if (header.empty()) return std::nullopt;
  const auto parts = decode<EncryptedWord>(from_hex(header).value_or(Bytes{}));
  if (!parts) return std::nullopt;
  return crypto::decrypt(key, parts->nonce, parts->encrypted, as_bytes(context));
}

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
  return encrypt_word(reply_key, kContext, encode(milliseconds_in(pace)));
}

Duration open_pace(const crypto::Key& reply_key, std::string_view header) {
  const std::optional<Bytes> plain = open_word(reply_key, kContext, header);
  return plain ? bounded(decode<uint32_t>(*plain).value_or(0)) : Duration{};
}

std::string encrypt_links_full(const crypto::Key& reply_key) {
  return encrypt_word(reply_key, kContextOfLinks, {});
}

bool open_links_full(const crypto::Key& reply_key, std::string_view header) {
  return open_word(reply_key, kContextOfLinks, header).has_value();
}

}  // namespace pledger::protocol
