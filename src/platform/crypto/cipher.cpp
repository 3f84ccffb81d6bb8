#include "crypto/cipher.h"

#include <decaf/point_255.h>

#include <algorithm>

#include "crypto/hash.h"
#include "crypto/random.h"
#include "crypto/sodium.h"

namespace pledger::crypto {
namespace {

static_assert(kCipherOverhead == crypto_aead_chacha20poly1305_ietf_ABYTES);

auto widen(uint64_t nonce) {
  std::array<uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> wide{};
  std::memcpy(wide.data(), &nonce, sizeof nonce);
  return wide;
}

}  // namespace

Key random_key() { return Key(random<KeyBytes>()); }

Bytes encrypt(const Key& key, uint64_t nonce, ByteView plain, ByteView context) {
  Bytes ciphertext(plain.size() + kCipherOverhead);
  crypto_aead_chacha20poly1305_ietf_encrypt(ciphertext.data(), nullptr, plain.data(), plain.size(),
                                            context.data(), context.size(), nullptr,
                                            widen(nonce).data(), key.reveal().bytes.data());
  return ciphertext;
}

std::optional<Bytes> decrypt(const Key& key, uint64_t nonce, ByteView ciphertext,
                             ByteView context) {
  if (ciphertext.size() < kCipherOverhead) return std::nullopt;
  Bytes plain(ciphertext.size() - kCipherOverhead);
  const int failed = crypto_aead_chacha20poly1305_ietf_decrypt(
      plain.data(), nullptr, nullptr, ciphertext.data(), ciphertext.size(), context.data(),
      context.size(), widen(nonce).data(), key.reveal().bytes.data());
  if (failed != 0) return std::nullopt;
  return plain;
}

ExchangeKey exchange_key(const Key& secret) {
  ExchangeKey key;
  // libsodium has no table for this, and takes nearly twice as long.
  decaf_x25519_derive_public_key(key.bytes.data(), secret.reveal().bytes.data());
  return key;
}

// Every secret is a multiple of 8, so the shared point is zero for just these, whose order
// divides 8.
bool is_usable(ExchangeKey key) {
  constexpr std::array kOfSmallOrder{
      "0000000000000000000000000000000000000000000000000000000000000000",
      "0100000000000000000000000000000000000000000000000000000000000000",
      "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
      "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
      "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
      "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
      "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"};
  key.bytes.back() &= 0x7f;
  return std::ranges::count(kOfSmallOrder, to_hex(key), [](std::string_view hex) { return hex; }) ==
         0;
}

std::optional<Key> shared_key(const Key& mine, const ExchangeKey& theirs) {
  KeyBytes point;
  if (crypto_scalarmult(point.bytes.data(), mine.reveal().bytes.data(), theirs.bytes.data()) != 0) {
    return std::nullopt;
  }
  Key key(hash<KeyBytes>("pledger.shared", point));
  sodium_memzero(&point, sizeof point);
  return key;
}

}  // namespace pledger::crypto
