#include "wallet/attempt.h"

#include <algorithm>

namespace pledger::wallet {

bool Attempt::overlaps(const pool::Effects& other) const {
  const auto is_spent = [&](const plan::Piece& piece) {
    return std::ranges::find(other.spent, piece.id) != other.spent.end();
  };
  const auto is_decided = [&](const pool::Decision& mine) {
    return std::ranges::any_of(other.decisions, [&](const pool::Decision& theirs) {
      return mine.request.identity() == theirs.request.identity();
    });
  };
  return std::ranges::any_of(job.inputs, is_spent) || std::ranges::any_of(decisions, is_decided);
}

Attempt revive(Attempt::Saved saved, std::vector<plan::Piece> inputs) {
  Attempt attempt{.job = {.inputs = std::move(inputs)},
                  .decisions = saved.effects.decisions,
                  .stage = Attempt::Stage::dormant};
  attempt.job.refuses =
      !attempt.decisions.empty() && attempt.decisions.front().outcome != pool::Outcome::committed;
  for (const notes::HeldNote& held : saved.effects.notes) {
    attempt.job.outputs.push_back({pool::balances_of(held.note), held.note.content.count});
  }
  attempt.saved = std::move(saved);
  return attempt;
}

}  // namespace pledger::wallet
