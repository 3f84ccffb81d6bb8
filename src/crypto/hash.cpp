// OpenSSL's newer interface allocates for each hash, which doubles the cost of a tree node.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "crypto/hash.h"

namespace pledger::crypto {

Hasher::Hasher(std::string_view domain) {
  SHA256_Init(&state_);
  encode_to(*this, as_bytes(domain));
}

void Hasher::operator()(const void* data, size_t size) { SHA256_Update(&state_, data, size); }

std::array<uint8_t, 32> Hasher::finish() {
  std::array<uint8_t, 32> digest;
  SHA256_Final(digest.data(), &state_);
  return digest;
}

}  // namespace pledger::crypto
