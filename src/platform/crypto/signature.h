// Ed25519.
#pragma once

#include "crypto/cipher.h"

namespace pledger::crypto {

using SignerKey = Digest<struct SignerKeyTag>;  // Public.
using Signature = Blob<64, struct SignatureTag>;

class Signer {
 public:
  explicit Signer(const Key& seed);
  const SignerKey& key() const { return key_; }
  // `message` should be a domain-separated hash.
  Signature sign(ByteView message) const;

 private:
  using Expanded = Blob<64, struct ExpandedTag>;
  SignerKey key_;
  Secret<Expanded> expanded_;
};

bool is_signed_by(const SignerKey& key, ByteView message, const Signature& signature);

}  // namespace pledger::crypto
