#include "sheets/xlsx/styles.h"

#include <charconv>
#include <map>

namespace pledger::sheets::xlsx {
namespace {

constexpr size_t kMaxStyles = 65'536;  // Excel's own limit is a little lower.
constexpr size_t kMaxNumberFormats = 4'096;

}  // namespace

size_t index_in(std::string_view text) {
  size_t index = 0;
  std::from_chars(text.data(), text.data() + text.size(), index);
  return index;
}

bool strikes_out(const Element& element) {
  return element.name == "strike" && element["val"] != "0" && element["val"] != "false";
}

Result<std::vector<Style>> read_styles(Package& package, const std::string& part) {
  std::map<size_t, std::shared_ptr<const ShownAs>> formats;
  std::vector<bool> fonts_struck_out;
  std::vector<Style> styles;
  std::string section;
  const auto on_start = [&](const Element& element) {
    if (element.name == "numFmts" || element.name == "fonts" || element.name == "cellXfs") {
      section = element.name;
    } else if (section == "fonts" && element.name == "font") {
      fonts_struck_out.push_back(false);
    } else if (section == "fonts" && strikes_out(element) && !fonts_struck_out.empty()) {
      fonts_struck_out.back() = true;
    } else if (section == "numFmts" && element.name == "numFmt") {
      const size_t id = index_in(element["numFmtId"]);
      formats[id] = std::make_shared<ShownAs>(id, element["formatCode"]);
    } else if (section == "cellXfs" && element.name == "xf") {
      const size_t id = index_in(element["numFmtId"]);
      const size_t font = index_in(element["fontId"]);
      if (!formats.contains(id)) formats[id] = std::make_shared<ShownAs>(id, "");
      styles.push_back({formats[id], font < fonts_struck_out.size() && fonts_struck_out[font]});
    }
  };
  const auto fits = [&] {
    return styles.size() <= kMaxStyles && formats.size() <= kMaxNumberFormats;
  };
  const auto on_end = [&](std::string_view name, const std::string& /*text*/) {
    if (name == section) section.clear();
    return fits();
  };
  PLEDGER_TRY(package.read(part, {on_start, on_end}));
  if (!fits()) return too_large();
  return styles;
}

}  // namespace pledger::sheets::xlsx
