#include "notes/watermark.h"

#include <algorithm>

#include "notes/hint_parts.h"

namespace pledger::notes {
namespace {

using ledger::Hint;

constexpr Hint::Part kWatermarkBits = (1 << 12) - 1;
constexpr Hint::Part kCodes = 32;
constexpr uint32_t kCountersInBlock = std::tuple_size_v<PartsBlock>;
constexpr uint64_t kFirstBlockOfMasks = uint64_t{1} << 32;  // Beyond those of all counters.

Hint::Part mask_of(const TagKey& pairs_key, ledger::SealNumber anchor, uint32_t peer_counter) {
  return parts_of(pairs_key, {anchor, kFirstBlockOfMasks + peer_counter})[0];
}

Amount amount_of(Hint::Part code) {
  return code == 0 ? Amount{} : std::min(Amount{int64_t{1} << 2 * (code - 1)}, kMaxAmount);
}

Hint::Part code_for(Amount most_cut) {
  Hint::Part code = 0;
  while (code + 1 < kCodes && amount_of(code) < most_cut) ++code;
  return code;
}

}  // namespace

Watermark::Watermark(const TagKey& pairs_key, ledger::SealNumber anchor, uint32_t peer_counter,
                     Amount most_cut)
    : anchor_(anchor),
      low_bits_((mask_of(pairs_key, anchor, peer_counter) ^ code_for(most_cut)) & kWatermarkBits) {}

Hint::Part Watermark::on(Hint::Part own) const { return (own & ~kWatermarkBits) | low_bits_; }

std::optional<uint16_t> Watermark::own_counter(const TagKey& own_key, uint16_t start,
                                               std::span<const uint16_t> taken) const {
  constexpr uint32_t kBlocks = kUnsoughtCounters / kCountersInBlock;
  for (uint32_t tried = 0; tried < kBlocks; ++tried) {
    const uint32_t block = (start / kCountersInBlock + tried) % kBlocks;
    const PartsBlock parts = parts_of(own_key, {anchor_, block});
    for (uint32_t index = 0; index < kCountersInBlock; ++index) {
      const auto counter = static_cast<uint16_t>(block * kCountersInBlock + index);
      if ((parts[index] & kWatermarkBits) == low_bits_ &&
          !std::ranges::binary_search(taken, counter))
        return counter;
    }
  }
  return std::nullopt;
}

std::optional<Amount> read_watermark(const TagKey& pairs_key, ledger::SealNumber seal,
                                     const Hint& hint) {
  const ledger::SealNumber anchor = hint.anchor_in(seal);
  for (uint32_t counter = 0; counter < kPeerCounters; ++counter) {
    if (hint_part(pairs_key, anchor, counter) != hint.part(Hint::Side::peer)) continue;
    const Hint::Part code =
        (hint.part(Hint::Side::own) ^ mask_of(pairs_key, anchor, counter)) & kWatermarkBits;
    if (code < kCodes) return amount_of(code);
  }
  return std::nullopt;
}

}  // namespace pledger::notes
