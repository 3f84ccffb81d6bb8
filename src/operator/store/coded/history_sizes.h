#pragma once

#include <algorithm>

#include "store/coded/segment.h"

namespace pledger::store {

inline constexpr uint64_t kWholeHistoryMib = 1024;
// Light wallets draw no decoy that is older, so the fetch of an older row would stand out.
inline constexpr uint64_t kMostCachedRows = 1 << 26;
// A start makes the cache's last two chapters again, since a power cut may have left holes in them.
// So at any rate a chapter outlasts the half minute for which the kernel puts off a write.
inline constexpr uint64_t kChapterRows = 1 << 19;

// So many of the newest seals are never coded, and so are whole on every validator. A recovery that
// loses coded history then keeps those before its end, from which a wallet reads on once it has
// undone the lost ones.
inline constexpr uint64_t kNewestWholeSeals = 128;

// How much history stays whole, and how the rest is cut. Each segment records what was used for
// it, so validators may differ in these: the leader's count.
struct HistorySizes {
  uint64_t whole_bytes = 0;
  uint64_t segment_bytes = 0;
  uint32_t block_bytes = kBlockBytes;
  uint64_t whole_seals = 0;  // The newest, however large they are.

  // Segments are a good deal smaller than the budget, so that it is kept to closely.
  static constexpr HistorySizes keeping_whole(uint64_t mib) {
    mib = std::min(mib, UINT64_MAX >> 20);
    return {mib << 20, std::clamp<uint64_t>(mib << 18, 256 << 10, 256 << 20)};
  }
};

}  // namespace pledger::store
