// What a font and a fill can do to the meaning of the text that they show.
#pragma once

#include "sheets/look.h"
#include "sheets/xlsx/colour.h"

namespace pledger::sheets::xlsx {

struct Font {
  Flaws flaws;
  std::string colour;  // Empty if it is left to the spreadsheet, which makes it legible.

  // Takes each child of a style's `font`, or of a run's `rPr`.
  void read(const Element& element, const Palette& palette);
};

}  // namespace pledger::sheets::xlsx
