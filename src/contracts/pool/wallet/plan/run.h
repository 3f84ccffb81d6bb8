// A file's rows or a clerk's requests whose outcomes depend on those before them.
#pragma once

#include "contracts/pool/wallet/plan/basket.h"

namespace pledger::pool::plan {

// Such rows go as a *run*: the lane's first rows that no job has, in one transaction, which is sent
// only once the lane's earlier transactions have committed. So the rows commit as if one by one,
// whatever a freeze, a failure or a restart interrupts, while their proofs still overlap.
//
// A run carries a refusal only if that has already been true. It may pass over one that has not, if
// it leaves a balance that still lacks the amount: its seal then makes the refusal true.
class Run {
 public:
  // A way to end the run.
  struct Stop {
    Entries rows;
    Sums::Cents left = 0;  // What it leaves of the parts that the lane's refusals lack.
  };

  // Of the lanes whose next transaction needs a run, that of the one whose turn it is.
  // `basket` is empty.
  static std::optional<Run> first_in(const Backlog& line, const Basket& basket);

  LaneId lane() const { return rows_.front()->want.lane_id(); }
  const Entry& first_row() const { return *rows_.front(); }
  const Entry& last_row() const { return *rows_.back(); }
  bool has_row(const Entry& entry) const;
  // The parts that the lane's next refusals lack, as the sum of their amounts.
  const Sums& lacked() const { return lacked_; }
  // Each way in which it could join the basket, whatever the notes. The shortest is first.
  std::vector<Stop> stops(Basket basket) const;

 private:
  Entries rows_;
  Sums lacked_;
};

}  // namespace pledger::pool::plan
