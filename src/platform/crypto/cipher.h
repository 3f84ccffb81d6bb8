// ChaCha20-Poly1305 (RFC 8439) and X25519.
#pragma once

#include "base/bytes.h"
#include "base/secret.h"

namespace pledger::crypto {

using KeyBytes = Digest<struct KeyTag>;
using Key = Secret<KeyBytes>;
using ExchangeKey = Digest<struct ExchangeKeyTag>;  // The public half of an X25519 secret.

inline constexpr size_t kCipherOverhead = 16;

Key random_key();

// A key and `nonce` must never encrypt two different messages.
Bytes encrypt(const Key& key, uint64_t nonce, ByteView plain, ByteView context = {});
std::optional<Bytes> decrypt(const Key& key, uint64_t nonce, ByteView ciphertext,
                             ByteView context = {});

ExchangeKey exchange_key(const Key& secret);

// The same key on both sides, or none if `theirs` is a weak point.
std::optional<Key> shared_key(const Key& mine, const ExchangeKey& theirs);
bool is_usable(ExchangeKey key);  // Whether shared_key gives one, without the exchange.

}  // namespace pledger::crypto
