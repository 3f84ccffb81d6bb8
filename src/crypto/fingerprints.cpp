// The four curve points that stand for one group element agree on (x·y)², which is (T/Z)² in
// libdecaf's coordinates. Unlike an encoding it needs no square root, and many points can share one
// division.
#include "crypto/fingerprints.h"

#include "base/check.h"
#include "crypto/field.h"

namespace pledger::crypto {
namespace {

FieldElement element_of(const gf_25519_t coordinate) {
  static_assert(DECAF_WORD_BITS == 64);
  const auto& limb = coordinate->limb;
  return FieldElement({limb[0], limb[1], limb[2], limb[3], limb[4]});
}

// The limbs are libdecaf's own affair, and X·Y = Z·T shows that we still read them right.
bool is_understood(const decaf_255_point_s& point) {
  return element_of(point.x) * element_of(point.y) == element_of(point.z) * element_of(point.t);
}

}  // namespace

std::vector<uint64_t> fingerprints(std::span<const Point> points) {
  PLEDGER_CHECK(points.empty() || is_understood(points.back().value_));
  std::vector<FieldElement> products = {kFieldOne};  // Of the first 0, 1, 2… values of Z.
  for (const Point& point : points) {
    products.push_back(products.back() * element_of(point.value_.z));
  }
  FieldElement inverse = products.back().inverse();
  std::vector<uint64_t> prints(points.size());
  for (size_t index = points.size(); index-- > 0;) {
    const decaf_255_point_s& point = points[index].value_;
    const FieldElement xy = element_of(point.t) * inverse * products[index];
    std::memcpy(&prints[index], (xy * xy).encode().data(), sizeof prints[index]);
    inverse = inverse * element_of(point.z);
  }
  return prints;
}

}  // namespace pledger::crypto
