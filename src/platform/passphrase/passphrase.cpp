#include "passphrase/passphrase.h"

#include <absl/strings/ascii.h>
#include <sodium.h>

#include <algorithm>

#include "base/check.h"
#include "base/files.h"
#include "passphrase/command.h"

namespace pledger::passphrase {
namespace {

// The files do not name these costs, so changing them needs new versions of those.
constexpr unsigned kPasses = 3;
constexpr size_t kMemoryBytes = 32 << 20;
constexpr uint64_t kNonce = 0;  // The salt gives each secret a key of its own.

constexpr long kMinCharacters = 12;
constexpr long kMaxCharacters = 256;

crypto::Key key_from(std::string_view passphrase, const Salt& salt) {
  crypto::KeyBytes key;
  PLEDGER_CHECK(crypto_pwhash(key.bytes.data(), key.bytes.size(), passphrase.data(),
                              passphrase.size(), salt.bytes.data(), kPasses, kMemoryBytes,
                              crypto_pwhash_ALG_ARGON2ID13) == 0);
  return crypto::Key(key);
}

bool starts_character(char byte) { return (static_cast<uint8_t>(byte) & 0xC0U) != 0x80U; }

}  // namespace

std::string Source::description() const {
  return file.empty() ? "the passphrase from the command" : "the passphrase in " + file.string();
}

Result<std::string> read(const Source& source) {
  if (source.file.empty() == source.command.line.empty()) {
    return fail("bad_config",
                "set one of `passphrase_file` and `passphrase_command`, and not both");
  }
  const auto content =
      source.file.empty() ? output_of(source.command) : read_text_file(source.file);
  PLEDGER_TRY(content);
  std::string passphrase(absl::StripAsciiWhitespace(*content));
  const long length = std::ranges::count_if(passphrase, starts_character);
  if (length >= kMinCharacters && length <= kMaxCharacters) return passphrase;
  const std::string where = source.file.empty() ? "the passphrase's command must print"
                                                : source.file.string() + " must hold";
  return fail("weak_password", where + " 12 to 256 characters");
}

Result<std::string> read_to_seal(const Source& source) {
  Result<std::string> first = read(source);
  if (!first || source.command.line.empty()) return first;
  Result<std::string> second = read(source);
  if (!second || *second == *first) return second;
  return fail("command_failed", "the passphrase's command does not print the same each time");
}

Sealed seal(std::string_view passphrase, const Salt& salt, ByteView secret) {
  return {salt, crypto::encrypt(key_from(passphrase, salt), kNonce, secret)};
}

std::optional<Bytes> unseal(std::string_view passphrase, const Sealed& sealed) {
  return crypto::decrypt(key_from(passphrase, sealed.salt), kNonce, sealed.ciphertext);
}

}  // namespace pledger::passphrase
