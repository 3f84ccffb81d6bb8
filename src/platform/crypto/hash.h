#pragma once

#include <openssl/sha.h>

#include "base/bytes.h"
#include "base/codec.h"

namespace pledger::crypto {

// SHA-256. The domain comes first behind its length, so no two uses can collide.
class Hasher {
 public:
  explicit Hasher(std::string_view domain);
  void operator()(const void* data, size_t size) {
    if (size > kMostGathered - gathered_) return pass_on(data, size);
    if (size > 0) std::memcpy(&pending_[gathered_], data, size);
    gathered_ += size;
  }
  std::array<uint8_t, 32> finish();  // Once only.

 private:
  // Most inputs are a few short fields, and a call of OpenSSL for each would take as long as the
  // hashing. So they are gathered here, and go to it in one call along with their padding.
  static constexpr size_t kMostGathered = 184;
  static constexpr size_t kMostPadding = SHA256_CBLOCK + sizeof(uint64_t);

  void pass_on(const void* data, size_t size);

  SHA256_CTX state_;
  uint64_t passed_on_ = 0;
  size_t gathered_ = 0;
  std::array<uint8_t, kMostGathered + kMostPadding> pending_;
};

// Hashes the encodings of `values`. With a secret among them it derives keys and nullifiers:
// encodings are self-delimiting, so length extension gives no other valid input.
template <class Out, class... Ts>
Out hash(std::string_view domain, const Ts&... values) {
  Hasher hasher(domain);
  (encode_to(hasher, values), ...);
  return Out{hasher.finish()};
}

}  // namespace pledger::crypto
