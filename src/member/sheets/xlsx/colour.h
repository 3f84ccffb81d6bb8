// A workbook names a colour by its theme, by an index or in RGB. All become six hexadecimal digits.
#pragma once

#include <vector>

#include "sheets/xlsx/package.h"

namespace pledger::sheets::xlsx {

inline constexpr std::string_view kWhite = "ffffff";
inline constexpr std::string_view kBlack = "000000";

class Palette {
 public:
  Palette();

  // These two take the parts that may redefine colours.
  Result<> read_theme(Package& package, const std::string& part);
  Result<> read_indexed(Package& package, const std::string& styles_part);

  // Empty for the automatic colour. One that is not defined keeps a name, to be compared by that.
  std::string colour_of(const Element& element) const;

 private:
  std::vector<std::string> themed_;
  std::vector<std::string> indexed_;
};

// Black for one that has no digits.
uint32_t rgb_of(std::string_view colour);

// Whether text in the one colour cannot be made out on the other. Excel shows text of the automatic
// colour in black, whatever its fill.
bool is_lost_on(std::string_view colour, std::string_view fill);

}  // namespace pledger::sheets::xlsx
