#include "crypto/field.h"

#include <bit>

namespace pledger::crypto {
namespace {

static_assert(std::endian::native == std::endian::little);
using Quarters = std::array<uint64_t, 4>;

// To the power of 2^250 - 1. Each name says how many ones its exponent has.
Residue to_250_ones(const Residue& x1) {
  const Residue x2 = x1.squared() * x1;
  const Residue x5 = (x2.squared(2) * x2).squared() * x1;
  const Residue x10 = x5.squared(5) * x5;
  const Residue x20 = x10.squared(10) * x10;
  const Residue x50 = (x20.squared(20) * x20).squared(10) * x10;
  const Residue x100 = x50.squared(50) * x50;
  return (x100.squared(100) * x100).squared(50) * x50;
}

}  // namespace

Residue Residue::decode(const Encoding& bytes) {
  const auto q = std::bit_cast<Quarters>(bytes);
  return {{q[0] & kMask, (q[0] >> 51 | q[1] << 13) & kMask, (q[1] >> 38 | q[2] << 26) & kMask,
           (q[2] >> 25 | q[3] << 39) & kMask, q[3] >> 12 & kMask}};
}

// A tight value is under twice the modulus. It has reached that if 19 more would pass 2^255.
Residue::Encoding Residue::encode() const {
  auto l = tight().limbs;
  uint64_t carry = 19;
  for (const uint64_t limb : l) carry = (limb + carry) >> 51;
  carry *= 19;
  for (uint64_t& limb : l) {
    limb += carry;
    carry = limb >> 51;
    limb &= kMask;
  }
  return std::bit_cast<Encoding>(Quarters{l[0] | l[1] << 51, l[1] >> 13 | l[2] << 38,
                                          l[2] >> 26 | l[3] << 25, l[3] >> 39 | l[4] << 12});
}

Residue Residue::tight() const { return carried(limbs[0], limbs[1], limbs[2], limbs[3], limbs[4]); }

Residue Residue::squared(int times) const {
  Residue power = *this;
  for (; times > 0; --times) {
    const auto [a0, a1, a2, a3, a4] = power.limbs;
    const Wide twice0 = 2 * a0, twice1 = 2 * a1, twice2 = 2 * a2, twice3 = 2 * a3;
    const uint64_t c3 = 19 * a3, c4 = 19 * a4;
    power = carried(
        Wide{a0} * a0 + twice1 * c4 + twice2 * c3, twice0 * a1 + twice2 * c4 + Wide{a3} * c3,
        twice0 * a2 + Wide{a1} * a1 + twice3 * c4, twice0 * a3 + twice1 * a2 + Wide{a4} * c4,
        twice0 * a4 + twice1 * a3 + Wide{a2} * a2);
  }
  return power;
}

// By Fermat's theorem, with the exponent 2^255 - 21.
Residue Residue::inverse() const {
  const Residue& x = *this;
  return to_250_ones(x).squared(5) * (x.squared(2) * x).squared() * x;
}

// RFC 8032, section 5.1.3.
std::optional<Residue> Residue::square_root() const {
  static const Residue kRootOfMinusOne = to_250_ones({{2}}).squared(3) * Residue{{8}};
  const Residue candidate = (to_250_ones(*this).squared() * *this).squared();
  for (const Residue& root : {candidate, candidate * kRootOfMinusOne}) {
    if (root.squared() == *this) return root;
  }
  return std::nullopt;
}

}  // namespace pledger::crypto
