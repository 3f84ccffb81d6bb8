#include <gtest/gtest.h>
#include <sodium.h>

#include <set>

#include "crypto/group.h"
#include "crypto/hash.h"
#include "crypto/signature.h"

namespace pledger::crypto {
namespace {

TEST(Hash, IsSha256OfTheDomainAndTheEncodings) {
  const Bytes input = encode(std::string("domain"), uint32_t{7});
  KeyBytes expected;
  crypto_hash_sha256(expected.bytes.data(), input.data(), input.size());
  EXPECT_EQ(hash<KeyBytes>("domain", uint32_t{7}), expected);
}

TEST(Hash, IsSha256AtEveryLengthHoweverTheInputIsCut) {
  for (size_t size = 0; size < 600; ++size) {
    Bytes input = encode(std::string("domain"));
    const size_t start = input.size();
    while (input.size() < start + size) input.push_back(static_cast<uint8_t>(input.size() * 37));
    KeyBytes expected;
    crypto_hash_sha256(expected.bytes.data(), input.data(), input.size());
    for (const size_t piece : {1, 7, 64, 183, 200, 600}) {
      Hasher hasher("domain");
      for (size_t at = start; at < input.size(); at += piece) {
        hasher(&input[at], std::min(piece, input.size() - at));
      }
      ASSERT_EQ(hasher.finish(), expected.bytes) << size << " bytes in pieces of " << piece;
    }
  }
}

TEST(Cipher, OpensOnlyWithTheSameKeyNonceAndContext) {
  const Key key = random_key();
  const Bytes ciphertext = encrypt(key, 1, as_bytes("plain"), as_bytes("context"));
  EXPECT_EQ(decrypt(key, 1, ciphertext, as_bytes("context")), to_bytes(as_bytes("plain")));
  EXPECT_FALSE(decrypt(key, 2, ciphertext, as_bytes("context")));
  EXPECT_FALSE(decrypt(key, 1, ciphertext));
  EXPECT_FALSE(decrypt(random_key(), 1, ciphertext, as_bytes("context")));
  EXPECT_FALSE(decrypt(key, 1, {}));
}

TEST(Cipher, BothSidesShareAKeyUnlessAPointIsWeak) {
  const Key first = random_key();
  const Key second = random_key();
  EXPECT_EQ(shared_key(first, exchange_key(second))->reveal(),
            shared_key(second, exchange_key(first))->reveal());
  EXPECT_FALSE(shared_key(first, ExchangeKey{}));
}

TEST(Exchange, AKeyIsUsableJustWhenAnExchangeWorks) {
  const std::string high(60, 'f');
  size_t unusable = 0;
  for (const std::string& hex :
       {std::string(64, '0'), "00" + high + "7f",
        std::string("00eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
        std::string("009c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157")}) {
    for (int variant = 0; variant < 512; ++variant) {
      ExchangeKey key = decode<ExchangeKey>(*from_hex(hex)).value();
      key.bytes.front() = variant / 2;
      key.bytes.back() |= variant % 2 << 7;
      EXPECT_EQ(is_usable(key), shared_key(random_key(), key).has_value());
      unusable += !is_usable(key);
    }
  }
  EXPECT_EQ(unusable, 14U);
}

TEST(Signature, BindsTheMessageAndTheSigner) {
  const Signer signer(random_key());
  const Signature signature = signer.sign(as_bytes("yes"));
  EXPECT_TRUE(is_signed_by(signer.key(), as_bytes("yes"), signature));
  EXPECT_FALSE(is_signed_by(signer.key(), as_bytes("no"), signature));
  EXPECT_FALSE(is_signed_by(Signer(random_key()).key(), as_bytes("yes"), signature));
}

// Libraries differ on these, and validators that differed would disagree about an act.
TEST(Signature, NeitherASecondEncodingNorAWeakKeyPasses) {
  const Signer signer(random_key());
  Signature padded = signer.sign(as_bytes("act"));
  const Bytes order = *from_hex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
  sodium_add(padded.bytes.data() + order.size(), order.data(), order.size());
  EXPECT_FALSE(is_signed_by(signer.key(), as_bytes("act"), padded));
  // The identity as the key and as R, with S zero, satisfies the equation for every message.
  EXPECT_FALSE(is_signed_by(SignerKey{{1}}, as_bytes("act"), Signature{{1}}));
}

TEST(Group, IsRistretto255AsLibsodiumHasIt) {
  const Scalar scalar = Scalar::of(-123456789);
  PointBytes expected;
  ASSERT_EQ(
      crypto_scalarmult_ristretto255_base(expected.bytes.data(), scalar.encode().bytes.data()), 0);
  EXPECT_EQ(Point::generator_times(scalar).encode(), expected);
  EXPECT_EQ(Point::generator_times(scalar) + Point::generator_times(Scalar::of(123456789)),
            Point());
  const Point base = Point::from_label("base");
  EXPECT_EQ(FixedBase(base) * scalar, base * scalar);
}

TEST(Group, APointHasOneEncoding) {
  PointBytes bytes = Point::from_label("point").encode();
  EXPECT_TRUE(Point::decode(bytes));
  EXPECT_TRUE(Point::decode(Point().encode()));
  bytes.bytes.back() |= 0x80;
  EXPECT_FALSE(Point::decode(bytes));
}

}  // namespace
}  // namespace pledger::crypto
