// The search for many keys against the senders' own way of making one part.
#include <gtest/gtest.h>

#include <random>

#include "notes/hint_parts.h"
#include "notes/hints.h"

namespace pledger::notes::hint_index_test {
namespace {

using ledger::Hint;

std::vector<TagKey> some_keys(size_t count, std::mt19937_64& random) {
  std::vector<TagKey> keys(count);
  for (TagKey& key : keys)
    key = TagKey(std::bit_cast<Blob<16, TagKeyTag>>(std::array{random(), random()}));
  return keys;
}

TEST(HintParts, EveryProcessorSiftsAnyNumberOfKeysAlike) {
  std::mt19937_64 random(1);
  std::vector<uint8_t> filter(4096);
  for (uint8_t& bits : filter) bits = 1 << random() % 8;
  for (size_t count = 1; count <= SiftedParts::kMostKeys; ++count) {
    const std::vector keys = some_keys(count, random);
    const PartsTweak tweak{random(), random()};
    for (const auto sift : {sift_parts, sift_parts_portably}) {
      SiftedParts sifted{};
      sift(keys, tweak, filter, sifted);
      for (size_t key = 0; key < count; ++key) {
        ASSERT_EQ(sifted.blocks[key], parts_of(keys[key], tweak)) << key << " of " << count;
        uint8_t marks = 0;
        for (const Hint::Part part : sifted.blocks[key]) marks |= filter[part % filter.size()];
        ASSERT_EQ(sifted.marks[key], marks) << key << " of " << count;
      }
    }
  }
}

TEST(HintIndex, FindsEachKeysRowsUnderAnyAnchorAndCounter) {
  constexpr ledger::SealNumber kSeal = 1000;
  std::mt19937_64 random(2);
  for (const size_t count : {1, 7, 64, 65, 384, 385, 1203}) {
    const std::vector keys = some_keys(count, random);
    std::vector<ledger::Tag> hints;
    for (size_t row = 0; row < 3 * count; ++row) {
      const ledger::SealNumber anchor = kSeal - 1 - random() % ledger::kWindowSeals;
      hints.push_back(Hint(anchor, hint_part(keys[row / 3], anchor, random() % kOwnCounters),
                           hint_part(keys[row % count], anchor, random() % kPeerCounters))
                          .tag());
    }
    for (const auto& [side, counters] :
         {std::pair(Hint::Side::own, kOwnCounters), std::pair(Hint::Side::peer, kPeerCounters)}) {
      size_t meant = 0;
      for (const auto& [key, row] : HintIndex(kSeal, hints).find(side, keys)) {
        meant += size_t{key == (side == Hint::Side::own ? row / 3 : row % count)};
        const Hint hint(hints.at(row));
        uint32_t counter = 0;
        while (hint_part(keys.at(key), hint.anchor_in(kSeal), counter) != hint.part(side))
          ASSERT_LT(++counter, counters) << "a hit that the key does not give";
      }
      EXPECT_EQ(meant, hints.size()) << count;
    }
  }
}

}  // namespace
}  // namespace pledger::notes::hint_index_test
