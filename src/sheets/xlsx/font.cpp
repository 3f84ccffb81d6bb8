#include "sheets/xlsx/font.h"

namespace pledger::sheets::xlsx {
namespace {

constexpr double kLeastLegiblePoints = 2;

}  // namespace

void Font::read(const Element& element, const Palette& palette) {
  if (element.name == "strike") {
    flaws.add(Flaw::struck_out, element.is_set("val", true));
  } else if (element.name == "color") {
    colour = palette.colour_of(element);
  } else if (element.name == "sz") {
    flaws.add(Flaw::unseen, element.number("val").value_or(11) < kLeastLegiblePoints);
  } else if (element.name == "vertAlign") {
    // Only a part of a cell can be taken for a footnote's mark or a power.
    flaws.add(Flaw::raised_text, element.parent == "rPr" && element["val"] != "baseline");
  } else if (!is_among(element.name, {"b", "i", "u", "name", "rFont", "family", "charset", "scheme",
                                      "outline", "shadow", "condense", "extend"})) {
    flaws.add(Flaw::unknown_markup);
  }
}

}  // namespace pledger::sheets::xlsx
