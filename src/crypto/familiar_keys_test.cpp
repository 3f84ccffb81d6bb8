// The tables must agree with libsodium on every input.
#include <gtest/gtest.h>
#include <sodium.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "crypto/exchange_table.h"
#include "crypto/fresh_exchange.h"
#include "crypto/hash.h"
#include "crypto/signer_table.h"

namespace pledger::crypto {
namespace {

using Integer = boost::multiprecision::checked_uint1024_t;
using Word = Residue::Encoding;

const Integer kModulus = (Integer(1) << 255) - 19;

Key seeded_key(uint64_t seed) { return Key(hash<KeyBytes>("test", seed)); }

Integer value_of(const Residue& residue) {
  Integer value;
  for (size_t i = 0; i < 5; ++i) value += Integer(residue.limbs[i]) << (51 * i);
  return value;
}

// Limbs at the bounds of a factor's, and of the modulus, are where a carry would be lost.
Residue extreme_residue(std::mt19937_64& random) {
  constexpr uint64_t kMask = Residue::kMask;
  const std::array<uint64_t, 10> limbs{
      0,     1,         kMask - 19,    kMask - 18,    kMask,
      kMask, kMask + 1, 8 * kMask + 7, 8 * kMask + 7, random() >> 10};
  Residue residue;
  residue.limbs.fill(limbs[random() % limbs.size()]);
  for (uint64_t left = random() % 6; left > 0; --left) {
    residue.limbs[random() % 5] = limbs[random() % limbs.size()];
  }
  return residue;
}

void expect_tight(const Residue& got, const Integer& expected) {
  EXPECT_LT(std::ranges::max(got.limbs), Residue::kMask + (1 << 20));
  EXPECT_EQ(value_of(Residue::decode(got.encode())), expected % kModulus);
}

TEST(Residue, AgreesWithLongArithmetic) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000 && !HasFailure(); ++round) {
    const Residue a = extreme_residue(random);
    const Residue b = extreme_residue(random);
    expect_tight(a.tight(), value_of(a));
    expect_tight(a * b, value_of(a) * value_of(b));
    expect_tight(a.squared(), value_of(a) * value_of(a));
    expect_tight((a - b.tight() + b).tight(), value_of(a));
    if (round >= 200) continue;
    expect_tight(a * a.inverse(), value_of(a) % kModulus == 0 ? 0 : 1);
    EXPECT_EQ(a.squared().square_root().value().squared(), a.squared());
  }
  EXPECT_FALSE(Residue{{2}}.square_root());
}

// Returns libsodium's verdict.
bool expect_same_verdict(const std::optional<SignerTable>& table, const SignerKey& key,
                         ByteView message, const Signature& signature) {
  const bool expected = crypto_sign_verify_detached(signature.bytes.data(), message.data(),
                                                    message.size(), key.bytes.data()) == 0;
  EXPECT_EQ(table && table->holds(message, signature), expected);
  EXPECT_EQ(is_signed_by(key, message, signature), expected);
  return expected;
}

TEST(SignerTable, TakesTrueSignaturesAndNoneWithAChangedBit) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const Signer signer(seeded_key(seed));
    const auto table = SignerTable::of(signer.key());
    for (uint32_t bit = 0; bit < 8 * Signature::kSize; ++bit) {
      Signature signature = signer.sign(encode(bit));
      ASSERT_TRUE(expect_same_verdict(table, signer.key(), encode(bit), signature));
      ASSERT_FALSE(table->holds(encode(bit + 1), signature));
      signature.bytes[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(expect_same_verdict(table, signer.key(), encode(bit), signature));
    }
  }
}

TEST(SignerTable, RefusesAResponseThatIsNotReduced) {
  const Signer signer(seeded_key(1));
  Signature signature = signer.sign(as_bytes("message"));
  Word order{1};
  crypto_core_ed25519_scalar_negate(order.data(), Word{1}.data());
  sodium_increment(order.data(), order.size());
  sodium_add(&signature.bytes[32], order.data(), order.size());
  EXPECT_FALSE(expect_same_verdict(SignerTable::of(signer.key()), signer.key(), as_bytes("message"),
                                   signature));
}

