// Private to crypto/: X25519 with one public key, in half the time of libsodium's ladder. All that
// touches a secret is libdecaf's, and takes constant time.
#pragma once

#include "crypto/cipher.h"

namespace pledger::crypto {

// Immutable.
class ExchangeTable {
 public:
  // None for a weak key, or one on the curve's twist.
  static std::optional<ExchangeTable> of(const ExchangeKey& key);

  Key shared_key(const Key& mine) const;  // As in cipher.h.

 private:
  struct alignas(64) Line {
    std::array<uint8_t, 64> bytes;
  };

  std::vector<Line> multiples_;
};

// Wipes `point`.
Key key_of_shared_point(KeyBytes& point);

}  // namespace pledger::crypto
