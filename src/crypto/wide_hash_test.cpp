#include "crypto/wide_hash.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <random>

namespace pledger::crypto {
namespace {

using Sha256 = std::array<uint8_t, 32>;

Bytes noise(size_t size) {
  std::mt19937 random(size);
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = random();
  return bytes;
}

Sha256 sha256(ByteView input) {
  Sha256 hash;
  crypto_hash_sha256(hash.data(), input.data(), input.size());
  return hash;
}

void extend(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

TEST(Lanes, EveryWayOfThisProcessorGivesTheSameStates) {
  const Bytes input = noise(16 * 201);
  for (size_t used = 1; used <= lanes::kCount; ++used) {
    const lanes::Blocks blocks{input.data(), 201, 67, 3, used};
    lanes::States expected = lanes::initial_states();
    lanes::ways().back()(expected, blocks);
    const lanes::States start = expected;
    lanes::ways().back()(expected, blocks);
    for (const lanes::Compress way : lanes::ways()) {
      lanes::States states = start;
      way(states, blocks);
      for (size_t lane = 0; lane < used; ++lane) ASSERT_EQ(states[lane], expected[lane]);
    }
  }
}

TEST(HashEach, IsSha256OfTheDomainAndEachItem) {
  for (const size_t size : {1, 45, 46, 53, 54, 64, 109, 110, 1824}) {
    for (size_t count = 0; count <= 40; ++count) {
      const Bytes items = noise(size * count);
      Bytes expected;
      for (size_t item = 0; item < count; ++item) {
        Bytes message = encode(std::string("domain"));
        extend(message, ByteView(items).subspan(item * size, size));
        extend(expected, sha256(message));
      }
      Bytes hashes(32 * count);
      hash_each("domain", items, count, hashes.data());
      ASSERT_EQ(hashes, expected) << count << " items of " << size;
    }
  }
}

TEST(WideHasher, FollowsItsDefinitionHoweverTheInputIsCut) {
  for (const size_t size : {0, 1, 64, 1023, 1024, 1025, 2048, 5000, 70'001}) {
    const Bytes input = noise(size);
    std::array<Bytes, 16> dealt;
    for (size_t block = 0; block < size / 1024 * 16; ++block) {
      extend(dealt[block % 16], ByteView(input).subspan(64 * block, 64));
    }
    Bytes outer = encode(std::string("domain"));
    for (const Bytes& lane : dealt) extend(outer, sha256(lane));
    extend(outer, ByteView(input).last(size % 1024));

    for (const size_t piece : {1, 240, 1024, 1500, 3000, 100'000}) {
      WideHasher hasher("domain");
      for (size_t at = 0; at < size; at += piece) hasher(&input[at], std::min(piece, size - at));
      ASSERT_EQ(hasher.finish(), sha256(outer)) << size << " bytes in pieces of " << piece;
    }
  }
}

}  // namespace
}  // namespace pledger::crypto
