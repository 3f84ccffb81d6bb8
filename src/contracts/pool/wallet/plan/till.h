// The member's sealed notes: which are in no job, and which of their cash is the reserve's.
#pragma once

#include <absl/container/btree_map.h>

#include "contracts/pool/wallet/plan/shape.h"

namespace pledger::pool::plan {

// The reserve of cash is the *newest* cash, and only a return may take from it. Copies of a wallet
// cannot see each other's transactions, but two that spend the same note do not both commit. So
// while each takes only the other cash of its own inputs, they leave the reserve whole together.
//
// That holds even if a copy is behind, since a note's reserved part never grows. A payment adds as
// much new cash as reserve, and any other transaction that keeps this rule removes no newer cash
// that it does not either make again or take off the reserve.
class Till {
 public:
  void add(const Piece& piece);
  void remove(const Piece& piece);  // It may have been taken.
  void take(const Piece& piece);    // For a job, or to be set aside.
  void put_back(const Piece& piece);
  // Call it after any of the above, and before the queries.
  void reserve(Amount cash);

  const Stock& free() const { return free_; }
  // The same notes, without their reserved cash.
  const Stock& spendable() const { return spendable_; }
  // Gives a job that was chosen from those its real inputs, and their reserved cash as change.
  void make_whole(Job& job) const;
  size_t reserved_notes() const { return reserved_.size(); }
  bool can_spend(Sums::Cents cash) const;  // In one transaction.
  // A merged note is the newest, so under a reserve in many notes, merging spendable ones only
  // makes them reserved. This makes one note that holds `cash`, and then leaves it alone and merges
  // all the older ones, until it is the oldest. Payments that come meanwhile do not delay that.
  std::optional<Job> merge_towards(Sums::Cents cash) const;

 private:
  struct Reserved {
    Piece piece;
    Amount cash;
  };

  Amount reserved_in(const Piece& piece) const;
  Piece spendable_part(Piece piece) const;
  void set_reserved(const Piece& piece, Amount cash);

  Stock free_;
  Stock spendable_;
  absl::btree_map<notes::PieceId, Piece> with_other_cash_;
  absl::btree_map<notes::PieceId, Reserved> reserved_;
  Amount all_reserved_;
};

}  // namespace pledger::pool::plan
