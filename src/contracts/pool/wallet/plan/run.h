// Rows of a file whose outcomes depend on the rows before them.
#pragma once

#include "contracts/pool/wallet/plan/basket.h"

namespace pledger::pool::plan {

// Such rows go as a *run*: the file's first rows that no job has, in one transaction, which is sent
// only once the file's earlier transactions have committed. So the rows commit as if one by one,
// whatever a freeze, a failure or a restart interrupts, while their proofs still overlap.
//
// A run carries a refusal only if that has already been true. It may pass over one that has not, if
// it leaves a balance that still lacks the amount: its seal then makes the refusal true.
class Run {
 public:
  // A way to end the run.
  struct Stop {
    Entries rows;
    Sums::Cents left = 0;  // What it leaves of the parts that the file's refusals lack.
  };

  // Of the files whose next transaction needs a run, that of the one whose turn it is.
  // `basket` is empty.
  static std::optional<Run> first_in(const Backlog& line, const Basket& basket);

  uint64_t file() const { return rows_.front()->want.lane; }
  const Entry& first_row() const { return *rows_.front(); }
  const Entry& last_row() const { return *rows_.back(); }
  bool has_row(const Entry& entry) const;
  // The parts that the file's next refusals lack, as the sum of their amounts.
  const Sums& lacked() const { return lacked_; }
  // Each way in which it could join the basket, whatever the notes. The shortest is first.
  std::vector<Stop> stops(Basket basket) const;

 private:
  Entries rows_;
  Sums lacked_;
};

}  // namespace pledger::pool::plan
