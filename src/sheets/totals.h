// Telling a report's totals, and balances carried forward, from its requests.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "contracts/pool/rules/request.h"

namespace pledger::sheets {

// Whether one of the cell's words is such as "Subtotal", in any common language.
bool mentions_a_total(std::string_view cell);

// The same for a reference with no number in it. "Total 4417" may be an invoice.
bool is_label_of_a_total(std::string_view reference);

// Whether a cell in any column is such as "Balance brought forward". Such a row is the sum of no
// rows in the file.
bool is_label_of_a_balance(std::string_view cell);

// How surely a cell that is not read calls its row a total. "Total 40 cartons" may also describe an
// invoice. So may "Balance", which `opens` the list if it stands first.
enum class Hint : uint8_t { none, weak, opens, strong };
Hint hint_of_a_total(std::string_view cell);

// A row as a report's totals see it. They may count a bad row too.
struct Summand {
  std::string_view reference;
  std::optional<pool::Operation> operation;  // None if it or the amount cannot be read.
  notes::Amount amount;
  Hint hint{};
  bool is_bad = false;
  bool is_request = false;  // The wallet or the clerk vouches for it.
};

// Which rows may be totals or balances although their references have numbers. One is if it is
// labelled so and names no document. Another is if it has the sum of the rows just above or below
// it, and either mentions a total or is written unlike those rows' references.
std::vector<bool> find_totals(std::span<const Summand> rows);

}  // namespace pledger::sheets
