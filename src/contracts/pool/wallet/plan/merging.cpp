#include "contracts/pool/wallet/plan/merging.h"

#include <algorithm>

namespace pledger::wallet::plan {
namespace {

// The most pieces that take one round of merging less than `pieces` do.
size_t next_level(size_t pieces) {
  size_t level = kMaxInputs;
  while (level * kPositions < pieces) level *= kPositions;
  return level;
}

// Takes from the back of `claims`.
Draft merge_last(Claims& claims, size_t count) {
  const Claims last(claims.end() - count, claims.end());
  claims.resize(claims.size() - count);
  return draft_of({}, last);
}

}  // namespace

std::vector<Draft> prepare_for(const Want& want, Stock& stock, size_t slots) {
  const Side source = source_of(want.operation);
  const Shelf::Items soon =
      stock.coming(source).take_closest(want.amount, kMaxInputs, kUsualWaste * real(want.amount));
  for (const Shelf::Item& item : soon) stock.hold({source, false, item});
  if (!soon.empty()) return {};

  const Claims claims = stock.gather(want.needs());
  if (slots > 0 && !claims.empty() && claims.size() <= kMaxInputs &&
      std::ranges::all_of(claims, &Claim::sealed)) {
    return {draft_of({want}, claims)};
  }
  BySide<Claims> sealed;
  for (const Claim& claim : claims) {
    claim.sealed ? sealed[claim.side].push_back(claim) : stock.hold(claim);
  }
  std::vector<Draft> merges;
  size_t pieces = claims.size();
  const size_t level = next_level(pieces);
  for (Claims& side : sealed.items) {
    // A merge that is not full must save a round to be worth its proof.
    while (merges.size() < slots && pieces > kMaxInputs &&
           side.size() >= (pieces > level ? 2 : kPositions)) {
      merges.push_back(merge_last(side, std::min(side.size(), kPositions)));
      pieces -= merges.back().inputs.size() - 1;
    }
    for (const Claim& claim : side) stock.hold(claim);
  }
  return merges;
}

std::optional<Side> neediest_hoard(std::span<const Side> sides, Stock& stock,
                                   const Demand& demand) {
  std::optional<std::pair<double, Side>> neediest;
  for (const Side side : sides) {
    const Shelf& shelf = stock.sealed(side);
    if (shelf.size() <= std::max(kHoardPieces, demand.pieces_kept(side))) continue;
    const std::pair reach{real(shelf.sum_of_largest(kMaxInputs)) / real(shelf.total()), side};
    neediest = std::min(reach, neediest.value_or(reach));
  }
  return neediest ? std::optional(neediest->second) : std::nullopt;
}

void widen_reach(Draft& draft, Side side, Stock& stock) {
  Shelf& shelf = stock.sealed(side);
  while (draft.free_positions() > 0) {
    draft.spend(side, shelf.take(shelf.nth_largest(kMaxInputs - 1)));
  }
}

std::optional<Draft> merge_smallest(Side side, Stock& stock, Amount most) {
  Shelf& shelf = stock.sealed(side);
  Claims claims;
  while (claims.size() < kPositions && !shelf.empty() && shelf.smallest().value <= most) {
    claims.push_back({side, true, shelf.take(shelf.smallest())});
  }
  if (claims.size() == kPositions) return draft_of({}, claims);
  stock.put_back(claims);
  return std::nullopt;
}

}  // namespace pledger::wallet::plan
