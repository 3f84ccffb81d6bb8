// Linked into pledger_sim alone, where these take the place of the libraries' X25519 and Ed25519,
// which were half of a seed's time. They keep the algebra and none of the secrecy.
#include <decaf/point_255.h>
#include <sodium.h>

#include <algorithm>

#include "crypto/hash.h"

namespace {

using pledger::ByteView;
using Word = pledger::Digest<struct WordTag>;
constexpr size_t kSize = Word::kSize;

Word public_half(const unsigned char* secret) {
  return pledger::crypto::hash<Word>("sim.public", ByteView(secret, kSize));
}

Word tag(const unsigned char* key, const unsigned char* message, size_t size) {
  return pledger::crypto::hash<Word>("sim.signature", ByteView(key, kSize),
                                     ByteView(message, size));
}

}  // namespace

void decaf_x25519_derive_public_key(uint8_t out[kSize], const uint8_t scalar[kSize]) {
  std::ranges::copy(public_half(scalar).bytes, out);
}

int crypto_scalarmult(unsigned char* q, const unsigned char* n, const unsigned char* p) {
  const Word mine = public_half(n);
  std::transform(p, p + kSize, mine.bytes.begin(), q, std::plus<>());
  return 0;
}

int crypto_sign_seed_keypair(unsigned char* pk, unsigned char* sk, const unsigned char* seed) {
  const Word key = public_half(seed);
  for (unsigned char* out : {pk, sk, sk + kSize}) std::ranges::copy(key.bytes, out);
  return 0;
}

int crypto_sign_detached(unsigned char* sig, unsigned long long*, const unsigned char* m,
                         unsigned long long mlen, const unsigned char* sk) {
  const Word made = tag(sk, m, mlen);
  for (unsigned char* out : {sig, sig + kSize}) std::ranges::copy(made.bytes, out);
  return 0;
}

int crypto_sign_verify_detached(const unsigned char* sig, const unsigned char* m,
                                unsigned long long mlen, const unsigned char* pk) {
  const Word expected = tag(pk, m, mlen);
  const auto holds = [&](const unsigned char* half) {
    return std::ranges::equal(ByteView(half, kSize), expected.bytes);
  };
  return holds(sig) && holds(sig + kSize) ? 0 : -1;
}
