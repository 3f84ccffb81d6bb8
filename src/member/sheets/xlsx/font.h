// What a font and a fill can do to the meaning of the text that they show.
#pragma once

#include "sheets/look.h"
#include "sheets/xlsx/colour.h"

namespace pledger::sheets::xlsx {

struct Font {
  Flaws flaws;
  std::string colour;  // Empty for the automatic colour.

  // Takes each child of a style's `font`, or of a run's `rPr`.
  void read(const Element& element, const Palette& palette);
};

class Fill {
 public:
  // Takes each element inside a `fill`.
  void read(const Element& element, const Palette& palette);

  // These two are empty for a gradient of several colours, on which some of any text shows.
  std::string of_cell() const;
  // It is also empty if it leaves the cell's own fill alone.
  std::string of_overlay() const;

 private:
  std::string blend() const;

  std::string pattern_;
  std::string foreground_;
  std::string background_;
  std::optional<std::string> gradient_;  // The colour of all its stops.
};

}  // namespace pledger::sheets::xlsx
