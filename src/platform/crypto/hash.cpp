// OpenSSL's newer interface allocates for each hash, which doubles the cost of a tree node.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "crypto/hash.h"

#include <endian.h>

#include <algorithm>

namespace pledger::crypto {

Hasher::Hasher(std::string_view domain) {
  SHA256_Init(&state_);
  encode_to(*this, as_bytes(domain));
}

void Hasher::pass_on(const void* data, size_t size) {
  SHA256_Update(&state_, pending_.data(), gathered_);
  SHA256_Update(&state_, data, size);
  passed_on_ += std::exchange(gathered_, 0) + size;
}

// The padding is that of FIPS 180-4, section 5.1.1: a set bit, zeros, and the length in bits.
std::array<uint8_t, 32> Hasher::finish() {
  const uint64_t size = passed_on_ + gathered_;
  const uint64_t bits = htobe64(8 * size);
  const size_t zeros = -(size + 1 + sizeof bits) % SHA256_CBLOCK;
  uint8_t* const padding = &pending_[gathered_];
  std::memset(padding, 0, kMostPadding);
  padding[0] = 0x80;
  std::memcpy(padding + 1 + zeros, &bits, sizeof bits);
  SHA256_Update(&state_, pending_.data(), gathered_ + 1 + zeros + sizeof bits);

  std::array<uint32_t, 8> words;
  std::ranges::transform(state_.h, words.begin(), [](uint32_t word) { return htobe32(word); });
  explicit_bzero(this, sizeof *this);  // The input may have been a secret.
  return std::bit_cast<std::array<uint8_t, 32>>(words);
}

}  // namespace pledger::crypto
