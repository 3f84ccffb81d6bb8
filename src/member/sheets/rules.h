// What a contract adds to the reading of one file.
#pragma once

#include "base/bytes.h"
#include "sheets/layout.h"
#include "sheets/line.h"

namespace pledger::sheets {

class Rules {
 public:
  virtual ~Rules() = default;

  // Whether the contract wrote the file, which may then be longer.
  virtual bool is_a_result(ByteView /*file*/) const { return false; }
  // That of the party whose file it is, which a title may give.
  virtual std::string own_name() const { return ""; }
  // What to tell a clerk whose file lacks a column.
  virtual std::string advice_on(const Layout& /*layout*/) const { return "State its columns"; }
  // Sees the layout first.
  virtual void begin(const Layout& /*layout*/) {}
  virtual std::string reason_to_skip(const Record& /*record*/) const { return ""; }
  // Sees each line that has no flaw so far, and may give it one, or traces.
  virtual void look_at(const Layout& /*layout*/, const Record& /*record*/, Line& /*line*/) {}
  // Whether it accounts for a cell of that line that is in none of the form's columns.
  virtual bool knows(const Record& /*record*/, size_t /*column*/, const Line& /*line*/) const {
    return false;
  }
  // May make one line of several.
  virtual void join(std::vector<Line>& /*lines*/) const {}
  // The line takes each detail that has one of these among its `uses`.
  virtual unsigned uses_of(const Line& /*line*/) const { return 0; }
};

}  // namespace pledger::sheets
