// Where requests wait before they join the line, and the place in it that each gets.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "contracts/pool/wallet/plan/backlog.h"

namespace pledger::pool::plan {

// The planner judges the whole line at each start, so the gate keeps the line short. It holds back
// requests that await approval, and lets the *rows* of a file or a flood through only as earlier
// ones start. A flood is whatever one clerk has open beyond what a transaction carries.
//
// A single request passes at once, and stands ahead of the rows that have not started.
class Gate {
 public:
  // For each part of the balance, the newest row that has started and takes from it.
  using Started = std::array<Ticket, Sums::kParts>;
  // What must survive a restart.
  struct Changes {
    std::vector<std::pair<Ticket, Place>> places;
    std::optional<Started> started;
  };

  // Replaces a request with the same ticket, which must have no job.
  void enter(Want want, Backlog& line);
  void erase(Ticket ticket, Backlog& line);
  void set_reserved(Ticket ticket, const Balances& reserved, Backlog& line);
  void set_cash(Ticket draw, Cash cash, const std::optional<LedgerRequest>& payment, Backlog& line);
  // Moves rows into the line until enough are waiting there.
  void let_in(Backlog& line);
  // A job commits the entry.
  void on_started(const Entry& entry);

  void resume(const Started& started) {
    started_ = started;
    may_be_in_flight_ = std::ranges::max(started);
  }
  Changes take_changes() { return std::exchange(changes_, {}); }
  // Whether a row that has yet to pass will stand ahead of this entry.
  bool keeps_earlier_row(const Entry& entry) const;
  // What the rows that have yet to pass add up to, apart from those that await approval.
  const Backlog::Totals& totals() const { return totals_; }

 private:
  struct Lane {
    absl::btree_map<Ticket, Want> kept;
    // Those of `kept` that await only their turn, by whether they change the balance.
    std::array<absl::btree_set<Ticket>, 2> due;
    absl::btree_set<Ticket> rows;     // In the line.
    absl::btree_set<Ticket> singles;  // In the line.
    // The sum of the kept rows before `cursor`, which moves only as far as it has to.
    Ticket cursor = 0;
    Undecided before_cursor;

    bool has_due() const { return !due[0].empty() || !due[1].empty(); }
    const Undecided& kept_before(Ticket ticket);
  };

  Want* find_kept(Ticket ticket);
  void keep(Want want, Backlog& line);
  Want take_out(Ticket ticket, Backlog& line);
  void count_kept(Lane& lane, const Want& want, bool is_added, Backlog& line);
  void let_in(Lane& lane, bool moving_money, size_t most_waiting, Backlog& line);
  void pass(Lane& lane, Ticket row, Backlog& line);
  Place place_for(const Want& single, const Backlog& line) const;

  absl::btree_map<LaneId, Lane> lanes_;
  absl::flat_hash_map<Ticket, LaneId> kept_in_;
  absl::btree_set<LaneId> with_due_;
  absl::btree_set<std::pair<Place, Ticket>> singles_;
  size_t open_rows_ = 0;  // Due, or in the line.
  Ticket newest_ = 0;
  Started started_{};
  Ticket may_be_in_flight_ = 0;  // Rows up to this one, from before a restart. They all pass.
  Backlog::Totals totals_;
  Changes changes_;
};

}  // namespace pledger::pool::plan
