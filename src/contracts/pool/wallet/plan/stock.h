// The member's notes that no job is spending, in order of size.
#pragma once

#include <absl/container/btree_set.h>

#include "contracts/pool/wallet/plan/job.h"

namespace pledger::pool::plan {

inline constexpr size_t kInputs = ledger::kNullifiersPerTx;

// A note may hold room, debt and cash together, so there is one order for each of those parts. No
// query returns one of `taken`, nor a note with nothing in the part.
class Stock {
 public:
  void add(const Piece& piece);
  void remove(const Piece& piece);  // It must be here.
  bool contains(const Piece& piece) const { return ids_.contains(piece.id); }
  size_t size() const { return ids_.size(); }
  size_t count(size_t part) const { return by_part_[part].size(); }
  const Sums& total() const { return total_; }

  // The smallest note that holds no more of another part than of this one.
  std::optional<Piece> smallest_of_kind(size_t part, const Pieces& taken) const;
  // Up to `most` notes, the largest first, after the `skipped` largest.
  Pieces largest(size_t part, size_t most, const Pieces& taken = {}, size_t skipped = 0) const;
  // Up to six notes that hold `need` together, if any do.
  std::optional<Pieces> cover(const Sums& need, const Pieces& taken) const;

 private:
  struct Ranked {
    Amount rank;
    Piece piece;
    bool operator<(const Ranked& other) const {
      return std::tie(rank, piece.id) < std::tie(other.rank, other.piece.id);
    }
  };

  std::optional<Pieces> cover(Sums need, Pieces taken, bool small_first) const;
  std::optional<Piece> offer(size_t part, Sums::Cents need, const Pieces& taken,
                             size_t most_smaller) const;

  std::array<absl::btree_set<Ranked>, Sums::kParts> by_part_;
  absl::btree_set<notes::PieceId> ids_;
  Sums total_;
};

// How much of what is lacking a note would make good.
Sums::Cents use_of(const Balances& note, const Sums& lack);

}  // namespace pledger::pool::plan
