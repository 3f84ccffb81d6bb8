// Private to crypto/: the integers modulo 2^255 - 19, for public values only.
#pragma once

#include "base/bytes.h"

namespace pledger::crypto {

// Five limbs of 51 bits, with carries left for later. A product's limbs are under 2^51 + 2^20, and
// such a value is "tight". A factor's limbs must be under 2^54, and what is subtracted must be
// tight. So a factor may be made of three tight values by adding and subtracting.
struct Residue {
  using Encoding = std::array<uint8_t, 32>;
  static constexpr uint64_t kMask = (uint64_t{1} << 51) - 1;

  std::array<uint64_t, 5> limbs{};

  static Residue decode(const Encoding& bytes);  // It ignores the top bit.
  Encoding encode() const;                       // Of the least such integer.
  bool is_odd() const { return (encode()[0] & 1) != 0; }
  bool operator==(const Residue& other) const { return encode() == other.encode(); }

  Residue tight() const;
  Residue inverse() const;  // Zero for zero.
  std::optional<Residue> square_root() const;

  [[gnu::always_inline]] Residue operator+(const Residue& other) const {
    const auto &a = limbs, &b = other.limbs;
    return {{a[0] + b[0], a[1] + b[1], a[2] + b[2], a[3] + b[3], a[4] + b[4]}};
  }

  // It adds twice the modulus, so that no limb goes below zero.
  [[gnu::always_inline]] Residue operator-(const Residue& other) const {
    const auto& b = other.limbs;
    constexpr uint64_t kTwice = 2 * kMask;
    return *this + Residue{{kTwice - 36 - b[0], kTwice - b[1], kTwice - b[2], kTwice - b[3],
                            kTwice - b[4]}};
  }

  // What passes 2^255 comes back 19 times at the bottom.
  [[gnu::always_inline]] Residue operator*(const Residue& other) const {
    const Wide a0 = limbs[0], a1 = limbs[1], a2 = limbs[2], a3 = limbs[3], a4 = limbs[4];
    const auto [b0, b1, b2, b3, b4] = other.limbs;
    const uint64_t c1 = 19 * b1, c2 = 19 * b2, c3 = 19 * b3, c4 = 19 * b4;
    return carried(a0 * b0 + a1 * c4 + a2 * c3 + a3 * c2 + a4 * c1,
                   a0 * b1 + a1 * b0 + a2 * c4 + a3 * c3 + a4 * c2,
                   a0 * b2 + a1 * b1 + a2 * b0 + a3 * c4 + a4 * c3,
                   a0 * b3 + a1 * b2 + a2 * b1 + a3 * b0 + a4 * c4,
                   a0 * b4 + a1 * b3 + a2 * b2 + a3 * b1 + a4 * b0);
  }

  Residue squared(int times = 1) const;

 private:
  using Wide = __uint128_t;

  [[gnu::always_inline]] static Residue carried(Wide r0, Wide r1, Wide r2, Wide r3, Wide r4) {
    const auto low = [](Wide sum) { return static_cast<uint64_t>(sum) & kMask; };
    const auto high = [](Wide sum) { return static_cast<uint64_t>(sum >> 51); };
    r1 += high(r0);
    r2 += high(r1);
    r3 += high(r2);
    r4 += high(r3);
    const uint64_t bottom = low(r0) + 19 * high(r4);
    return {{bottom & kMask, low(r1) + (bottom >> 51), low(r2), low(r3), low(r4)}};
  }
};

}  // namespace pledger::crypto
