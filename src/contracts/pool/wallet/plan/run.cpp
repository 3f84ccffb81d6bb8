#include "contracts/pool/wallet/plan/run.h"

#include <absl/container/btree_map.h>

namespace pledger::pool::plan {
namespace {

// Enough for a full transaction, and for the refusals that it passes over.
constexpr size_t kMostRows = 4 * kMaxRequestsPerTx;

bool can_be_carried(const Entry& row) {
  if (row.job) return false;
  return row.commits() ? !row.want.note && row.may_join_run : row.has_been_true();
}

}  // namespace

// Returns, and rows with no outcome or with one that a ruling or a bar gives, are left out. Backlog
// has seen to it that they and the others do not depend on each other.
std::optional<Run> Run::first_in(const Backlog& line, const Basket& basket) {
  absl::btree_map<LaneId, Run> runs;
  for (const Entry* row : line.in_order()) {
    if (!row->is_decided_by_balance() || row->is_carried || row->is_return()) continue;
    Run& run = runs[row->want.lane_id()];
    if (run.rows_.size() == kMostRows) continue;
    run.rows_.push_back(row);
    if (row->is_refused()) run.lacked_ += row->change.losses();
  }
  std::optional<Run> first;
  for (auto& [lane, run] : runs) {
    if (std::ranges::none_of(run.rows_, &Entry::needs_run)) continue;
    if (first && first->first_row().precedence() <= run.first_row().precedence()) continue;
    const std::vector<Stop> stops = run.stops(basket);
    if (!stops.empty() && std::ranges::any_of(stops.back().rows, &Entry::needs_run))
      first = std::move(run);
  }
  return first;
}

bool Run::has_row(const Entry& entry) const {
  return entry.want.lane_id() == lane() && entry.is_decided_by_balance();
}

std::vector<Run::Stop> Run::stops(Basket basket) const {
  std::vector<Stop> stops;
  Entries rows;
  Entries passed;
  for (const Entry* row : rows_) {
    if (!can_be_carried(*row)) {
      // An approval could yet change the balance that a passed refusal is judged against.
      if (row->commits() || row->is_behind_undecided) break;
      passed.push_back(row);
      continue;
    }
    if (!basket.has_space_for(*row)) break;
    basket.add(*row);
    rows.push_back(row);
    const Sums left = basket.balance();
    const auto stays_refused = [&](const Entry* other) {
      return other->outcome_against(left) == other->outcome;
    };
    if (!basket.leaves_enough(rows) || !std::ranges::all_of(passed, stays_refused)) continue;
    Stop& stop = stops.emplace_back(rows);
    for (size_t part = 0; part < Sums::kParts; ++part) {
      if (lacked_[part] > 0) stop.left += left[part];
    }
  }
  return stops;
}

}  // namespace pledger::pool::plan
