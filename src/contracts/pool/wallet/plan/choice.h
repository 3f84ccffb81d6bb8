// Which notes a transaction spends, which requests those carry, and how the change is cut.
#pragma once

#include "contracts/pool/wallet/plan/basket.h"
#include "contracts/pool/wallet/plan/stock.h"

namespace pledger::pool::plan {

inline constexpr size_t kInputs = ledger::kNullifiersPerTx;
// How many free notes a wallet aims for at least. Fewer run out when a party with many cores turns
// busy, and more take longer to gather for a request that needs them all.
inline constexpr size_t kNotesKept = 24;

struct Supply {
  const Stock& free;
  std::vector<Balances> coming;  // The change of the jobs in flight.
  size_t kept = kNotesKept;
};

// A job for as many of `batch` as can go now, or one that merges notes for them. Nothing if they
// do best to wait. `batch` is in order of entry, and `basket` is empty. The job has no id.
std::optional<Job> choose_notes(const Entries& batch, const Basket& basket, const Supply& supply);

// A job that merges notes beyond those that are kept, if there are enough to fill it.
std::optional<Job> merge_surplus(const Stock& free);

}  // namespace pledger::pool::plan
