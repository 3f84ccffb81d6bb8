#include "service/clerks/password.h"

#include <sodium.h>
#include <unicode/utf8.h>

#include <algorithm>

#include "base/check.h"

namespace pledger::service {
namespace {

// A stored hash names its own costs.
constexpr unsigned kPasses = 3;
constexpr size_t kMemoryBytes = 32 << 20;

constexpr size_t kMinPasswordCharacters = 12;
constexpr size_t kMaxPasswordCharacters = 256;

}  // namespace

Result<> check_new_password(std::string_view password) {
  const size_t length =
      std::ranges::count_if(password, [](char byte) { return !U8_IS_TRAIL(byte); });
  if (length >= kMinPasswordCharacters && length <= kMaxPasswordCharacters) return {};
  return fail("weak_password", "a password has 12 to 256 characters");
}

std::string hash_password(std::string_view password) {
  std::array<char, crypto_pwhash_argon2id_STRBYTES> hash{};
  PLEDGER_CHECK(crypto_pwhash_argon2id_str(hash.data(), password.data(), password.size(), kPasses,
                                           kMemoryBytes) == 0);
  return hash.data();
}

bool password_matches(const std::string& hash, std::string_view password) {
  if (hash.empty()) {
    hash_password(password);
    return false;
  }
  return crypto_pwhash_argon2id_str_verify(hash.c_str(), password.data(), password.size()) == 0;
}

}  // namespace pledger::service