// `scalar` times the base, and `twist` times a point of order eight.
Word twisted_point(const Word& scalar, int twist) {
  const Bytes eighth =
      *from_hex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
  Word point{1};
  if (scalar != Word{}) crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data());
  for (; twist > 0; --twist) {
    EXPECT_EQ(crypto_core_ed25519_add(point.data(), point.data(), eighth.data()), 0);
  }
  return point;
}

Signature sign_with(const Word& secret, const SignerKey& key, const Word& nonce,
                    const Word& commitment, uint64_t message) {
  const Bytes hashed = encode(SignerKey{commitment}, key, message);
  std::array<uint8_t, 64> wide;
  crypto_hash_sha512(wide.data(), hashed.data(), hashed.size());
  Word product;
  crypto_core_ed25519_scalar_reduce(product.data(), wide.data());
  crypto_core_ed25519_scalar_mul(product.data(), Word(product).data(), secret.data());
  Signature signature;
  std::ranges::copy(commitment, signature.bytes.begin());
  crypto_core_ed25519_scalar_add(&signature.bytes[32], nonce.data(), product.data());
  return signature;
}

// Libraries differ on these, and a faulty validator could make them. A scalar of zero gives a point
// of small order. About an eighth of each kind satisfy the equation.
TEST(SignerTable, JudgesPointsOfSmallAndMixedOrderAsLibsodiumDoes) {
  int twisted_and_taken = 0;
  for (const Word& secret : {Word{}, Word{7, 9}}) {
    for (int twist = 0; twist < 8; ++twist) {
      const SignerKey key{twisted_point(secret, twist)};
      const auto table = SignerTable::of(key);
      for (uint64_t message = 0; message < 256; ++message) {
        const Word nonce = message / 8 % 2 == 0 ? Word{} : Word{3, 1, 4};
        const Signature signature =
            sign_with(secret, key, nonce, twisted_point(nonce, message % 8), message);
        const bool is_taken = expect_same_verdict(table, key, encode(message), signature);
        twisted_and_taken += is_taken && twist > 0 ? 1 : 0;
      }
    }
  }
  EXPECT_GT(twisted_and_taken, 50);
}

TEST(SignerTable, ThereIsNoneForAKeyThatIsNoPointOrIsNotReduced) {
  EXPECT_FALSE(SignerTable::of({{2}}));
  EXPECT_TRUE(SignerTable::of({{3}}));
  SignerKey also_three;
  also_three.bytes.fill(0xff);
  also_three.bytes.front() = 0xf0;
  EXPECT_FALSE(SignerTable::of(also_three));
}

// Half of all strings are on the twist, and most of the rest are of mixed order.
TEST(ExchangeTable, GivesLibsodiumsKeyForAnyPoint) {
  int tables = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    EXPECT_TRUE(ExchangeTable::of(exchange_key(seeded_key(seed))));
    const ExchangeKey theirs{seeded_key(seed).reveal().bytes};
    const auto table = ExchangeTable::of(theirs);
    if (!table) continue;
    ++tables;
    const Key mine = seeded_key(~seed);
    EXPECT_EQ(table->shared_key(mine).reveal(), shared_key(mine, theirs)->reveal());
  }
  EXPECT_GT(tables, 70);
  EXPECT_FALSE(ExchangeTable::of({}));
  EXPECT_FALSE(ExchangeTable::of({{1}}));
}

TEST(FreshExchange, TheOtherSideDerivesItsKeyBeforeAndAfterThereIsATable) {
  const Key theirs = random_key();
  for (int use = 0; use < 40; ++use) {
    const FreshExchange fresh = fresh_exchange(exchange_key(theirs));
    EXPECT_EQ(shared_key(theirs, fresh.ephemeral)->reveal(), fresh.shared.reveal());
    EXPECT_NE(fresh_exchange({}).shared.reveal(), fresh_exchange({}).shared.reveal());
  }
}

}  // namespace
}  // namespace pledger::crypto
