#include "contracts/pool/wallet/plan/till.h"

#include <ranges>

namespace pledger::pool::plan {
namespace {

constexpr size_t kCashPart = 2;  // Of Sums.

}  // namespace

void Till::add(const Piece& piece) {
  const bool is_behind_reserved = !reserved_.empty() && reserved_.begin()->first < piece.id;
  set_reserved(piece, is_behind_reserved ? piece.balances.cash : Amount{});
  put_back(piece);
}

void Till::remove(const Piece& piece) {
  if (free_.contains(piece)) take(piece);
  set_reserved(piece, {});
  with_other_cash_.erase(piece.id);
}

void Till::take(const Piece& piece) {
  free_.remove(piece);
  spendable_.remove(spendable_part(piece));
}

void Till::put_back(const Piece& piece) {
  free_.add(piece);
  spendable_.add(spendable_part(piece));
}

void Till::reserve(Amount cash) {
  while (all_reserved_ > cash) {
    const auto [oldest, reserved] = reserved_.begin()->second;
    set_reserved(oldest, reserved - std::min(reserved, all_reserved_ - cash));
  }
  while (all_reserved_ < cash && !with_other_cash_.empty()) {
    const Piece newest = with_other_cash_.rbegin()->second;
    set_reserved(newest,
                 std::min(newest.balances.cash, reserved_in(newest) + (cash - all_reserved_)));
  }
}

void Till::make_whole(Job& job) const {
  Amount reserved;
  for (Piece& input : job.inputs) {
    reserved += reserved_in(input);
    input.balances.cash += reserved_in(input);
  }
  if (reserved == Amount{}) return;
  const auto cash_of = [](const Output& output) { return output.balances.cash; };
  if (job.outputs.empty() || (job.outputs.size() == 1 && cash_of(job.outputs[0]) == Amount{})) {
    job.outputs.push_back({{.cash = reserved}});
  } else {
    std::ranges::max_element(job.outputs, {}, cash_of)->balances.cash += reserved;
  }
}

bool Till::can_spend(Sums::Cents cash) const {
  return sum_of(spendable_.largest(kCashPart, kInputs))[kCashPart] >= cash;
}

std::optional<Job> Till::merge_towards(Sums::Cents cash) const {
  Pieces notes = free_.largest(kCashPart, kInputs);
  const bool has_one = !notes.empty() && notes.front().balances.cash.cents >= cash;
  if (has_one) {
    notes.clear();
    const auto add_if_older = [&](const Piece& piece) {
      if (!free_.contains(piece)) return true;
      if (piece.balances.cash.cents >= cash) return false;
      if (std::ranges::count(notes, piece) == 0) notes.push_back(piece);
      return notes.size() < kInputs;
    };
    if (std::ranges::all_of(std::views::values(with_other_cash_), add_if_older))
      std::ignore =
          std::ranges::all_of(std::views::values(reserved_), add_if_older, &Reserved::piece);
  }
  if (notes.size() < (has_one ? 1 : 2)) return std::nullopt;
  Job job = merge({.inputs = std::move(notes)});
  job.is_merge = job.is_full = true;
  return job;
}

Amount Till::reserved_in(const Piece& piece) const {
  const auto found = reserved_.find(piece.id);
  return found != reserved_.end() ? found->second.cash : Amount{};
}

Piece Till::spendable_part(Piece piece) const {
  piece.balances.cash -= reserved_in(piece);
  return piece;
}

void Till::set_reserved(const Piece& piece, Amount cash) {
  const bool is_free = free_.contains(piece);
  if (is_free) spendable_.remove(spendable_part(piece));
  all_reserved_ += cash - reserved_in(piece);
  reserved_.erase(piece.id);
  with_other_cash_.erase(piece.id);
  if (cash > Amount{}) reserved_[piece.id] = {piece, cash};
  if (cash < piece.balances.cash) with_other_cash_[piece.id] = piece;
  if (is_free) spendable_.add(spendable_part(piece));
}

}  // namespace pledger::pool::plan
