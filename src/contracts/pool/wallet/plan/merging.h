// Brings pieces together: for a request that five of them cannot cover, and in quiet times.
#pragma once

#include "contracts/pool/wallet/plan/demand.h"
#include "contracts/pool/wallet/plan/draft.h"

namespace pledger::wallet::plan {

// What four rounds can spend. A side with more is a hoard, which is merged only bit by bit.
inline constexpr size_t kHoardPieces = kMaxInputs * kPositions * kPositions * kPositions;

// Of those that are hoards, the side whose largest five pieces are the smallest share of it.
std::optional<Side> neediest_hoard(std::span<const Side> sides, Stock& stock, const Demand& demand);
// Fills the draft's positions from a hoard, so that its largest five pieces come to cover more.
// It takes those just below the largest four, which stay at hand meanwhile.
void widen_reach(Draft& draft, Side side, Stock& stock);

// Holds the pieces, sealed or coming, that a blocked request will need, and returns at most `slots`
// merges of them. Holds nothing if earlier requests hold too much: their change will come. If five
// sealed pieces cover the request after all, the one draft serves it, so a request never just
// waits.
std::vector<Draft> prepare_for(const Want& want, Stock& stock, size_t slots);

// Merges the smallest sealed pieces of a side, if those up to `most` fill a transaction.
std::optional<Draft> merge_smallest(Side side, Stock& stock, Amount most);

}  // namespace pledger::wallet::plan
