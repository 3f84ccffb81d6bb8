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

// Whether a cell in any column is such as "Balance brought forward". Such a row is the sum of no
// rows in the file.
bool is_label_of_a_balance(std::string_view cell);

// How surely a cell that is not read calls its row a total. "Total 40 cartons" and "Balance" may
// also describe an invoice.
enum class Hint : uint8_t { none, weak, strong };
Hint hint_of_a_total(std::string_view cell);

// Finds the totals that their label alone does not give away. Such a row's amount is the sum of
// the rows just before it, and it either mentions a total or is the first without a number.
class TotalFinder {
 public:
  // Takes rows in order, with their total in range. `hint` is from the other columns.
  bool is_total(const pool::LedgerRequest& request, Hint hint);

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
