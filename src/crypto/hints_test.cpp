#include "crypto/hints.h"

#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>

#include "crypto/field.h"
#include "crypto/hash.h"

namespace pledger::crypto {
namespace {

using Number = boost::multiprecision::uint1024_t;

const Number kPrime = (Number(1) << 255) - 19;

PointBytes bytes_of(Number number) {
  PointBytes bytes;
  for (uint8_t& byte : bytes.bytes) {
    byte = static_cast<uint8_t>(number & 255);
    number >>= 8;
  }
  return bytes;
}

// The edges of the field and of each limb, and values that look random.
std::vector<Number> numbers(uint32_t random_ones) {
  std::vector<Number> all;
  for (const unsigned bits : {5, 51, 102, 153, 204, 255}) {
    for (unsigned less = 1; less <= 32; ++less) all.push_back((Number(1) << bits) - less);
  }
  for (uint32_t seed = 0; seed < random_ones; ++seed) {
    const auto random = hash<PointBytes>("test", seed);
    import_bits(all.emplace_back(), random.bytes.begin(), random.bytes.end());
    all.back() >>= 1;
  }
  return all;
}

TEST(Field, AgreesWithLongArithmetic) {
  const auto element = [](const Number& number) {
    return FieldElement::decode(bytes_of(number).bytes);
  };
  const auto reduced = [](const Number& number) { return bytes_of(number % kPrime).bytes; };
  const std::vector<Number> all = numbers(50);
  for (const Number& one : all) {
    for (const Number& other : all) {
      ASSERT_EQ((element(one) * element(other)).encode(), reduced(one * other));
      ASSERT_EQ((element(one) + -element(other)).encode(), reduced(one + 2 * kPrime - other));
    }
    ASSERT_EQ(element(one).inverse() * element(one) == kFieldOne, one % kPrime != 0);
  }
}

TEST(Hints, AcceptJustTheEncodingsThatDecodingDoesAndGiveTheSamePoints) {
  const Point other = Point::from_label("other");
  size_t valid = 0;
  for (const Number& number : numbers(4000)) {
    for (const PointBytes& bytes : {bytes_of(number), bytes_of(number + (Number(1) << 255))}) {
      const auto expected = Point::decode(bytes);
      const auto point = decode_by_hint(bytes, hint_for(bytes));
      ASSERT_EQ(point.has_value(), expected.has_value());
      if (!point) continue;
      ++valid;
      ASSERT_EQ(point->encode(), bytes);
      ASSERT_EQ((*point + other).encode(), (*expected + other).encode());
    }
  }
  EXPECT_GT(valid, 400);
}

TEST(Hints, TheOppositeRootGivesTheSameAnswerAndAnyOtherHintGivesNone) {
  for (const Number& number : numbers(500)) {
    const PointBytes bytes = bytes_of(number);
    const FieldElement root = FieldElement::decode(hint_for(bytes).bytes);
    const auto by = [&](const FieldElement& hint) {
      const auto point = decode_by_hint(bytes, {hint.encode()});
      return point ? std::optional(point->encode()) : std::nullopt;
    };
    ASSERT_EQ(by(-root), by(root));
    ASSERT_FALSE(by(root * kRootOfMinusOne));
    ASSERT_FALSE(by(root + root));
    ASSERT_FALSE(by({}));
  }
}

TEST(Hints, AWrongHintChangesNoCiphertext) {
  const CiphertextBytes bytes{Point::from_label("one").encode(), Point::from_label("two").encode()};
  const CiphertextBytes invalid{bytes.ephemeral, bytes_of(1)};
  EXPECT_EQ(decode_with_hint(bytes, hint_for(bytes)).value().encode(), bytes);
  EXPECT_EQ(decode_with_hint(bytes, hint_for(invalid)).value().encode(), bytes);
  EXPECT_FALSE(decode_with_hint(invalid, hint_for(bytes)));
}

}  // namespace
}  // namespace pledger::crypto
