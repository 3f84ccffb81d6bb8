// Telling a report's totals, and balances carried forward, from its requests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "contracts/pool/rules/request.h"

namespace pledger::sheets {

// Whether one of the cell's words is such as "Subtotal", in any common language.
bool mentions_a_total(std::string_view cell);

// The same for a reference with no number in it. "Total 4417" may be an invoice.
bool is_label_of_a_total(std::string_view reference);

// Finds the totals that their label alone does not give away. Such a row's amount is the sum of
// the rows just before it, and it either mentions a total or is the first without a number.
class TotalFinder {
 public:
  // Takes rows in order, with their total in range. `has_label` is about the other columns.
  bool is_total(const pool::LedgerRequest& request, bool has_label);

 private:
  struct Run {
    notes::Amount sum;
    size_t count = 0;
    absl::flat_hash_map<int64_t, size_t> counts_by_sum = {{0, 0}};
  };

  std::map<pool::Operation, Run> runs_;
  bool all_are_numbered_ = true;
};

}  // namespace pledger::sheets
