#include "sheets/xlsx/strings.h"

#include <re2/re2.h>
#include <unicode/unistr.h>

namespace pledger::sheets::xlsx {

Then RichText::on_start(const Element& element, const Palette& palette) {
  constexpr size_t kMaxColours = 8;
  if (element.parent == "rPr") {
    Font font;
    font.read(element, palette);
    flaws.add(font.flaws);
    const bool is_new = !font.colour.empty() && std::ranges::count(colours, font.colour) == 0;
    if (is_new && colours.size() < kMaxColours) colours.push_back(font.colour);
    return Then::pass_over;
  }
  if (is_among(element.name, {"t", "r", "rPr"}) && element.parent != "t") return Then::enter;
  // Japanese sheets keep readings beside the text.
  flaws.add(Flaw::unknown_markup, !is_among(element.name, {"rPh", "phoneticPr"}));
  return Then::pass_over;
}

void RichText::on_end(std::string_view name, const std::string& run) {
  if (name == "t" && text.size() <= kMaxRowBytes) text += unescaped(run);
}

Result<std::vector<RichText>> read_shared_strings(Package& package, const std::string& part,
                                                  const Palette& palette) {
  std::vector<RichText> strings;
  RichText string;
  size_t bytes = 0;
  const auto on_start = [&](const Element& element) {
    if (element.parent.empty()) return Then::enter;
    if (element.parent == "sst") return element.name == "si" ? Then::enter : Then::pass_over;
    return string.on_start(element, palette);
  };
  const auto on_end = [&](std::string_view name, const std::string& text) {
    string.on_end(name, text);
    if (name == "si") {
      bytes += sizeof string + string.text.size() + (string.colours.size() * sizeof(std::string));
      strings.push_back(std::exchange(string, {}));
    }
    return bytes <= kMaxSharedBytes;
  };
  PLEDGER_TRY(package.read(part, {on_start, on_end}));
  if (bytes > kMaxSharedBytes) return too_large();
  return strings;
}

std::string unescaped(const std::string& stored) {
  static const RE2 kEscape("(?s)(.*?)_x([[:xdigit:]]{4})_");
  if (stored.find("_x") == stored.npos) return stored;
  // Each escape is a unit of UTF-16, so one character may take two.
  icu::UnicodeString text;
  re2::StringPiece rest(stored);
  std::string before;
  for (uint16_t unit = 0; RE2::Consume(&rest, kEscape, &before, RE2::Hex(&unit));) {
    text.append(icu::UnicodeString::fromUTF8(before)).append(static_cast<char16_t>(unit));
  }
  std::string utf8;
  return text.toUTF8String(utf8).append(rest.data(), rest.size());
}

}  // namespace pledger::sheets::xlsx
