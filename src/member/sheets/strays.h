// Requests where none is expected: above the headings, all in one cell, inside another row's cell,
// or on another sheet. None may pass for a note.
#pragma once

#include <set>

#include "sheets/layout.h"

namespace pledger::sheets {

class Strays {
 public:
  // The layout must outlive it, and need not be complete.
  explicit Strays(const Layout& layout) : layout_(layout), words_(*layout.form, layout.mapping) {}

  // For a row that is not read as one.
  bool is_a_request(const Record& record) const;

  // Two stray quotes, such as ditto marks, make one valid cell of all the text between them.
  bool swallows_a_row(const Record& record, char separator) const;

 private:
  bool has_request_in_place(const Record& record) const;
  bool has_operation_and_amount(const std::string& text) const;

  const Layout& layout_;
  Words words_;
};

// Whether a sheet that is not read has a row that could be a request. It is judged by its own
// headings, which it may lack, and by the columns and references of the sheet that is read.
class OtherSheets {
 public:
  // The layout must outlive it.
  static Result<OtherSheets> beside(const Records& records, const Layout& layout);

  Result<bool> may_hold_requests(const Records& records, const Layout& own) const;

 private:
  explicit OtherSheets(const Layout& layout) : layout_(layout) {}
  bool has_reference_and_amount(const Record& record, const Layout& own) const;

  const Layout& layout_;
  std::set<std::string> patterns_;  // Of the references that are read.
};

}  // namespace pledger::sheets
