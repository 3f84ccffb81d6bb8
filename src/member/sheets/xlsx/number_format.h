// How a workbook shows a value. The format is part of what a cell says: it may make 4417 into
// 004417, a date, or an amount in yen. Formats of plain numbers with text among or around their
// digits are understood (ECMA-376 part 1, section 18.8.31). Any other gives its cells a flaw.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sheets/xlsx/format_code.h"

namespace pledger::sheets::xlsx {

// Subtracting amounts of up to ten billion, as binary fractions, errs by less than this.
inline constexpr double kNoise = 5e-6;

struct Shown {
  std::string text;
  Flaws flaws;
};

class ShownAs {
 public:
  explicit ShownAs(std::string_view code);

  // If there is a flaw, the text may be the plain value instead of what the sheet shows.
  Shown show(double value) const;
  Shown show(std::string text) const;

 private:
  const Section* section_for(double value) const;

  std::vector<Section> sections_;  // For numbers.
  std::optional<Section> for_text_;
};

}  // namespace pledger::sheets::xlsx
