#include "sheets/xlsx/font.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace pledger::sheets::xlsx {
namespace {

constexpr std::string_view kBlack = "000000";
constexpr double kLeastLegiblePoints = 2;

std::string untinted_colour_of(const Element& element) {
  const std::string_view theme = element["theme"];
  const std::string_view indexed = element["indexed"];
  const std::string_view argb = element["rgb"];
  if (theme == "0" || is_among(indexed, {"1", "9", "65"})) return std::string(kWhite);
  if (theme == "1" || is_among(indexed, {"0", "8"})) return std::string(kBlack);
  if (!theme.empty()) return fmt::format("theme {:.3}", theme);
  if (argb.size() == 6 || argb.size() == 8) {
    return absl::AsciiStrToLower(std::string(argb.substr(argb.size() - 6)));
  }
  // Index 64 is the automatic colour.
  return indexed.empty() || indexed == "64" ? "" : fmt::format("index {:.3}", indexed);
}

}  // namespace

std::string colour_of(const Element& element) {
  const double tint = element.number("tint").value_or(0);
  return untinted_colour_of(element) + (tint == 0 ? "" : fmt::format(" {:.2g}", tint));
}

void Font::read(const Element& element) {
  if (element.name == "strike") {
    flaws.add(Flaw::struck_out, element.is_set("val", true));
  } else if (element.name == "color") {
    colour = colour_of(element);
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
