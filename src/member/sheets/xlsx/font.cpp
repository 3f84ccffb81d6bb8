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

void Fill::read(const Element& element, const Palette& palette) {
  if (element.name == "patternFill") pattern_ = element["patternType"];
  if (element.name == "fgColor") foreground_ = palette.colour_of(element);
  if (element.name == "bgColor") background_ = palette.colour_of(element);
  if (element.parent == "stop") {
    const std::string colour = palette.colour_of(element);
    const bool is_even = !gradient_ || (!gradient_->empty() && is_lost_on(*gradient_, colour));
    gradient_ = is_even ? colour : "";
  }
}

std::string Fill::blend() const {
  if (gradient_) return *gradient_;
  return is_lost_on(foreground_, background_) ? background_ : "";
}

std::string Fill::of_cell() const {
  if (pattern_ == "solid" && !foreground_.empty()) return foreground_;
  const bool is_painted = gradient_ || !is_among(pattern_, {"", "none", "solid"});
  // White text is lost on a thin pattern too.
  return is_painted && (gradient_ || !blend().empty()) ? blend() : std::string(kWhite);
}

// Unlike a cell's solid fill, an overlay's has its colour as the background.
std::string Fill::of_overlay() const { return gradient_ ? blend() : background_; }

}  // namespace pledger::sheets::xlsx
