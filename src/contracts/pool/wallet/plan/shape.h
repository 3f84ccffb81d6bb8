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
  size_t cores = 0;
  bool may_cut_pieces = false;  // Whether an output may stand for several notes.
  Sums taken{};                 // As Purse::most_taken, for the job that is being shaped.

  // Whether the free notes cover many such jobs. Nearer a limit, few large notes serve better.
  bool is_ample() const;
};

// How many notes of each part let these cores all start at once. It is never more than two
// turnarounds can spend.
size_t notes_for_a_rush(size_t cores);

// Adds notes to the job's inputs, from parts of the balance that have too many. `change` is what
// its requests add to them, and `slots` is how many outputs it may have.
void sweep(Job& job, const Sums& change, size_t slots, const Supply& supply);
// Gives the job its outputs, with room apart from debt and cash. Spare slots and pieces split a
// side that has too few notes, unless waiting requests need all of it: their sum is `awaited`.
void cut(Job& job, const Sums& change, size_t slots, const Supply& supply, const Sums& awaited);
// The same, with one note for each side.
Job merge(Job job, const Sums& change = {});

// These jobs carry no request, and each is made only if it is of use.
//
// Raises what one transaction can spend of some part by more than `least_gain` of that.
std::optional<Job> merge_for_gain(const Stock& free, double least_gain);
// Cuts an eighth of each side that has far fewer notes than `kept` into pieces. The rest stays in
// few notes, so that a large request still needs no merge.
std::optional<Job> split_for_a_rush(const Stock& free, size_t kept);
// The same for cash alone, which takes at most two outputs.
std::optional<Job> split_cash_for_a_rush(const Stock& free, size_t kept);
// Merges the smallest notes, if some part has more than `kept`.
std::optional<Job> merge_surplus(const Stock& free, size_t kept);

}  // namespace pledger::pool::plan
