#include "contracts/pool/wallet/plan/claim.h"

namespace pledger::pool::plan {

void Claim::add(const Sums& need) {
  // Beyond two rounds of merges, more notes would change no choice.
  constexpr size_t kMostNotes = kInputs * kInputs;
  lack_ += need;
  while (notes_.size() < kMostNotes && lack_.gains() != Sums{} && take_largest(lack_.gains())) {
  }
  if (std::exchange(is_first_, false) && notes_.size() + awaited_ <= kInputs) {
    kept_whole_ = notes_.size();
  }
}

// Takes the note that covers the most of `lack`, and the largest such note if several tie.
bool Claim::take_largest(const Sums& lack) {
  const auto worth = [&](const Balances& note) {
    const Sums::Cents use = use_of(note, lack);
    const Amount size = lack[0] > 0 ? note.room
                                    : std::max(lack[1] > 0 ? note.drawn : Amount{},
                                               lack[2] > 0 ? note.cash : Amount{});
    return std::pair(use, size);
  };
  Piece best;
  for (size_t part = 0; part < Sums::kParts; ++part) {
    for (const Piece& piece : free_.largest(part, lack[part] > 0 ? 1 : 0, notes_)) {
      if (worth(piece.balances) > worth(best.balances)) best = piece;
    }
  }
  const auto awaited = std::ranges::max_element(coming_, {}, worth);
  if (awaited != coming_.end() && worth(*awaited) > worth(best.balances)) {
    lack_ -= Sums::of(std::exchange(*awaited, {}));
    ++awaited_;
    return true;
  }
  if (best.balances == Balances{}) return false;
  lack_ -= Sums::of(notes_.emplace_back(best).balances);
  return true;
}

// Merging a few notes as they arrive would only keep them all in flight. So a merge is either full,
// or the last that the claim needs.
std::optional<Pieces> Claim::merge() const {
  const size_t count = std::min(notes_.size() - kept_whole_, kInputs);
  if (notes_.size() + awaited_ <= kInputs || count < 2) return std::nullopt;
  if (count < kInputs && awaited_ >= kInputs) return std::nullopt;
  return Pieces(notes_.begin() + kept_whole_, notes_.begin() + kept_whole_ + count);
}

}  // namespace pledger::pool::plan
