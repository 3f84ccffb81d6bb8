#include "crypto/field.h"

#include <bit>

namespace pledger::crypto {
namespace {

using Words = std::array<uint64_t, 4>;
__extension__ using Wide = unsigned __int128;

}  // namespace

FieldElement FieldElement::decode(const Encoding& bytes) {
  const auto words = std::bit_cast<Words>(bytes);
  return FieldElement({words[0] & kLimbMask, (words[0] >> 51 | words[1] << 13) & kLimbMask,
                       (words[1] >> 38 | words[2] << 26) & kLimbMask,
                       (words[2] >> 25 | words[3] << 39) & kLimbMask, words[3] >> 12 & kLimbMask});
}

FieldElement::Encoding FieldElement::encode() const {
  // The value is under twice the prime, and has reached it if adding 19 carries out of the top.
  uint64_t reached = kWrap;
  for (const uint64_t limb : limbs_) reached = (limb + reached) >> kLimbBits;
  Limbs limbs = limbs_;
  uint64_t carry = kWrap * reached;
  for (uint64_t& limb : limbs) {
    limb += carry;
    carry = limb >> kLimbBits;
    limb &= kLimbMask;
  }
  return std::bit_cast<Encoding>(Words{limbs[0] | limbs[1] << 51, limbs[1] >> 13 | limbs[2] << 38,
                                       limbs[2] >> 26 | limbs[3] << 25,
                                       limbs[3] >> 39 | limbs[4] << 12});
}

FieldElement FieldElement::operator+(const FieldElement& other) const {
  Limbs sum = limbs_;
  for (size_t at = 0; at < sum.size(); ++at) sum[at] += other.limbs_[at];
  return FieldElement(sum);
}

FieldElement FieldElement::operator-() const {
  // Each limb of twice the prime is larger than ours.
  constexpr Limbs kPrime{kLimbMask + 1 - kWrap, kLimbMask, kLimbMask, kLimbMask, kLimbMask};
  Limbs rest{};
  for (size_t at = 0; at < rest.size(); ++at) rest[at] = 2 * kPrime[at] - limbs_[at];
  return FieldElement(rest);
}

FieldElement FieldElement::operator*(const FieldElement& other) const {
  std::array<Wide, 5> sums{};
#pragma GCC unroll 5
  for (size_t mine = 0; mine < 5; ++mine) {
#pragma GCC unroll 5
    for (size_t theirs = 0; theirs < 5; ++theirs) {
      const uint64_t factor = other.limbs_[theirs] * (mine + theirs < 5 ? 1 : kWrap);
      sums[(mine + theirs) % 5] += Wide{limbs_[mine]} * factor;
    }
  }
  return FieldElement(carried(sums));
}

// The power 2²⁵⁵ − 21.
FieldElement FieldElement::inverse() const {
  return to_ones(250).squared(5) * squared(3) * to_ones(2);
}

// The power 2²⁵² − 3 is an inverse root of the value or of its opposite.
FieldElement FieldElement::inverse_root() const {
  const FieldElement root = to_ones(250).squared(2) * *this;
  return root * root * *this == kFieldOne ? root : root * kRootOfMinusOne;
}

FieldElement FieldElement::squared(unsigned times) const {
  FieldElement power = *this;
  for (; times > 0; --times) power = power * power;
  return power;
}

// The power whose binary digits are `count` ones.
FieldElement FieldElement::to_ones(unsigned count) const {
  FieldElement power = *this;
  for (unsigned shift = std::bit_width(count) - 1; shift-- > 0;) {
    power = power.squared(count >> (shift + 1)) * power;
    if ((count >> shift) % 2 == 1) power = power * power * *this;
  }
  return power;
}

}  // namespace pledger::crypto
