#include "sheets/xlsx/workbook.h"

#include <map>

#include "sheets/xlsx/worksheet.h"

namespace pledger::sheets::xlsx {
namespace {

constexpr size_t kMaxParts = 1'000;

// A part that another refers to.
struct Relation {
  std::string type;  // Such as "worksheet".
  std::string part;
};

std::string folder_of(const std::string& part) { return part.substr(0, part.rfind('/') + 1); }

// By id. The relations of the whole package are those of the part "".
Result<std::map<std::string, Relation>> read_relations(Package& package, const std::string& part) {
  const std::string folder = folder_of(part);
  std::map<std::string, Relation> relations;
  const auto on_start = [&](const Element& element) {
    const std::string_view type = element["Type"];
    std::string target(element["Target"]);
    std::ranges::replace(target, '\\', '/');
    if (element.name != "Relationship" || relations.size() > kMaxParts) return Then::enter;
    relations[std::string(element["Id"])] = {
        std::string(type.substr(type.rfind('/') + 1)),
        target.starts_with('/') ? target.substr(1) : folder + target};
    return Then::pass_over;
  };
  PLEDGER_TRY(package.read(folder + "_rels/" + part.substr(folder.size()) + ".rels", {on_start}));
  if (relations.size() > kMaxParts) return too_large();
  return relations;
}

std::optional<std::string> part_of_type(const std::map<std::string, Relation>& relations,
                                        std::string_view type) {
  for (const auto& [id, relation] : relations) {
    if (relation.type == type) return relation.part;
  }
  return std::nullopt;
}

// A writer may name a part that it had no need to write. Cells that do need it are refused.
Result<std::shared_ptr<Book>> read_book(Package& package,
                                        const std::map<std::string, Relation>& relations) {
  auto book = std::make_shared<Book>(Book{package, package});
  if (const auto part = part_of_type(relations, "theme"); part && package.has(*part)) {
    PLEDGER_TRY(book->palette.read_theme(package, *part));
  }
  if (const auto part = part_of_type(relations, "styles"); part && package.has(*part)) {
    PLEDGER_TRY(book->palette.read_indexed(package, *part));
    auto styles = read_styles(package, *part, book->palette);
    PLEDGER_TRY(styles);
    book->styles = std::move(*styles);
  }
  if (const auto part = part_of_type(relations, "sharedStrings"); part && package.has(*part)) {
    auto strings = read_shared_strings(package, *part, book->palette);
    PLEDGER_TRY(strings);
    book->strings = std::move(*strings);
  }
  return book;
}

}  // namespace

Result<std::vector<Tab>> open_workbook(ByteView file) {
  auto package = Package::open(file);
  PLEDGER_TRY(package);
  const auto top = read_relations(*package, "");
  PLEDGER_TRY(top);
  const auto main = part_of_type(*top, "officeDocument");
  if (!main) return damaged();
  auto relations = read_relations(*package, *main);
  PLEDGER_TRY(relations);

  const auto book = read_book(*package, *relations);
  PLEDGER_TRY(book);
  std::vector<Tab> tabs;
  const auto on_start = [&](const Element& element) {
    if (element.name == "workbookPr") (*book)->counts_days_from_1904 |= element.is_set("date1904");
    if (element.name == "calcPr") (*book)->awaits_calculation = element.is_set("fullCalcOnLoad");
    if (element.name != "sheet" || !is_among(element["state"], {"", "visible", "show"}))
      return Then::enter;
    const auto relation = relations->extract(std::string(element["id"]));
    if (relation && relation.mapped().type == "worksheet") {
      tabs.push_back({std::string(element["name"]), records_of(*book, relation.mapped().part)});
    }
    return Then::pass_over;
  };
  PLEDGER_TRY(package->read(*main, {on_start}));
  if (tabs.empty()) return damaged();
  return tabs;
}

}  // namespace pledger::sheets::xlsx
