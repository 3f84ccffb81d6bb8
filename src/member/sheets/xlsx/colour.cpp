#include "sheets/xlsx/colour.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <array>
#include <cmath>

namespace pledger::sheets::xlsx {
namespace {

// ECMA-376 part 1, section 18.8.27.
constexpr const char* kIndexedColours =
    "000000 ffffff ff0000 00ff00 0000ff ffff00 ff00ff 00ffff "
    "000000 ffffff ff0000 00ff00 0000ff ffff00 ff00ff 00ffff "
    "800000 008000 000080 808000 800080 008080 c0c0c0 808080 "
    "9999ff 993366 ffffcc ccffff 660066 ff8080 0066cc ccccff "
    "000080 ff00ff ffff00 00ffff 800080 800000 008080 0000ff "
    "00ccff ccffff ccffcc ffff99 99ccff ff99cc cc99ff ffcc99 "
    "3366ff 33cccc 99cc00 ffcc00 ff9900 ff6600 666699 969696 "
    "003366 339966 003300 333300 993300 993366 333399 333333";
// In the order in which styles number them, which is not the theme's own.
constexpr std::array<std::string_view, 12> kThemedNames = {
    "lt1",     "dk1",     "lt2",     "dk2",     "accent1", "accent2",
    "accent3", "accent4", "accent5", "accent6", "hlink",   "folHlink"};
// Programs round a tint differently, and an eye does not see so small a difference either.
constexpr int kLeastSeenDifference = 6;

using Channels = std::array<int, 3>;

std::optional<Channels> channels_of(std::string_view colour) {
  static const RE2 kRgb("([0-9a-f]{2})([0-9a-f]{2})([0-9a-f]{2})");
  Channels rgb{};
  const bool is_read = RE2::FullMatch({colour.data(), colour.size()}, kRgb, RE2::Hex(&rgb[0]),
                                      RE2::Hex(&rgb[1]), RE2::Hex(&rgb[2]));
  return is_read ? std::optional(rgb) : std::nullopt;
}

std::string without_alpha(std::string_view argb) {
  if (argb.size() != 6 && argb.size() != 8) return "";
  return absl::AsciiStrToLower(std::string(argb.substr(argb.size() - 6)));
}

// A tint changes the lightness, and keeps the hue and the saturation (section 18.3.1.15).
std::string tinted(const std::string& colour, double tint) {
  const std::optional<Channels> rgb = channels_of(colour);
  if (!rgb) return fmt::format("{} {:.2g}", colour, tint);
  const auto [least, most] = std::ranges::minmax(*rgb);
  const double light = (least + most) / 2.0;
  const double changed = tint < 0 ? light * (1 + tint) : (light * (1 - tint)) + (255 * tint);
  const auto room_at = [](double lightness) { return std::min(lightness, 255 - lightness); };
  const double scale = least == most ? 0 : room_at(changed) / room_at(light);
  std::string result;
  for (const int channel : *rgb) {
    result += fmt::format("{:02x}", std::lround(changed + ((channel - light) * scale)));
  }
  return result;
}

}  // namespace

Palette::Palette() : themed_{std::string(kWhite), std::string(kBlack)} {
  indexed_ = absl::StrSplit(kIndexedColours, ' ');
  themed_.resize(kThemedNames.size());
}

Result<> Palette::read_theme(Package& package, const std::string& part) {
  return package.read(part, {[&](const Element& element) {
                        const auto name = std::ranges::find(kThemedNames, element.parent);
                        if (name != kThemedNames.end()) {
                          const std::string rgb =
                              without_alpha(element[element.name == "sysClr" ? "lastClr" : "val"]);
                          if (!rgb.empty()) themed_[name - kThemedNames.begin()] = rgb;
                        }
                        return element.name == "extraClrSchemeLst" ? Then::pass_over : Then::enter;
                      }});
}

Result<> Palette::read_indexed(Package& package, const std::string& styles_part) {
  size_t next = 0;
  return package.read(styles_part, {[&](const Element& element) {
                        if (element.parent == "indexedColors" && next < indexed_.size()) {
                          indexed_[next++] = without_alpha(element["rgb"]);
                        }
                        return Then::enter;
                      }});
}

std::string Palette::colour_of(const Element& element) const {
  const auto among = [&](const char* attribute, const std::vector<std::string>& colours) {
    const size_t index = index_in(element[attribute]).value_or(SIZE_MAX);
    const bool is_defined = index < colours.size() && !colours[index].empty();
    return is_defined ? colours[index] : fmt::format("{} {:.3}", attribute, element[attribute]);
  };
  std::string colour =
      element["theme"].empty() ? without_alpha(element["rgb"]) : among("theme", themed_);
  // Index 64 is the automatic colour, and 65 is the window's.
  if (colour.empty() && !is_among(element["indexed"], {"", "64"})) {
    colour = element["indexed"] == "65" ? std::string(kWhite) : among("indexed", indexed_);
  }
  const double tint = element.number("tint").value_or(0);
  return std::abs(tint) > 0 && std::abs(tint) <= 1 && !colour.empty() ? tinted(colour, tint)
                                                                      : colour;
}

uint32_t rgb_of(std::string_view colour) {
  uint32_t rgb = 0;
  return absl::SimpleHexAtoi(std::string(colour), &rgb) ? rgb : 0;
}

bool is_lost_on(std::string_view colour, std::string_view fill) {
  if (colour.empty()) colour = kBlack;
  if (colour == fill) return true;
  const std::optional<Channels> one = channels_of(colour);
  const std::optional<Channels> other = channels_of(fill);
  const auto is_near = [](int a, int b) { return std::abs(a - b) < kLeastSeenDifference; };
  return one && other && std::ranges::equal(*one, *other, is_near);
}

}  // namespace pledger::sheets::xlsx
