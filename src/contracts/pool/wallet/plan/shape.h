// The shape of a member's notes: how many it keeps, and how spare inputs and outputs get it there.
#pragma once

#include "contracts/pool/wallet/plan/stock.h"

namespace pledger::pool::plan {

// For a while after a request, a wallet merges notes only if it has six more than this.
inline constexpr size_t kNotesKept = 24;

struct Supply {
  const Stock& free;
  std::vector<Balances> coming;  // The change of the jobs in flight.
  size_t busy_cores = 0;         // How many jobs are in flight, or soon will be.
};

// Adds notes to the job's inputs, from parts of the balance that have too many. `change` is what
// its requests add to them, and `slots` is how many outputs it may have.
void sweep(Job& job, const Sums& change, size_t slots, const Supply& supply);
// Gives the job its outputs, with room apart from debt and cash. Spare slots split a side that has
// too few notes, unless waiting requests need all of it: their sum is `awaited`.
void cut(Job& job, const Sums& change, size_t slots, const Supply& supply, const Sums& awaited);
// The same, with one note for each side.
void cut(Job& job, const Sums& change);

// These jobs carry no request, and each is made only if it is of use.
//
// Raises what one transaction can spend of some part by more than `least_gain` of that.
std::optional<Job> merge_for_gain(const Stock& free, double least_gain);
// Merges the smallest notes, if one transaction could not spend all of some part.
std::optional<Job> merge_surplus(const Stock& free);

}  // namespace pledger::pool::plan
