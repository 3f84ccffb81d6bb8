#pragma once

#include <openssl/sha.h>

#include "base/bytes.h"
#include "base/codec.h"

namespace pledger::crypto {

// SHA-256. The domain comes first behind its length, so no two uses can collide.
class Hasher {
 public:
  explicit Hasher(std::string_view domain);
  void operator()(const void* data, size_t size);
  std::array<uint8_t, 32> finish();

 private:
  SHA256_CTX state_;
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
