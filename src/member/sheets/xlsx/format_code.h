// The code of a number format, such as `#,##0.00;[Red]-#,##0.00`, taken apart.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sheets/look.h"

namespace pledger::sheets::xlsx {

struct Condition {
  std::string sign;  // =, <>, <, <=, > or >=.
  double bound = 0;

  bool holds_for(double value) const {
    return sign.find(value < bound ? '<' : (value > bound ? '>' : '=')) != sign.npos;
  }
};

// One of the parts between semicolons, each of which is for some values.
struct Section {
  std::optional<Condition> condition;
  std::string places;                     // For the digits before the point. Each is 0, # or ?.
  std::vector<std::string> texts = {""};  // One before each place, and one after the whole number.
  std::string decimals;                   // The places after the point.
  bool is_grouped = false;
  bool is_general = false;   // Its one place takes the whole number,
  bool is_for_text = false;  // or a cell's text.
  Flaws flaws;               // Those of every value that it shows.
};

// There is always a section. One with anything that is not understood has a flaw.
std::vector<Section> parse_format(std::string_view code);

// The code of a format that a workbook need not define. Where it depends on the country, this is
// the American one.
std::string_view built_in_format(size_t id);

}  // namespace pledger::sheets::xlsx
