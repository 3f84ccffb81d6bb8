#pragma once

#include "base/bytes.h"

namespace pledger::crypto {

// An integer modulo 2²⁵⁵ − 19, of which libdecaf's coordinates are made. Neither it nor libsodium
// exports this arithmetic. Its time may depend on the values, so they must not be secret.
class FieldElement {
 public:
  using Limbs = std::array<uint64_t, 5>;  // Of 51 bits and any carry, lowest first.
  using Encoding = std::array<uint8_t, 32>;

 private:
  // Before the constructor, or Clang cannot use it in a constant.
  static constexpr unsigned kLimbBits = 51;
  static constexpr uint64_t kLimbMask = (uint64_t{1} << kLimbBits) - 1;
  static constexpr uint64_t kWrap = 19;  // What 2²⁵⁵ is worth.

  template <class Wide>
  static constexpr Limbs carried(const std::array<Wide, 5>& wide) {
    Limbs limbs{};
    Wide carry = 0;
#pragma GCC unroll 5
    for (size_t at = 0; at < limbs.size(); ++at) {
      carry += wide[at];
      limbs[at] = carry & kLimbMask;
      carry >>= kLimbBits;
    }
    limbs[0] += kWrap * static_cast<uint64_t>(carry);
    return limbs;
  }

 public:
  constexpr FieldElement() = default;
  constexpr explicit FieldElement(const Limbs& limbs) : limbs_(carried(limbs)) {}
  // Ignores the top bit.
  static FieldElement decode(const Encoding& bytes);
  Encoding encode() const;
  const Limbs& limbs() const { return limbs_; }

  FieldElement operator+(const FieldElement& other) const;
  FieldElement operator-() const;
  FieldElement operator*(const FieldElement& other) const;
  bool operator==(const FieldElement& other) const { return encode() == other.encode(); }

  FieldElement inverse() const;
  // Of a square, a value that gives 1 if multiplied by it twice.
  FieldElement inverse_root() const;
  // As RFC 9496 defines it.
  bool is_negative() const { return encode()[0] % 2 == 1; }

 private:
  FieldElement squared(unsigned times) const;
  FieldElement to_ones(unsigned count) const;

  Limbs limbs_{};
};

inline constexpr FieldElement kFieldOne({1, 0, 0, 0, 0});
inline constexpr FieldElement kRootOfMinusOne({0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60,
                                               0x78595a6804c9e, 0x2b8324804fc1d});

}  // namespace pledger::crypto
