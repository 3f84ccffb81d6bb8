// The ristretto255 group, on decoded points: adding them is 70 times faster than adding encodings.
#pragma once

#include <decaf/point_255.h>

#include "base/bytes.h"

namespace pledger::crypto {

using PointBytes = Digest<struct PointTag>;
using ScalarBytes = Digest<struct ScalarTag>;

class Scalar {
 public:
  Scalar() = default;  // Zero.
  static Scalar of(int64_t value);
  // Reduces bytes of any length, such as a hash.
  static Scalar reduce(ByteView bytes);
  static Scalar random();
  static std::optional<Scalar> decode(const ScalarBytes& bytes);
  ScalarBytes encode() const;

  Scalar operator+(const Scalar& other) const;
  Scalar operator-(const Scalar& other) const;
  Scalar operator*(const Scalar& other) const;

 private:
  friend class Point;
  friend class FixedBase;
  decaf_255_scalar_s value_{};
};

class Point {
 public:
  Point();  // The identity.
  static Point generator_times(const Scalar& scalar);
  // A point whose logarithm nobody knows.
  static Point from_label(std::string_view label);
  // Accepts only the canonical encoding.
  static std::optional<Point> decode(const PointBytes& bytes);
  PointBytes encode() const;

  Point operator+(const Point& other) const;
  Point operator-(const Point& other) const;
  Point operator*(const Scalar& scalar) const;
  bool operator==(const Point& other) const;

 private:
  friend class FixedBase;
  decaf_255_point_s value_;
};

// A table that multiplies one point several times faster.
class FixedBase {
 public:
  explicit FixedBase(const Point& base);
  Point operator*(const Scalar& scalar) const;

 private:
  struct alignas(64) Line {
    std::array<uint8_t, 64> bytes;
  };
  std::vector<Line> table_;
};

// An ElGamal ciphertext (r·G, m·G + r·K). Ciphertexts add, and so do their messages.
struct CiphertextBytes {
  PointBytes ephemeral;
  PointBytes masked;
  bool operator==(const CiphertextBytes&) const = default;
};

struct Ciphertext {
  Point ephemeral;
  Point masked;

  static std::optional<Ciphertext> decode(const CiphertextBytes& bytes);
  CiphertextBytes encode() const { return {ephemeral.encode(), masked.encode()}; }
  Ciphertext operator+(const Ciphertext& other) const {
    return {ephemeral + other.ephemeral, masked + other.masked};
  }
};

}  // namespace pledger::crypto
