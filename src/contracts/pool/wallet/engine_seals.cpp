// What the member's rows in a seal do to its notes and books.
#include "contracts/pool/rules/pair.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/state_of.h"

namespace pledger::pool {

using plan::Piece;

std::optional<std::vector<wallet::HistoryLine>> Engine::read(
    const wallet::SealView& seal, const wallet::Finding& finding,
    std::optional<wallet::Draft::Id> draft) {
  const MemberId self = host_->follower().self()->id;
  const auto effects =
      finding.sender == self
          ? read_own(*state_of(seal), *finding.key, self, *finding.scan, *finding.detail)
          : read_itemised(*state_of(seal), *finding.key, self, finding.sender, *finding.scan,
                          finding.detail);
  if (!effects) return std::nullopt;
  if (draft) planner_.finish({*draft});
  remember_pairs(effects->decisions);

  std::vector<wallet::HistoryLine> lines = lines_of(*effects);
  LineBook& book = current_book();
  for (const OpeningLine& opening : effects->opened_lines) book.open(opening);
  lending_->apply(
      {seal.registry(), finding.scan->format, finding.position, seal.header.unix_time_ms}, lines);
  move_notes(finding.position, *effects);
  const Amount free_cash = holdings_->total().cash - book.reserve().cash;
  returned_cash_->apply(lines, free_cash);
  lending_->follow_cash(lines, free_cash - returned_cash_->total());
  judge_.on_books_changed();
  return lines;
}

void Engine::remember_pairs(std::span<const Decision> decisions) {
  for (size_t index = 1; index < decisions.size(); ++index) {
    if (!are_halves(decisions[index - 1], decisions[index])) continue;
    const Pair pair{to_wallet(decisions[index - 1].request), to_wallet(decisions[index].request)};
    remember_half(host_->store(), pair.draw, pair);
    remember_half(host_->store(), pair.pay, pair);
  }
}

void Engine::move_notes(ledger::Position position, const Effects& effects) {
  wallet::Follower& follower = host_->follower();
  for (const notes::PieceId& id : effects.spent) {
    if (const auto piece = holdings_->spend(id, follower)) planner_.remove(*piece);
  }
  for (const Piece& piece : holdings_->add(position, effects.notes, follower)) add_note(piece);
}

void Engine::add_note(const Piece& piece) {
  planner_.add(piece);
  if (book_->room_to_return().contains(piece.id.position)) planner_.set_aside(piece);
}

}  // namespace pledger::pool
