// The member's notes that no job is spending, in order of size.
#pragma once

#include <absl/container/btree_set.h>

#include <span>

#include "contracts/pool/wallet/plan/job.h"
#include "contracts/pool/wallet/plan/sums.h"

namespace pledger::pool::plan {

// A note holds room, debt and cash together. So there is one order for each of those parts, and
// one by room plus the larger of debt and cash.
class Stock {
 public:
  void add(const Piece& piece);
  void remove(const Piece& piece);  // It must be here.
  bool contains(const Piece& piece) const;
  size_t size() const { return by_size_.size(); }

  // Neither returns one of `taken`, nor a note with nothing in this part.
  std::optional<Piece> largest(size_t part, std::span<const Piece> taken) const;
  std::optional<Piece> smallest_with(size_t part, Sums::Cents least,
                                     std::span<const Piece> taken) const;
  // Up to `most` notes, the largest first, from beyond the `kept` largest that are not `taken`.
  // They are ranked by one part, or else by size.
  std::vector<Piece> beyond(std::optional<size_t> part, size_t kept, size_t most,
                            std::span<const Piece> taken) const;
  // The part of which the `count` largest notes hold the smallest share, if that is under half.
  std::optional<size_t> most_scattered(size_t count) const;

 private:
  struct Ranked {
    Amount rank;
    Piece piece;
    bool operator<(const Ranked& other) const {
      return std::tie(rank, piece.id) < std::tie(other.rank, other.piece.id);
    }
  };
  using Order = absl::btree_set<Ranked>;

  void for_each_order(const Piece& piece, auto change);

  std::array<Order, Sums::kParts> by_part_;
  Order by_size_;
  Sums total_;
};

}  // namespace pledger::pool::plan
