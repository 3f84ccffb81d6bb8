// Finding the table in a file: its row of headings, and what each column holds.
#pragma once

#include <algorithm>

#include "sheets/options.h"
#include "sheets/record.h"

namespace pledger::sheets {

struct Layout {
  const Form* form = nullptr;
  size_t heading_row = 0;
  std::vector<std::string> headings;
  std::vector<std::string> keys;  // The headings, as they are compared.
  Profile known;                  // As much of its profile as nothing stated replaces.
  Mapping mapping;                // What is stated, with what is known.
  std::string stated_operation;   // That of every row. It stands in for the column of operations.

  // Where each of the form's columns is. The rest follows from this.
  std::vector<std::optional<size_t>> places;
  std::optional<size_t> reference;
  std::optional<size_t> operation;
  std::map<size_t, std::string> amounts;  // Each with its operation, if it is of only one.
  std::vector<std::optional<size_t>> texts;

  // Finds the columns, by the headings and `mapping`.
  void place_columns();

  bool is_split() const { return !amounts.empty() && !amounts.begin()->second.empty(); }
  bool needs(const Column& column) const;
  bool is_complete() const;
  bool holds_amounts(size_t column) const { return amounts.contains(column); }
  bool ignores(size_t column) const { return std::ranges::count(places, column) == 0; }
  // Empty if it has no heading.
  const std::string& key_of(size_t column) const;
  // As a message shows it: its heading in quotes, or else its number.
  std::string name_of(size_t column) const;
  // Whether its row looks more like a row of headings than the other's does.
  bool is_likelier_than(const Layout& other) const;
};

// The first row that names all the columns needed, or else the one most like a row of headings.
// The form must outlive it.
Result<Layout> find_layout(const Records& records, const Form& form, const ReadOptions& options);

// Names the columns that are missing or doubled, lists the headings found, and gives the advice.
Result<> check(const Layout& layout, std::string_view advice);

// Whether a row that has no amount is another row of headings, so that the columns may change.
bool looks_like_headings(const Record& record, const Layout& layout);

}  // namespace pledger::sheets
