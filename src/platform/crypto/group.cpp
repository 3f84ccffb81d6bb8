#include "crypto/group.h"

#include "base/check.h"
#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::crypto {

Scalar Scalar::of(int64_t value) {
  const auto bits = static_cast<uint64_t>(value);
  Scalar magnitude;
  decaf_255_scalar_set_unsigned(&magnitude.value_, value < 0 ? 0 - bits : bits);
  return value < 0 ? Scalar() - magnitude : magnitude;
}

Scalar Scalar::reduce(ByteView bytes) {
  Scalar result;
  decaf_255_scalar_decode_long(&result.value_, bytes.data(), bytes.size());
  return result;
}

Scalar Scalar::random() { return reduce(crypto::random<Blob<64, struct WideTag>>()); }

std::optional<Scalar> Scalar::decode(const ScalarBytes& bytes) {
  Scalar result;
  if (decaf_255_scalar_decode(&result.value_, bytes.bytes.data()) != DECAF_SUCCESS) return {};
  return result;
}

ScalarBytes Scalar::encode() const {
  ScalarBytes bytes;
  decaf_255_scalar_encode(bytes.bytes.data(), &value_);
  return bytes;
}

Scalar Scalar::operator+(const Scalar& other) const {
  Scalar result;
  decaf_255_scalar_add(&result.value_, &value_, &other.value_);
  return result;
}

Scalar Scalar::operator-(const Scalar& other) const {
  Scalar result;
  decaf_255_scalar_sub(&result.value_, &value_, &other.value_);
  return result;
}

Scalar Scalar::operator*(const Scalar& other) const {
  Scalar result;
  decaf_255_scalar_mul(&result.value_, &value_, &other.value_);
  return result;
}

Point::Point() : value_(decaf_255_point_identity[0]) {}

Point Point::generator_times(const Scalar& scalar) {
  Point result;
  decaf_255_precomputed_scalarmul(&result.value_, decaf_255_precomputed_base, &scalar.value_);
  return result;
}

Point Point::from_label(std::string_view label) {
  const auto half = [&](uint8_t index) {
    return hash<PointBytes>("pledger.point", as_bytes(label), index);
  };
  Point result;
  decaf_255_point_from_hash_uniform(&result.value_, pledger::encode(half(0), half(1)).data());
  return result;
}

std::optional<Point> Point::decode(const PointBytes& bytes) {
  Point result;
  const decaf_bool_t allow_identity = DECAF_TRUE;
  if (decaf_255_point_decode(&result.value_, bytes.bytes.data(), allow_identity) != DECAF_SUCCESS) {
    return std::nullopt;
  }
  return result;
}

PointBytes Point::encode() const {
  PointBytes bytes;
  decaf_255_point_encode(bytes.bytes.data(), &value_);
  return bytes;
}

Point Point::operator+(const Point& other) const {
  Point result;
  decaf_255_point_add(&result.value_, &value_, &other.value_);
  return result;
}

Point Point::operator-(const Point& other) const {
  Point result;
  decaf_255_point_sub(&result.value_, &value_, &other.value_);
  return result;
}

Point Point::operator*(const Scalar& scalar) const {
  Point result;
  decaf_255_point_scalarmul(&result.value_, &value_, &scalar.value_);
  return result;
}

bool Point::operator==(const Point& other) const {
  return decaf_255_point_eq(&value_, &other.value_) != 0;
}

FixedBase::FixedBase(const Point& base)
    : table_(decaf_255_sizeof_precomputed_s / sizeof(Line) + 1) {
  PLEDGER_CHECK(decaf_255_alignof_precomputed_s <= alignof(Line));
  decaf_255_precompute(reinterpret_cast<decaf_255_precomputed_s*>(table_.data()), &base.value_);
}

Point FixedBase::operator*(const Scalar& scalar) const {
  Point result;
  decaf_255_precomputed_scalarmul(&result.value_,
                                  reinterpret_cast<const decaf_255_precomputed_s*>(table_.data()),
                                  &scalar.value_);
  return result;
}

std::optional<Ciphertext> Ciphertext::decode(const CiphertextBytes& bytes) {
  const auto ephemeral = Point::decode(bytes.ephemeral);
  const auto masked = Point::decode(bytes.masked);
  if (!ephemeral || !masked) return std::nullopt;
  return Ciphertext{*ephemeral, *masked};
}

}  // namespace pledger::crypto
