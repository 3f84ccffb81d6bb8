// Requests where none is expected: above the headings, all in one cell, or inside another row's
// cell. None may pass for a note.
#pragma once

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

}  // namespace pledger::sheets
