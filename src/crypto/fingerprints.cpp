// The four curve points that stand for one group element agree on (x·y)², which is (T/Z)² in
// libdecaf's coordinates. Unlike an encoding it needs no square root, and many points can share one
// division. libdecaf exports no field arithmetic, so that is Boost's.
#include "crypto/fingerprints.h"

#include <boost/multiprecision/cpp_int.hpp>

#include "base/check.h"

namespace pledger::crypto {
namespace {

using Number = boost::multiprecision::uint512_t;

constexpr unsigned kFieldBits = 255;
constexpr unsigned kLimbBits = 51;
constexpr Number kLowBits = (Number(1) << kFieldBits) - 1;
constexpr Number kPrime = kLowBits - 18;

Number reduced(Number value) {
  while (value > kLowBits) value = (value & kLowBits) + (value >> kFieldBits) * 19U;
  return value < kPrime ? value : value - kPrime;
}

Number times(const Number& one, const Number& other) { return reduced(one * other); }

Number number_of(const gf_25519_t coordinate) {
  static_assert(DECAF_WORD_BITS == 64);
  Number value = 0;
  for (size_t limb = kFieldBits / kLimbBits; limb-- > 0;) {
    value = (value << kLimbBits) + coordinate->limb[limb];
  }
  return reduced(value);
}

// The limbs are libdecaf's own affair, and X·Y = Z·T shows that we still read them right.
bool is_understood(const decaf_255_point_s& point) {
  return times(number_of(point.x), number_of(point.y)) ==
         times(number_of(point.z), number_of(point.t));
}

}  // namespace

std::vector<uint64_t> fingerprints(std::span<const Point> points) {
  PLEDGER_CHECK(points.empty() || is_understood(points.back().value_));
  std::vector<Number> products = {1};  // Of the first 0, 1, 2… values of Z.
  for (const Point& point : points) {
    products.push_back(times(products.back(), number_of(point.value_.z)));
  }
  Number inverse = powm(products.back(), kPrime - 2, kPrime);
  std::vector<uint64_t> prints(points.size());
  for (size_t index = points.size(); index-- > 0;) {
    const decaf_255_point_s& point = points[index].value_;
    const Number xy = times(number_of(point.t), times(inverse, products[index]));
    prints[index] = static_cast<uint64_t>(times(xy, xy) & UINT64_MAX);
    inverse = times(inverse, number_of(point.z));
  }
  return prints;
}

}  // namespace pledger::crypto
