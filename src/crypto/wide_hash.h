// Hashing of public data in bulk, which is two to four times as fast as Hasher's.
#pragma once

#include "crypto/hash.h"
#include "crypto/lanes.h"

namespace pledger::crypto {

// Writes to `out` the 32 bytes that a Hasher of this domain gives for each of `count` items. They
// have one size, and lie one after another in `items`.
void hash_each(std::string_view domain, ByteView items, size_t count, uint8_t* out);

// For one long input. Its whole stripes of 1,024 bytes are dealt to sixteen lanes, 64 bytes to
// each in turn. The result is a Hasher's of the lanes' SHA-256 hashes and the remaining bytes.
// This is Gueron's j-lanes mode.
class WideHasher {
 public:
  explicit WideHasher(std::string_view domain) : outer_(domain) {}
  void operator()(const void* data, size_t size);
  std::array<uint8_t, 32> finish();  // Once only.

 private:
  static constexpr size_t kStripeBytes = lanes::kCount * lanes::kBlockBytes;

  void deal(const uint8_t* stripes, size_t count);

  Hasher outer_;
  lanes::States states_ = lanes::initial_states();
  uint64_t stripes_ = 0;
  size_t gathered_ = 0;
  std::array<uint8_t, kStripeBytes> pending_;
};

}  // namespace pledger::crypto
