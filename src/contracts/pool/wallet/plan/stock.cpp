#include "contracts/pool/wallet/plan/stock.h"

#include "base/check.h"

namespace pledger::pool::plan {
namespace {

bool is_among(const Piece& piece, const Pieces& pieces) {
  return std::ranges::find(pieces, piece.id, &Piece::id) != pieces.end();
}

}  // namespace

Sums::Cents use_of(const Balances& note, const Sums& lack) {
  const Sums used = Sums::of(note).min(lack);
  return used[0] + used[1] + used[2];
}

void Stock::add(const Piece& piece) {
  PLEDGER_CHECK(ids_.insert(piece.id).second);
  total_ += Sums::of(piece.balances);
  for (size_t part = 0; part < Sums::kParts; ++part) {
    const Amount amount = piece.balances.values()[part];
    if (amount > Amount{}) by_part_[part].insert({amount, piece});
  }
}

void Stock::remove(const Piece& piece) {
  PLEDGER_CHECK(ids_.erase(piece.id) == 1);
  total_ -= Sums::of(piece.balances);
  for (size_t part = 0; part < Sums::kParts; ++part) {
    by_part_[part].erase({piece.balances.values()[part], piece});
  }
}

std::optional<Piece> Stock::smallest_with(size_t part, Sums::Cents least,
                                          const Pieces& taken) const {
  if (least > notes::kMaxAmount.cents) return std::nullopt;
  auto next = by_part_[part].lower_bound({.rank = {int64_t(least)}});
  while (next != by_part_[part].end() && is_among(next->piece, taken)) ++next;
  return next != by_part_[part].end() ? std::optional(next->piece) : std::nullopt;
}

std::optional<Piece> Stock::smallest_of_kind(size_t part, const Pieces& taken) const {
  for (const auto& [rank, piece] : by_part_[part]) {
    if (rank == std::ranges::max(piece.balances.values()) && !is_among(piece, taken)) return piece;
  }
  return std::nullopt;
}

Pieces Stock::largest(size_t part, size_t most, const Pieces& taken, size_t skipped) const {
  Pieces pieces;
  size_t seen = 0;
  const auto& order = by_part_[part];
  for (auto next = order.rbegin(); next != order.rend() && pieces.size() < most; ++next) {
    if (!is_among(next->piece, taken) && ++seen > skipped) pieces.push_back(next->piece);
  }
  return pieces;
}

// Each part offers its smallest note that is enough, or else its largest, and the most useful wins.
std::optional<Pieces> Stock::cover(Sums need, Pieces taken) const {
  Pieces inputs;
  while (need != Sums{}) {
    if (inputs.size() == kInputs) return std::nullopt;
    Pieces offers;
    for (size_t part = 0; part < Sums::kParts; ++part) {
      if (need[part] == 0) continue;
      const std::optional<Piece> enough = smallest_with(part, need[part], taken);
      if (enough) offers.push_back(*enough);
      const Pieces most = largest(part, 1, taken);
      if (most.empty()) return std::nullopt;
      offers.push_back(most.front());
    }
    const auto use = [&](const Piece& piece) { return use_of(piece.balances, need); };
    const Piece& best = inputs.emplace_back(std::ranges::max(offers, {}, use));
    taken.push_back(best);
    need = (need - Sums::of(best.balances)).gains();
  }
  return inputs;
}

}  // namespace pledger::pool::plan
