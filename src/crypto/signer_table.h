// Private to crypto/: checks one key's Ed25519 signatures with no doubling of points, and so
// several times as fast as libsodium. Its time depends on its inputs, which are all public.
#pragma once

#include "crypto/field.h"
#include "crypto/signature.h"

namespace pledger::crypto {

// Immutable, and about 100 kB. Making one takes as long as several of libsodium's checks.
class SignerTable {
 public:
  // A point, in the form in which it is quickest to add.
  struct Addend {
    Residue y_plus_x;
    Residue y_minus_x;
    Residue xy_times_2d;
  };

  // None for a key under which libsodium refuses every signature.
  static std::optional<SignerTable> of(const SignerKey& key);

  // Always libsodium's verdict, or two validators could differ on one.
  bool holds(ByteView message, const Signature& signature) const;

 private:
  SignerKey key_;
  std::vector<Addend> multiples_;  // Of the key's negative.
};

}  // namespace pledger::crypto
