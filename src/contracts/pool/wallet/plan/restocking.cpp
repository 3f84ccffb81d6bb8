#include "contracts/pool/wallet/plan/restocking.h"

#include <algorithm>

namespace pledger::wallet::plan {
namespace {

constexpr double kRestockedPerSecond = 0.5;  // More than one request alone gives.
constexpr double kQuietChips = 24;           // With the rest, two rounds spend them all.
constexpr double kLeastChip = 6;             // In usual amounts.
constexpr double kLargestChip = 1.0 / 16;    // Of a side that is in use, even if that is less.
constexpr double kUsefulPiece = 0.7;         // In usual amounts.
constexpr double kLeastUseful = 8;
constexpr double kUsefulPerRate = 2;
constexpr double kMostUseful = 100;  // They are counted one by one. Beyond this, any piece counts.
constexpr double kMostBusy = 0.2;    // Of a side, if a large piece is to be busy too.
// In chips: the piece to break by choice, and the least that is worth it.
constexpr double kBestToBreak = 30;
constexpr double kLeastToBreak = 4;

double useful_missing(Side side, const CuttingContext& context) {
  const Demand& demand = context.demand;
  const auto wanted = static_cast<size_t>(
      std::min(kMostUseful, kLeastUseful + kUsefulPerRate * demand.per_second(side)));
  const Amount useful = whole(kUsefulPiece * demand.usual_amount(side));
  size_t have = context.stock.sealed(side).count_from(useful, wanted);
  have += context.stock.coming(side).count_from(useful, wanted - have);
  return static_cast<double>(wanted - have);
}

}  // namespace

double chip_size(Side side, double total, const CuttingContext& context) {
  const Demand& demand = context.demand;
  const double for_amounts = kLeastChip * demand.usual_amount(side);
  if (demand.is_quiet(side)) return std::max(total / (2 * kQuietChips), for_amounts);
  const auto wanted = static_cast<double>(demand.pieces_wanted(side, context.policy));
  return std::max(total / (2 * wanted), std::min(kLargestChip * total, for_amounts));
}

double chips_missing(Side side, const CuttingContext& context) {
  const size_t wanted = context.demand.pieces_wanted(side, context.policy);
  const size_t have = std::min(wanted, context.stock.count(side) + 1);
  return std::max(static_cast<double>(wanted - have), useful_missing(side, context));
}

void restock(Draft& draft, const CuttingContext& context) {
  const Side side = source_of(draft.wants.front().operation);
  Stock& stock = context.stock;
  Shelf& shelf = stock.sealed(side);
  if (context.demand.per_second(side) < kRestockedPerSecond || shelf.empty()) return;
  const Amount change = most_on(side, draft.left);
  const double total = real(stock.value(side) + change);
  if (real(shelf.total()) < (1 - kMostBusy) * total || useful_missing(side, context) == 0) return;
  const double chip = chip_size(side, total, context);
  const Shelf::Item large =
      shelf.smallest_from(whole(kBestToBreak * chip)).value_or(shelf.largest());
  const Amount after = large.value - sum_of(draft.wants);
  if (real(large.value) < kLeastToBreak * chip || after <= change) return;
  for (const Piece& input : std::exchange(draft.inputs, {})) {
    stock.add(input);
    draft.left -= input.balances;
  }
  draft.spend(side, shelf.take(large));
}

}  // namespace pledger::wallet::plan
