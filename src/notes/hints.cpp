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

// Calls `visit(key, part)` for each part of one block whose bit is set in `filter`.
void sift_parts(std::span<const TagKey> keys, ledger::SealNumber anchor, uint64_t block,
                std::span<const uint64_t> filter, auto visit) {
  std::array<Parts, 256> parts;  // They stay in the first-level cache beside the filter.
  const size_t last_word = filter.size() - 1;
  for (size_t start = 0; start < keys.size(); start += parts.size()) {
    const size_t count = std::min(parts.size(), keys.size() - start);
    make_parts(keys.subspan(start, count), anchor, block, parts.data());
    for (size_t key = 0; key < count; ++key) {
#pragma GCC unroll 4
      for (const Hint::Part part : parts[key]) {
        if ((filter[part / 64 & last_word] >> part % 64 & 1) != 0) [[unlikely]] {
          visit(start + key, part);
        }
      }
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
  Table table{std::vector<uint64_t>(size), std::vector(size, kNoRow),
              std::vector<uint32_t>(hints_.size())};
  for (uint32_t row = 0; row < hints_.size(); ++row) {
    const Hint::Part part = hints_[row].part(side);
    table.filter[part / 64 & (size - 1)] |= uint64_t{1} << part % 64;
    table.next[row] = std::exchange(table.first[part & (size - 1)], row);
  }
  return table;
}

std::vector<TagHit> HintIndex::find(Hint::Side side, std::span<const TagKey> keys) const {
  const Table& table = side == Hint::Side::own ? own_ : peer_;
  std::vector<TagHit> hits;
  for (const ledger::SealNumber anchor : anchors_) {
    const auto look_up = [&](size_t key, Hint::Part part) {
      for (uint32_t row = table.first[part & (table.first.size() - 1)]; row != kNoRow;
           row = table.next[row]) {
        if (hints_[row].part(side) == part && hints_[row].anchor_in(seal_) == anchor) {
          hits.push_back({key, row});
        }
      }
    };
    for (uint32_t block = 0; block < counters_of(side) / kPartsInBlock; ++block) {
      sift_parts(keys, anchor, block, table.filter, look_up);
    }
  }
  // Two counters of one key may give the same part.
  std::ranges::sort(hits);
  hits.erase(std::ranges::unique(hits).begin(), hits.end());
  return hits;
}

size_t HintIndex::work_for(Hint::Side side) const { return anchors_.size() * counters_of(side); }

}  // namespace pledger::notes
