// Cells in the other columns that change what a row means: its currency, its unit, a status that
// cancels it, or a mark that reverses it.
#pragma once

#include <map>

#include "sheets/layout.h"

namespace pledger::sheets {

class Qualifiers {
 public:
  explicit Qualifiers(const Layout& layout);

  // Why the row is not the plain request that it seems to be, or nothing. Takes rows in order.
  std::string objection_to(const Record& record, std::string_view operation);

  // The objections, by row, that stand only now that all rows are seen. A code such as CAD in a
  // column of other words is no currency.
  std::map<size_t, std::string> late_objections() const;

  // Whether the column's heading says that its cells may qualify their rows.
  bool is_headed_as_one(size_t column) const {
    return column < kinds_.size() && kinds_[column] != Kind::other && kinds_[column] != Kind::terms;
  }

  bool holds_remarks(size_t column) const {
    return column < kinds_.size() && kinds_[column] == Kind::remark;
  }

  bool holds_terms(size_t column) const {
    return column < kinds_.size() && kinds_[column] == Kind::terms;
  }

  // Whether the row says that the wallet has had it: its status is "committed", or it is a row of
  // one of the wallet's own results or statements.
  bool marks_as_entered(const Record& record) const;
  // Whether it is how a result lists a row that was left out.
  bool is_left_out_of_result(const Record& record) const;
  // Which row of the upload a result's row is about. Empty in any other file.
  std::string_view row_of_upload(const Record& record) const { return record.cell(results_row_); }

 private:
  // What a heading says of its column.
  enum class Kind : uint8_t { other, currency, unit, status, remark, cancelled, side, terms };
  struct Side {
    bool is_debit = false;
    size_t row = 0;
  };

  // What a column has held so far.
  struct Seen {
    bool has_dollars = false;
    bool has_other_words = false;
    std::vector<std::pair<size_t, std::string>> codes;  // Of other currencies, by row.
  };

  void note_code(const Record& record, size_t column);
  std::string unit_from_above(const Record& record) const;
  static Kind kind_of(const std::string& heading_key);
  bool has_status_from_result(const Record& record) const;
  std::string_view objection_to(std::string_view cell, Kind kind) const;
  // The earlier row with this operation that has the opposite mark in this column, if any.
  std::optional<size_t> opposite_row(const Record& record, size_t column, Kind kind,
                                     std::string_view operation);

  const Layout& layout_;
  std::vector<Kind> kinds_;
  // These columns are set only if the file is one that a wallet wrote.
  std::optional<size_t> results_status_;
  std::optional<size_t> results_reason_;
  std::optional<size_t> results_row_;
  std::optional<size_t> own_receipt_;
  // The amounts are headed as dollars, and a currency belongs to another column of amounts.
  bool is_converted_ = false;
  std::map<std::pair<size_t, std::string>, Side> first_sides_;
  std::map<size_t, Seen> seen_;
  // By column, the row whose other currency or multiple holds for the empty cells under it.
  std::map<size_t, size_t> units_above_;
};

// Whether a title, or a label between rows, is such as "Cancelled drawdowns".
bool heads_cancelled_rows(std::string_view note);

}  // namespace pledger::sheets
