// A loan can be repaid in thousands of instalments, and each payback reads and writes its row. So a
// row keeps only a few. The others are *filed* in a table of their own, and the row has their sums
// by value date, which is all that interest depends on.
//
// The instalments of one step are all in the row or all filed. If the row has any, it overrides
// what is filed for that step. Nothing filed is ever erased, so a report can read both tables while
// the wallet books on.
#pragma once

#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::pool {

inline constexpr std::string_view kFiledTable = "filed_instalments.1";  // By loan and step.

// Does nothing while the loan has few instalments. With no store they are dropped, as a draft's
// may be.
void file_instalments(Loan& loan, wallet::Store* store);
// Brings those of one step back into the row, where they can be changed.
void take_out_instalments(Loan& loan, const Place& step, const wallet::Store& store);

wallet::KeyRange keys_of_filed(const Loan& loan);
Result<Loan> with_filed(Loan loan, const std::vector<wallet::Row>& filed);

// For showing its instalments, or a past time. The result must not be saved.
Result<Loan> with_all_instalments(Loan loan, auto& store_or_storage) {
  if (!loan.last_filed) return loan;
  return store_or_storage.range(kFiledTable, keys_of_filed(loan), SIZE_MAX)
      .and_then([&](const auto& filed) { return with_filed(std::move(loan), filed); });
}

}  // namespace pledger::pool
