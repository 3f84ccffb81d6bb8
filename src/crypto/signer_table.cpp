#include "crypto/signer_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "crypto/sodium.h"

namespace pledger::crypto {
namespace {

using Addend = SignerTable::Addend;
using Encoding = Residue::Encoding;

// Scalars are cut into signed digits of so many bits, and a table has a multiple for each value of
// each digit. One more bit would double a table, and save about a tenth of the additions.
constexpr size_t kKeyDigitBits = 5;
constexpr size_t kBaseDigitBits = 7;
constexpr size_t digits_of(size_t bits) { return 253 / bits + 1; }
constexpr int largest_digit(size_t bits) { return 1 << (bits - 1); }

constexpr Residue kOne{{1}};

const Residue& curves_d() {
  static const Residue kD = (Residue() - Residue{{121665}}) * Residue{{121666}}.inverse();
  return kD;
}

// The formulas are those of RFC 8032, section 5.1. They hold for every two points of the curve.
struct EdwardsPoint {
  Residue x;
  Residue y = kOne;
  Residue z = kOne;
  Residue t;

  static std::optional<EdwardsPoint> decode(const Encoding& bytes) {
    const Residue y = Residue::decode(bytes);
    auto x = ((y * y - kOne) * (curves_d() * y * y + kOne).inverse()).square_root();
    if (!x) return std::nullopt;
    if (x->is_odd() != (bytes.back() >= 0x80)) x = (Residue() - *x).tight();
    const EdwardsPoint point{*x, y, kOne, *x * y};
    return point.encode() == bytes ? std::optional(point) : std::nullopt;
  }

  Encoding encode() const {
    const Residue scale = z.inverse();
    Encoding bytes = (y * scale).encode();
    bytes.back() |= (x * scale).is_odd() ? 0x80 : 0;
    return bytes;
  }

  // It stands for this point if `scale` is the inverse of z.
  Addend addend(const Residue& scale) const {
    return {(y + x) * scale, (y - x) * scale, (t + t) * curves_d() * scale};
  }

  // `zz` is the product of the two points' z.
  EdwardsPoint plus(const Addend& other, const Residue& zz, bool is_negated = false) const {
    const Residue a = (y - x) * (is_negated ? other.y_plus_x : other.y_minus_x);
    const Residue b = (y + x) * (is_negated ? other.y_minus_x : other.y_plus_x);
    const Residue c = (is_negated ? Residue() - t : t) * other.xy_times_2d;
    const Residue e = b - a, f = zz + zz - c, g = zz + zz + c, h = b + a;
    return {e * f, g * h, f * g, e * h};
  }

  EdwardsPoint operator+(const EdwardsPoint& other) const {
    return plus(other.addend(kOne), z * other.z);
  }

  // Just then its double has an x or a y of zero, and so an order that divides four.
  bool has_small_order() const { return x * y * (x * x + y * y) == Residue(); }
};

std::vector<Addend> multiples_of(EdwardsPoint unit, size_t bits) {
  std::vector<EdwardsPoint> points;
  for (size_t digit = 0; digit < digits_of(bits); ++digit) {
    points.push_back(unit);
    for (int value = 1; value < largest_digit(bits); ++value)
      points.push_back(points.back() + unit);
    unit = points.back() + points.back();
  }
  // By Montgomery's trick, one inversion serves them all.
  std::vector<Residue> products{kOne};
  for (const EdwardsPoint& point : points) products.push_back(products.back() * point.z);
  Residue inverse = products.back().inverse();
  std::vector<Addend> multiples(points.size());
  for (size_t i = points.size(); i-- > 0;) {
    multiples[i] = points[i].addend(inverse * products[i]);
    inverse = inverse * points[i].z;
  }
  return multiples;
}

// Never destroyed, since other threads may still check while the program ends.
const std::vector<Addend>& multiples_of_base() {
  static const auto* const kMultiples = new std::vector(multiples_of(
      *EdwardsPoint::decode((Residue{{4}} * Residue{{5}}.inverse()).encode()), kBaseDigitBits));
  return *kMultiples;
}

// All the terms are chosen first, so that memory fetches them together.
class Sum {
 public:
  // The scalar is under 2^253.
  void add(const Encoding& scalar, const std::vector<Addend>& multiples, size_t bits) {
    const int largest = largest_digit(bits);
    int carry = 0;
    for (size_t digit = 0; digit < digits_of(bits); ++digit) {
      const size_t at = digit * bits / 8;
      const int two_bytes = scalar[at] | (at + 1 < scalar.size() ? scalar[at + 1] << 8 : 0);
      int value = (two_bytes >> (digit * bits % 8)) % (2 * largest) + carry;
      carry = value > largest ? 1 : 0;
      value -= carry * 2 * largest;
      if (value == 0) continue;
      const Addend& addend = multiples[digit * largest + std::abs(value) - 1];
      __builtin_prefetch(&addend.y_plus_x);
      __builtin_prefetch(&addend.y_minus_x.limbs[3]);
      __builtin_prefetch(&addend.xy_times_2d.limbs.back());
      terms_.emplace_back(&addend, value < 0);
    }
    PLEDGER_CHECK(carry == 0);
  }

  EdwardsPoint total() const {
    EdwardsPoint sum;
    for (const auto& [addend, is_negated] : terms_) sum = sum.plus(*addend, sum.z, is_negated);
    return sum;
  }

 private:
  absl::InlinedVector<std::pair<const Addend*, bool>,
                      digits_of(kKeyDigitBits) + digits_of(kBaseDigitBits)>
      terms_;
};

// Modulo the order of the base.
Encoding reduced(ByteView number) {
  std::array<uint8_t, crypto_core_ed25519_NONREDUCEDSCALARBYTES> wide{};
  std::ranges::copy(number, wide.begin());
  Encoding scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), wide.data());
  return scalar;
}

Encoding challenge_of(std::initializer_list<ByteView> parts) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  std::array<uint8_t, crypto_hash_sha512_BYTES> hash;
  crypto_hash_sha512_final(&state, hash.data());
  return reduced(hash);
}

}  // namespace

std::optional<SignerTable> SignerTable::of(const SignerKey& key) {
  Encoding negated = key.bytes;
  negated.back() ^= 0x80;
  const auto point = EdwardsPoint::decode(negated);
  if (!point || point->has_small_order()) return std::nullopt;
  SignerTable table;
  table.key_ = key;
  table.multiples_ = multiples_of(*point, kKeyDigitBits);
  return table;
}

bool SignerTable::holds(ByteView message, const Signature& signature) const {
  const ByteView commitment = ByteView(signature).first(sizeof(Encoding));
  const ByteView response = ByteView(signature).last(sizeof(Encoding));
  const Encoding scalar = reduced(response);
  if (!std::ranges::equal(scalar, response)) return false;
  Sum sum;
  sum.add(scalar, multiples_of_base(), kBaseDigitBits);
  sum.add(challenge_of({commitment, key_, message}), multiples_, kKeyDigitBits);
  const EdwardsPoint expected = sum.total();
  return std::ranges::equal(expected.encode(), commitment) && !expected.has_small_order();
}

}  // namespace pledger::crypto
