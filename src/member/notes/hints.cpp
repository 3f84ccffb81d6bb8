#include "notes/hints.h"

#include <bitset>

#include "notes/hint_parts.h"

namespace pledger::notes {
namespace {

using ledger::Hint;

constexpr uint32_t kPartsInBlock = std::tuple_size_v<PartsBlock>;
constexpr uint32_t kNoRow = UINT32_MAX;

uint32_t counters_of(Hint::Side side) {
  return side == Hint::Side::own ? kOwnCounters : kPeerCounters;
}

// Few keys then pass the first filter, and it still fits the first-level cache.
constexpr size_t kLeastFilterBytes = 16 << 10;

size_t high_bits_of(Hint::Part part) { return part >> Hint::kPartBits / 2; }

// Calls `visit` with each key whose mark has the bit. It takes 64 at a time, since a branch that is
// guessed wrong costs as much as several blocks.
void for_each_marked(const SiftedParts& sifted, size_t keys, unsigned bit, auto visit) {
  static_assert(SiftedParts::kMostKeys % 64 == 0 && std::endian::native == std::endian::little);
  for (size_t first = 0; first < keys; first += 64) {
    uint64_t marked = 0;
#pragma GCC unroll 8
    for (size_t at = 0; at < 64; at += 8) {
      uint64_t marks = 0;
      std::memcpy(&marks, &sifted.marks[first + at], sizeof marks);
      // The product has the low bit of each byte in its top byte.
      marked |= (marks >> bit & 0x0101'0101'0101'0101) * 0x0102'0408'1020'4080 >> 56 << at;
    }
    for (; marked != 0 && first + std::countr_zero(marked) < keys; marked &= marked - 1) {
      visit(first + std::countr_zero(marked));
    }
  }
}

}  // namespace

Hint::Part hint_part(const TagKey& key, ledger::SealNumber anchor, uint32_t counter) {
  return parts_of(key, {anchor, counter / kPartsInBlock})[counter % kPartsInBlock] &
         Hint::kPartMask;
}

HintIndex::HintIndex(ledger::SealNumber seal, std::span<const ledger::Tag> hints)
    : seal_(seal),
      hints_(hints.begin(), hints.end()),
      own_(table_of(Hint::Side::own)),
      peer_(table_of(Hint::Side::peer)) {
  std::bitset<ledger::kWindowSeals> is_named;
  for (const Hint& hint : hints_) {
    const ledger::SealNumber anchor = hint.anchor_in(seal);
    if (!is_named[anchor % is_named.size()]) anchors_.push_back(anchor);
    is_named[anchor % is_named.size()] = true;
  }
}

HintIndex::Table HintIndex::table_of(Hint::Side side) const {
  const size_t size = std::bit_ceil(hints_.size());
  Table table{std::vector<uint8_t>(std::max(8 * size, kLeastFilterBytes)),
              std::vector<uint8_t>(8 * size), std::vector(size, kNoRow),
              std::vector<uint32_t>(hints_.size())};
  for (uint32_t row = 0; row < hints_.size(); ++row) {
    const Hint::Part part = hints_[row].part(side);
    const uint8_t bit = 1 << hints_[row].anchor_in(seal_) % 8;
    table.low[part & (table.low.size() - 1)] |= bit;
    table.high[high_bits_of(part) & (8 * size - 1)] |= bit;
    table.next[row] = std::exchange(table.first[part & (size - 1)], row);
  }
  return table;
}

std::vector<TagHit> HintIndex::find(Hint::Side side, std::span<const TagKey> keys) const {
  const Table& table = side == Hint::Side::own ? own_ : peer_;
  std::vector<TagHit> hits;
  SiftedParts sifted;
  for (size_t start = 0; start < keys.size(); start += SiftedParts::kMostKeys) {
    const auto some = keys.subspan(start, std::min(SiftedParts::kMostKeys, keys.size() - start));
    for (const ledger::SealNumber anchor : anchors_) {
      const auto look_up = [&](size_t key, Hint::Part part) {
        const unsigned anchors = table.low[part & (table.low.size() - 1)] &
                                 table.high[high_bits_of(part) & (table.high.size() - 1)];
        if ((anchors >> anchor % 8 & 1) == 0) return;
        for (uint32_t row = table.first[part & (table.first.size() - 1)]; row != kNoRow;
             row = table.next[row]) {
          if (hints_[row].part(side) == part && hints_[row].anchor_in(seal_) == anchor)
            hits.push_back({start + key, row});
        }
      };
      for (uint32_t block = 0; block < counters_of(side) / kPartsInBlock; ++block) {
        sift_parts(some, {anchor, block}, table.low, sifted);
        for_each_marked(sifted, some.size(), anchor % 8, [&](size_t key) {
          for (const Hint::Part part : sifted.blocks[key]) look_up(key, part & Hint::kPartMask);
        });
      }
    }
  }
  // Two counters of one key may give the same part.
  std::ranges::sort(hits);
  hits.erase(std::ranges::unique(hits).begin(), hits.end());
  return hits;
}

size_t HintIndex::work_for(Hint::Side side) const { return anchors_.size() * counters_of(side); }

}  // namespace pledger::notes
