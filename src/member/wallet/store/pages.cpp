#include "wallet/store/pages.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <memory>

#include "base/check.h"

namespace pledger::wallet {
namespace {

// A page ends with its initial vector, its HMAC and padding.
constexpr size_t kAesBlockBytes = 16;
constexpr size_t kVectorAt = kPageBytes - 48;
constexpr size_t kHmacAt = kVectorAt + kAesBlockBytes;
constexpr size_t kApplicationIdAt = 68;

crypto::Key hmac_key_of(const crypto::Key& key, ByteView salt) {
  constexpr uint8_t kSaltMask = 0x3a;
  constexpr int kRounds = 2;
  Bytes masked = to_bytes(salt.first(kPageSaltBytes));
  for (uint8_t& byte : masked) byte ^= kSaltMask;
  const auto& secret = key.reveal().bytes;
  crypto::KeyBytes derived;
  PLEDGER_CHECK(PKCS5_PBKDF2_HMAC_SHA1(reinterpret_cast<const char*>(secret.data()), secret.size(),
                                       masked.data(), masked.size(), kRounds, derived.bytes.size(),
                                       derived.bytes.data()) == 1);
  return crypto::Key(derived);
}

}  // namespace

uint32_t big_endian_at(ByteView bytes, size_t offset) {
  uint32_t number = 0;
  for (const uint8_t byte : bytes.subspan(offset, sizeof number)) number = number << 8 | byte;
  return number;
}

PageKeys::PageKeys(const crypto::Key& key, ByteView salt)
    : key_(key.reveal()), hmac_key_(hmac_key_of(key, salt)) {}

bool PageKeys::is_sound(ByteView page, uint32_t number) const {
  if (page.size() != kPageBytes) return false;
  Bytes covered = to_bytes(page.first(kHmacAt).subspan(number == 1 ? kPageSaltBytes : 0));
  for (int shift = 0; shift < 32; shift += 8) covered.push_back(number >> shift);
  const auto& secret = hmac_key_.reveal().bytes;
  std::array<uint8_t, 20> hmac{};
  PLEDGER_CHECK(HMAC(EVP_sha1(), secret.data(), secret.size(), covered.data(), covered.size(),
                     hmac.data(), nullptr) != nullptr);
  return std::ranges::equal(hmac, page.subspan(kHmacAt, hmac.size()));
}

// In CBC, any block can be decrypted with the one before it for a vector.
std::optional<uint32_t> PageKeys::application_id(ByteView first_page) const {
  if (!is_sound(first_page, 1)) return std::nullopt;
  const uint8_t* block = &first_page[kApplicationIdAt - kApplicationIdAt % kAesBlockBytes];
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  std::array<uint8_t, 2 * kAesBlockBytes> plain{};
  int size = 0;
  PLEDGER_CHECK(EVP_DecryptInit_ex(cipher.get(), EVP_aes_256_cbc(), nullptr,
                                   key_.reveal().bytes.data(), block - kAesBlockBytes) == 1 &&
                EVP_CIPHER_CTX_set_padding(cipher.get(), 0) == 1 &&
                EVP_DecryptUpdate(cipher.get(), plain.data(), &size, block, kAesBlockBytes) == 1);
  return big_endian_at(plain, kApplicationIdAt % kAesBlockBytes);
}

}  // namespace pledger::wallet
