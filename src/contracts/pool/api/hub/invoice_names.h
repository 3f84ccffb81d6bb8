// Reads the invoices that a payer has named in free text. Each number in the text is the name of a
// loan, or is plainly something else such as a date, or is reported as not understood.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "iso20022/bank_file.h"

namespace pledger::hub {

struct NamesInText {
  std::vector<std::string> refs;       // Of loans, each once.
  std::optional<std::string> missing;  // The text calls it an invoice, and it is no loan.
  std::optional<std::string> stray;    // A number that may be meant as another invoice.
};

// It gets a reference as notes::plain_ref spells it.
using IsALoan = absl::FunctionRef<Result<bool>(const std::string&)>;
Result<NamesInText> names_in_text(const iso20022::Movement& credit, IsALoan is_a_loan);

// Whether one bank may have made both texts of the same wire: the longer has all the words of the
// shorter, and no further number.
bool is_one_text(const std::vector<std::string>& one, const std::vector<std::string>& other);

}  // namespace pledger::hub
