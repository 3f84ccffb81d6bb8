#include "contracts/pool/wallet/plan/stock.h"

#include <ranges>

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

// A large note is out of reach for a turnaround once it is spent, and a large request may come
// meanwhile. So it is taken only if smaller ones will not do.
std::optional<Pieces> Stock::cover(const Sums& need, const Pieces& taken) const {
  const std::optional<Pieces> inputs = cover(need, taken, true);
  return inputs ? inputs : cover(need, taken, false);
}

// The largest note that is less than `need`, if `most_smaller` such notes add up to that. Otherwise
// it is the smallest that is enough, or else the largest of all.
std::optional<Piece> Stock::offer(size_t part, Sums::Cents need, const Pieces& taken,
                                  size_t most_smaller) const {
  const auto& order = by_part_[part];
  const auto is_free = [&](const Ranked& note) { return !is_among(note.piece, taken); };
  const auto split =
      need > notes::kMaxAmount.cents ? order.end() : order.lower_bound({.rank = {int64_t(need)}});
  auto smaller = std::ranges::subrange(std::reverse_iterator(split), order.rend()) |
                 std::views::filter(is_free);
  Sums::Cents sum = 0;
  for (const Ranked& note : smaller | std::views::take(most_smaller)) sum += note.rank.cents;
  const auto enough = std::find_if(split, order.end(), is_free);
  if (sum < need && enough != order.end()) return enough->piece;
  return smaller.empty() ? std::nullopt : std::optional(smaller.front().piece);
}

// Each part that is still needed offers a note, and the most useful wins.
std::optional<Pieces> Stock::cover(Sums need, Pieces taken, bool small_first) const {
  Pieces inputs;
  while (need != Sums{}) {
    if (inputs.size() == kInputs) return std::nullopt;
    Pieces offers;
    for (size_t part = 0; part < Sums::kParts; ++part) {
      if (need[part] == 0) continue;
      const auto note = offer(part, need[part], taken, small_first ? kInputs - inputs.size() : 0);
      if (!note) return std::nullopt;
      offers.push_back(*note);
    }
    const auto use = [&](const Piece& piece) { return use_of(piece.balances, need); };
    const Piece& best = inputs.emplace_back(std::ranges::max(offers, {}, use));
    taken.push_back(best);
    need = (need - Sums::of(best.balances)).gains();
  }
  return inputs;
}

}  // namespace pledger::pool::plan
