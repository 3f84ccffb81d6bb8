#include "contracts/pool/wallet/plan/stock.h"

#include "base/check.h"

namespace pledger::pool::plan {
namespace {

bool is_among(const Piece& piece, std::span<const Piece> pieces) {
  return std::ranges::find(pieces, piece.id, &Piece::id) != pieces.end();
}

std::optional<Piece> first_not_taken(auto begin, auto end, std::span<const Piece> taken) {
  while (begin != end && is_among(begin->piece, taken)) ++begin;
  return begin != end ? std::optional(begin->piece) : std::nullopt;
}

Amount size_of(const Piece& piece) {
  const auto& [room, drawn, cash] = piece.balances;
  return room + std::max(drawn, cash);
}

}  // namespace

void Stock::for_each_order(const Piece& piece, auto change) {
  change(by_size_, Ranked{size_of(piece), piece});
  for (size_t part = 0; part < Sums::kParts; ++part) {
    const Amount amount = piece.balances.values()[part];
    if (amount > Amount{}) change(by_part_[part], Ranked{amount, piece});
  }
}

bool Stock::contains(const Piece& piece) const {
  return by_size_.contains({size_of(piece), piece});
}

void Stock::add(const Piece& piece) {
  total_ += Sums::of(piece.balances);
  for_each_order(piece, [](Order& order, const Ranked& ranked) {
    PLEDGER_CHECK(order.insert(ranked).second);
  });
}

void Stock::remove(const Piece& piece) {
  total_ -= Sums::of(piece.balances);
  for_each_order(
      piece, [](Order& order, const Ranked& ranked) { PLEDGER_CHECK(order.erase(ranked) == 1); });
}

std::optional<Piece> Stock::largest(size_t part, std::span<const Piece> taken) const {
  return first_not_taken(by_part_[part].rbegin(), by_part_[part].rend(), taken);
}

std::optional<Piece> Stock::smallest_with(size_t part, Sums::Cents least,
                                          std::span<const Piece> taken) const {
  if (least > notes::kMaxAmount.cents) return std::nullopt;
  const Order& order = by_part_[part];
  return first_not_taken(order.lower_bound({.rank = {int64_t(least)}}), order.end(), taken);
}

std::vector<Piece> Stock::beyond(std::optional<size_t> part, size_t kept, size_t most,
                                 std::span<const Piece> taken) const {
  const Order& order = part ? by_part_[*part] : by_size_;
  std::vector<Piece> pieces;
  size_t seen = 0;
  for (auto next = order.rbegin(); next != order.rend() && pieces.size() < most; ++next) {
    if (!is_among(next->piece, taken) && ++seen > kept) pieces.push_back(next->piece);
  }
  return pieces;
}

std::optional<size_t> Stock::most_scattered(size_t count) const {
  std::optional<size_t> worst;
  double least_share = 0.5;
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (total_[part] == 0) continue;
    Sums largest;
    for (const Piece& piece : beyond(part, 0, count, {})) largest += Sums::of(piece.balances);
    const double share = double(largest[part]) / double(total_[part]);
    if (share < least_share) std::tie(worst, least_share) = std::pair(part, share);
  }
  return worst;
}

}  // namespace pledger::pool::plan
