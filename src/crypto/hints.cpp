// The steps and names are those of RFC 9496, section 4.3.1, and the hint is its `invsqrt`.
#include "crypto/hints.h"

#include <algorithm>

#include "base/check.h"
#include "crypto/field.h"

namespace pledger::crypto {
namespace {

constexpr FieldElement kD({0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb,
                           0x52036cee2b6ff});
constexpr FieldElement kRootOfMinusDMinusOne({0x7f6a0497b2e1b, 0x1836f0a97afd2, 0x7d747f6be7638,
                                              0x456079e7e6498, 0x376931bf2b834});

struct Terms {
  explicit Terms(const PointBytes& bytes) : s(FieldElement::decode(bytes.bytes)) {
    const FieldElement ss = s * s;
    u1 = kFieldOne + -ss;
    u2 = kFieldOne + ss;
    const FieldElement u2_squared = u2 * u2;
    v = -(kD * u1 * u1 + u2_squared);
    under_root = v * u2_squared;
  }

  FieldElement s, u1, u2, v, under_root;
};

// libdecaf keeps its points on a curve that is isogenous to the RFC's, with these coordinates.
std::optional<decaf_255_point_s> coordinates_of(const PointBytes& bytes, const PointHint& hint) {
  const auto [s, u1, u2, v, under_root] = Terms(bytes);
  const FieldElement root = FieldElement::decode(hint.bytes);
  if (s.encode() != bytes.bytes || s.is_negative()) return {};
  if (root * root * under_root != kFieldOne || u1 == FieldElement()) return {};
  FieldElement den_x = root * u2;
  const FieldElement den_y = root * den_x * v;
  const FieldElement twice_s = s + s;
  if ((twice_s * den_x).is_negative()) den_x = -den_x;
  const FieldElement across = twice_s * den_y;
  const FieldElement up = u1 * den_x;
  if ((across * up).is_negative()) return {};  // This is the RFC's t.

  const FieldElement x = kRootOfMinusOne * across;
  const FieldElement y = kRootOfMinusDMinusOne * up;
  decaf_255_point_s point{};
  std::ranges::copy(x.limbs(), point.x->limb);
  std::ranges::copy(y.limbs(), point.y->limb);
  std::ranges::copy(kFieldOne.limbs(), point.z->limb);
  std::ranges::copy((x * y).limbs(), point.t->limb);
  return point;
}

// The curve and the limbs are libdecaf's own affair, and another release might change them.
bool is_understood() {
  PointBytes bytes;
  decaf_255_point_encode(bytes.bytes.data(), decaf_255_point_base);
  const auto point = coordinates_of(bytes, hint_for(bytes));
  return point && decaf_255_point_valid(&*point) != 0 &&
         decaf_255_point_eq(&*point, decaf_255_point_base) != 0;
}

}  // namespace

PointHint hint_for(const PointBytes& bytes) {
  return {Terms(bytes).under_root.inverse_root().encode()};
}

CiphertextHint hint_for(const CiphertextBytes& bytes) {
  return {hint_for(bytes.ephemeral), hint_for(bytes.masked)};
}

std::optional<Point> decode_by_hint(const PointBytes& bytes, const PointHint& hint) {
  static const bool kUnderstood = is_understood();
  PLEDGER_CHECK(kUnderstood);
  const auto coordinates = coordinates_of(bytes, hint);
  if (!coordinates) return {};
  Point point;
  point.value_ = *coordinates;
  return point;
}

std::optional<Ciphertext> decode_with_hint(const CiphertextBytes& bytes,
                                           const CiphertextHint& hint) {
  const auto ephemeral = decode_by_hint(bytes.ephemeral, hint.ephemeral);
  const auto masked = decode_by_hint(bytes.masked, hint.masked);
  if (!ephemeral || !masked) return Ciphertext::decode(bytes);
  return Ciphertext{*ephemeral, *masked};
}

}  // namespace pledger::crypto
