// Finding the table in a file: its row of headings, and what each column holds.
#pragma once

#include "sheets/options.h"
#include "sheets/record.h"

namespace pledger::sheets {

struct Layout {
  size_t heading_row = 0;
  std::vector<std::string> headings;
  std::vector<std::string> keys;  // The headings, as they are compared.
  Mapping mapping;
  Mapping remembered;            // The parts of `mapping` that come from a known layout.
  std::string stated_operation;  // That of every row. It stands in for the column of operations.
  std::optional<size_t> reference;
  std::optional<size_t> counterparty;
  // A complete layout has either these two,
  std::optional<size_t> operation;
  std::optional<size_t> amount;
  // or one or both of these.
  std::optional<size_t> draws;
  std::optional<size_t> repayments;

  // Columns that are ignored, each with the one that is read although it could as well be that.
  std::vector<std::pair<size_t, size_t>> rivals;

  bool is_complete() const {
    return reference &&
           ((amount && (operation || !stated_operation.empty())) || draws || repayments);
  }
  bool holds_amounts(size_t column) const {
    return column == amount || column == draws || column == repayments;
  }
  bool ignores(size_t column) const {
    return column != reference && column != counterparty && column != operation &&
           !holds_amounts(column);
  }
  // As a message shows it: its heading in quotes, or else its number.
  std::string name_of(size_t column) const;
  // Whether its row looks more like a row of headings than the other's does.
  bool is_likelier_than(const Layout& other) const;
};

// The first row that names all the columns needed, or else the one most like a row of headings.
Result<Layout> find_layout(const Records& records, const ReadOptions& options);

// Names the columns that are missing or doubled, and lists the headings found.
Result<> check(const Layout& layout);

// Whether a row that has no amount is another row of headings, so that the columns may change.
bool looks_like_headings(const Record& record, const Layout& layout);

// The question to ask if a column and its rival differ in some row.
Error which_column(const Layout& layout, size_t read, size_t rival);

// Fails if a second column could as well be the amounts, and the clerk has not said which is.
Result<> check_amount_has_no_rival(const Layout& layout);

}  // namespace pledger::sheets
