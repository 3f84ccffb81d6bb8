#include "crypto/exchange_table.h"

#include <decaf/ed255.h>

#include "crypto/field.h"
#include "crypto/hash.h"
#include "crypto/sodium.h"

namespace pledger::crypto {

// RFC 7748, section 4.1, gives the Edwards point. Its sign makes no difference to an exchange.
std::optional<ExchangeTable> ExchangeTable::of(const ExchangeKey& key) {
  const Residue u = Residue::decode(key.bytes);
  const Residue one{{1}};
  const Residue::Encoding y = ((u - one) * (u + one).inverse()).encode();
  decaf_255_point_t point;
  if (!is_usable(key) ||
      decaf_255_point_decode_like_eddsa_and_mul_by_ratio(point, y.data()) != DECAF_SUCCESS) {
    return std::nullopt;
  }
  ExchangeTable table;
  PLEDGER_CHECK(decaf_255_alignof_precomputed_s <= alignof(Line));
  table.multiples_.resize(decaf_255_sizeof_precomputed_s / sizeof(Line) + 1);
  decaf_255_precompute(reinterpret_cast<decaf_255_precomputed_s*>(table.multiples_.data()), point);
  return table;
}

Key ExchangeTable::shared_key(const Key& mine) const {
  KeyBytes bytes = mine.reveal();
  bytes.bytes.front() &= 0xf8;
  bytes.bytes.back() = (bytes.bytes.back() & 0x7f) | 0x40;
  decaf_255_scalar_t scalar;
  decaf_255_scalar_decode_long(scalar, bytes.bytes.data(), bytes.bytes.size());
  // The decoding above and the encoding below each multiply the point.
  for (int ratio = DECAF_255_EDDSA_DECODE_RATIO * DECAF_X25519_ENCODE_RATIO; ratio > 1;
       ratio /= 2) {
    decaf_255_scalar_halve(scalar, scalar);
  }
  decaf_255_point_t product;
  decaf_255_precomputed_scalarmul(
      product, reinterpret_cast<const decaf_255_precomputed_s*>(multiples_.data()), scalar);
  decaf_255_point_mul_by_ratio_and_encode_like_x25519(bytes.bytes.data(), product);
  decaf_255_scalar_destroy(scalar);
  decaf_255_point_destroy(product);
  return key_of_shared_point(bytes);
}

Key key_of_shared_point(KeyBytes& point) {
  Key key(hash<KeyBytes>("pledger.shared", point));
  sodium_memzero(&point, sizeof point);
  return key;
}

}  // namespace pledger::crypto
