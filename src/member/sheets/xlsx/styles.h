// The styles that a workbook's cells and rules refer to by number.
#pragma once

#include <set>
#include <vector>

#include "sheets/xlsx/font.h"
#include "sheets/xlsx/number_format.h"

namespace pledger::sheets::xlsx {

struct Style {
  std::shared_ptr<const ShownAs> shown_as;
  Font font;
  std::string fill;
};

// What conditional formatting lays over a cell's style. It leaves alone whatever is empty here.
struct Overlay {
  Font font;
  std::string fill;
  std::shared_ptr<const ShownAs> shown_as;
  Fill paint;  // What `fill` is worked out from.

  // Takes each element inside a `dxf`.
  void read(const Element& element, const Palette& palette);
};

struct Styles {
  std::vector<Style> of_cells = {{std::make_shared<ShownAs>(""), {}, std::string(kWhite)}};
  std::vector<Overlay> overlays;
  // The font colours that at least one cell uses.
  std::set<std::string> font_colours;
  std::set<std::string> fills = {std::string(kWhite)};

  // False for an overlay that only colours a cell, and leaves it legible whatever its style.
  bool may_be_changed_by(const Overlay& overlay) const;
};

Result<Styles> read_styles(Package& package, const std::string& part, const Palette& palette);

}  // namespace pledger::sheets::xlsx
