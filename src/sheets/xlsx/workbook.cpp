#include "sheets/xlsx/workbook.h"

#include <map>

#include "sheets/xlsx/cells.h"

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
    const std::string target(element["Target"]);
    if (element.name != "Relationship" || relations.size() > kMaxParts) return;
    relations[std::string(element["Id"])] = {
        std::string(type.substr(type.rfind('/') + 1)),
        target.starts_with('/') ? target.substr(1) : folder + target};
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

  const auto cells = std::make_shared<Cells>(*package);
  if (const auto part = part_of_type(*relations, "styles")) PLEDGER_TRY(cells->load_styles(*part));
  if (const auto part = part_of_type(*relations, "sharedStrings")) {
    PLEDGER_TRY(cells->load_shared_strings(*part));
  }
  std::vector<Tab> tabs;
  const auto on_start = [&](const Element& element) {
    const bool is_visible = element["state"].empty() || element["state"] == "visible";
    if (element.name != "sheet" || !is_visible) return;
    auto relation = relations->extract(std::string(element["id"]));
    if (!relation || relation.mapped().type != "worksheet") return;
    tabs.push_back({std::string(element["name"]),
                    [cells, part = relation.mapped().part](const TakeRecord& take) {
                      return cells->read_sheet(part, take);
                    }});
  };
  PLEDGER_TRY(package->read(*main, {on_start}));
  if (tabs.empty()) return damaged();
  return tabs;
}

}  // namespace pledger::sheets::xlsx
