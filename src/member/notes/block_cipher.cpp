#include "notes/block_cipher.h"

#include <openssl/evp.h>

#include <memory>

#include "base/check.h"

namespace pledger::notes {

void encrypt_blocks(const void* key, const void* in, void* out, size_t blocks) {
  // Choosing the cipher takes OpenSSL ten times as long as changing its key.
  thread_local const auto context = [] {
    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> made{EVP_CIPHER_CTX_new(),
                                                                         EVP_CIPHER_CTX_free};
    PLEDGER_CHECK(EVP_EncryptInit_ex2(made.get(), EVP_aes_128_ecb(), nullptr, nullptr, nullptr));
    return made;
  }();
  int written = 0;
  PLEDGER_CHECK(EVP_EncryptInit_ex2(context.get(), nullptr, static_cast<const uint8_t*>(key),
                                    nullptr, nullptr));
  PLEDGER_CHECK(EVP_EncryptUpdate(context.get(), static_cast<uint8_t*>(out), &written,
                                  static_cast<const uint8_t*>(in),
                                  static_cast<int>(blocks * kCipherBlockBytes)));
}

}  // namespace pledger::notes
