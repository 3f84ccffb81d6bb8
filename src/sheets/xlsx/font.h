// What a font and a fill can do to the meaning of the text that they show.
#pragma once

#include "sheets/look.h"
#include "sheets/xlsx/package.h"

namespace pledger::sheets::xlsx {

// Colours are only compared. Black and white each have one spelling, however the file names them.
inline constexpr std::string_view kWhite = "ffffff";
std::string colour_of(const Element& element);

struct Font {
  Flaws flaws;
  std::string colour;  // Empty if it is left to the spreadsheet, which makes it legible.

  // Takes each child of a style's `font`, or of a run's `rPr`.
  void read(const Element& element);
};

}  // namespace pledger::sheets::xlsx
