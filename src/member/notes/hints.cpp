#include "notes/hints.h"

#include <bitset>

#include "notes/block_cipher.h"

namespace pledger::notes {
namespace {

using ledger::Hint;

// One block gives the parts for four counters.
using Parts = std::array<Hint::Part, 4>;
constexpr uint32_t kPartsInBlock = std::tuple_size_v<Parts>;
static_assert(sizeof(Parts) == kCipherBlockBytes && sizeof(TagKey) == kCipherBlockBytes);

constexpr uint32_t kNoRow = UINT32_MAX;

uint32_t counters_of(Hint::Side side) {
  return side == Hint::Side::own ? kOwnCounters : kPeerCounters;
}

// This is the one-way function of Matyas, Meyer and Oseas: the public values key the cipher, and
// the secret is both its input and the mask of its output. So one key schedule serves all secrets.
void make_parts(std::span<const TagKey> keys, ledger::SealNumber anchor, uint64_t block,
                Parts* out) {
  const std::array<uint64_t, 2> tweak{anchor, block};
  encrypt_blocks(tweak.data(), keys.data(), out, keys.size());
  for (size_t key = 0; key < keys.size(); ++key) {
    const auto mask = std::bit_cast<Parts>(keys[key].reveal());
    for (size_t i = 0; i < kPartsInBlock; ++i) {
      out[key][i] = (out[key][i] ^ mask[i]) & Hint::kPartMask;
    }
  }
}

// These stay in the first-level cache, with their parts and a filter.
constexpr size_t kKeysAtOnce = 512;

size_t high_bits_of(Hint::Part part) { return part >> Hint::kPartBits / 2; }

// Calls `visit(key, part)` for each part that has `bit` set in both filters. The first pass has no
// branch, since wrong guesses of one took as long as the cipher.
void sift(std::span<const Parts> parts, std::span<const uint8_t> low, std::span<const uint8_t> high,
          unsigned bit, auto visit) {
  const size_t mask = low.size() - 1;
  std::array<uint16_t, kKeysAtOnce> kept;
  size_t count = 0;
  for (size_t key = 0; key < parts.size(); ++key) {
    const auto& [a, b, c, d] = parts[key];
    kept[count] = key;
    count += (low[a & mask] | low[b & mask] | low[c & mask] | low[d & mask]) >> bit & 1;
  }
  for (const size_t key : std::span(kept).first(count)) {
    for (const Hint::Part part : parts[key]) {
      if (((low[part & mask] & high[high_bits_of(part) & mask]) >> bit & 1) != 0) visit(key, part);
    }
  }
}

}  // namespace

Hint::Part hint_part(const TagKey& key, ledger::SealNumber anchor, uint32_t counter) {
  Parts parts;
  make_parts({&key, 1}, anchor, counter / kPartsInBlock, &parts);
  return parts[counter % kPartsInBlock];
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
  Table table{std::vector<uint8_t>(8 * size), std::vector<uint8_t>(8 * size),
              std::vector(size, kNoRow), std::vector<uint32_t>(hints_.size())};
  for (uint32_t row = 0; row < hints_.size(); ++row) {
    const Hint::Part part = hints_[row].part(side);
    const uint8_t bit = 1 << hints_[row].anchor_in(seal_) % 8;
    table.low[part & (8 * size - 1)] |= bit;
    table.high[high_bits_of(part) & (8 * size - 1)] |= bit;
    table.next[row] = std::exchange(table.first[part & (size - 1)], row);
  }
  return table;
}

std::vector<TagHit> HintIndex::find(Hint::Side side, std::span<const TagKey> keys) const {
  const Table& table = side == Hint::Side::own ? own_ : peer_;
  std::vector<TagHit> hits;
  std::array<Parts, kKeysAtOnce> parts;
  for (size_t start = 0; start < keys.size(); start += kKeysAtOnce) {
    const auto some = keys.subspan(start, std::min(kKeysAtOnce, keys.size() - start));
    for (const ledger::SealNumber anchor : anchors_) {
      const auto look_up = [&](size_t key, Hint::Part part) {
        for (uint32_t row = table.first[part & (table.first.size() - 1)]; row != kNoRow;
             row = table.next[row]) {
          if (hints_[row].part(side) == part && hints_[row].anchor_in(seal_) == anchor)
            hits.push_back({start + key, row});
        }
      };
      for (uint32_t block = 0; block < counters_of(side) / kPartsInBlock; ++block) {
        make_parts(some, anchor, block, parts.data());
        sift({parts.data(), some.size()}, table.low, table.high, anchor % 8, look_up);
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
