#include "crypto/signature.h"

#include "crypto/sodium.h"

namespace pledger::crypto {

Signer::Signer(const Key& seed) {
  Expanded expanded;
  crypto_sign_seed_keypair(key_.bytes.data(), expanded.bytes.data(), seed.reveal().bytes.data());
  expanded_ = Secret(expanded);
  sodium_memzero(&expanded, sizeof expanded);
}

Signature Signer::sign(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.bytes.data(), nullptr, message.data(), message.size(),
                       expanded_.reveal().bytes.data());
  return signature;
}

bool is_signed_by(const SignerKey& key, ByteView message, const Signature& signature) {
  return crypto_sign_verify_detached(signature.bytes.data(), message.data(), message.size(),
                                     key.bytes.data()) == 0;
}

}  // namespace pledger::crypto
