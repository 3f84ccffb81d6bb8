#include "sheets/xlsx/survey.h"

#include <absl/strings/str_split.h>

#include "sheets/record.h"

namespace pledger::sheets::xlsx {
namespace {

// Surveys are kept in memory, and a few bytes of a file can describe many columns or ranges.
constexpr size_t kMaxSurveyBytes = 128 << 20;
constexpr size_t kMaxFormulaBytes = 512;  // A longer one is never understood.
constexpr size_t kBytesPerByteOfFormatCode = 64;

// The rest of a worksheet's elements (ECMA-376 part 1, section 18.3.1.99), none of which changes
// what a cell shows. A filter marks the rows that it hides, and drawings only lie over the cells.
bool leaves_cells_alone(std::string_view name) {
  return is_among(
      name,
      {"sheetPr",          "dimension",       "sheetViews",      "sheetCalcPr", "sheetProtection",
       "protectedRanges",  "scenarios",       "autoFilter",      "sortState",   "dataConsolidate",
       "customSheetViews", "phoneticPr",      "dataValidations", "hyperlinks",  "printOptions",
       "pageMargins",      "pageSetup",       "headerFooter",    "rowBreaks",   "colBreaks",
       "customProperties", "cellWatches",     "ignoredErrors",   "smartTags",   "drawing",
       "legacyDrawing",    "legacyDrawingHF", "drawingHF",       "picture",     "oleObjects",
       "controls",         "webPublishItems", "tableParts"});
}

class Surveyor {
 public:
  explicit Surveyor(Book& book) : book_(book) {}

  Then on_start(const Element& element) {
    const auto& [name, parent, attributes] = element;
    if (!fits()) return Then::pass_over;
    if (parent == "row" && name == "c") return Then::pass_over;
    if (parent.empty()) return expect(name == "worksheet");
    if (parent == "worksheet") return start_part(element);
    if (parent == "sheetData") return expect(name == "row");
    if (parent == "row") return name == "extLst" ? Then::pass_over : expect(false);
    if (parent == "cols") return expect(name == "col" && add_columns(element));
    if (parent == "mergeCells") return expect(name == "mergeCell" && add_merge(element));
    if (is_in_rule_) return start_in_rule(element);
    if (name == "cfRule") return start_rule(element);
    if (name == "conditionalFormatting") ranges_ = element["sqref"];
    // The standard lets a reader ignore extensions, but newer rules are kept in one.
    return is_among(name, {"ext", "conditionalFormattings", "conditionalFormatting", "sqref"})
               ? Then::enter
               : Then::pass_over;
  }

  bool on_end(std::string_view name, const std::string& text) {
    if (name == "cfRule") is_in_rule_ = false;
    if (name == "sqref") ranges_ = text;
    if (is_in_rule_ && is_among(name, {"formula", "f"}) && rules_.back().formulas.size() < 2) {
      rules_.back().formulas.push_back(text.size() <= kMaxFormulaBytes ? text : "");
    }
    if (name == "conditionalFormatting" && !is_in_rule_) add_rules();
    return fits();
  }

  Result<Survey> finish() && {
    if (!fits()) return too_large();
    const auto first_row = [](const auto& item) { return item.range.first.row; };
    std::ranges::sort(survey_.merges, {}, first_row);
    std::ranges::sort(survey_.rules, {}, first_row);
    return std::move(survey_);
  }

 private:
  bool fits() const { return book_.survey_bytes <= kMaxSurveyBytes; }

  Then expect(bool is_understood) {
    survey_.has_unknown_markup |= !is_understood;
    return is_understood ? Then::enter : Then::pass_over;
  }

  Then start_part(const Element& element) {
    if (leaves_cells_alone(element.name)) return Then::pass_over;
    if (element.name == "sheetFormatPr") {
      // Some writers give a default of 0 to mean none, and do not mark it as chosen.
      survey_.rows_have_no_height =
          element.is_set("customHeight") &&
          element.number("defaultRowHeight").value_or(15) < kLeastSeenHeight;
      survey_.other_columns.is_hidden =
          element.number("defaultColWidth").value_or(8) < kLeastSeenWidth;
      return Then::pass_over;
    }
    if (element.name == "conditionalFormatting") ranges_ = element["sqref"];
    return expect(is_among(element.name,
                           {"cols", "sheetData", "mergeCells", "conditionalFormatting", "extLst"}));
  }

  bool add_columns(const Element& element) {
    const size_t first = index_in(element["min"]).value_or(0);
    const size_t last = std::min(index_in(element["max"]).value_or(0), kMaxColumns);
    if (first == 0 || first > last) return false;
    book_.survey_bytes += sizeof(Column) * (last - std::min(first - 1, survey_.columns.size()));
    const Column column{
        element.is_set("hidden") || element.number("width").value_or(8) < kLeastSeenWidth,
        index_in(element["style"]).value_or(0)};
    survey_.columns.resize(std::max(last, survey_.columns.size()), survey_.other_columns);
    std::fill_n(&survey_.columns[first - 1], last + 1 - first, column);
    return true;
  }

  bool add_merge(const Element& element) {
    const auto range = parse_range(element["ref"]);
    book_.survey_bytes += sizeof(Merge);
    if (range) survey_.merges.push_back({*range});
    return range.has_value();
  }

  Then start_rule(const Element& element) {
    is_in_rule_ = true;
    Rule& rule =
        rules_.emplace_back(Rule{std::string(element["type"]), std::string(element["operator"]),
                                 std::string(element["text"])});
    book_.survey_bytes += sizeof rule + (2 * kMaxFormulaBytes) + rule.type.size() +
                          rule.sign.size() + rule.text.size();
    if (const auto index = index_in(element["dxfId"]);
        index && *index < book_.styles.overlays.size()) {
      rule.overlay = book_.styles.overlays[*index];
    } else {
      rule.overlay.font.flaws.add(Flaw::unknown_markup, !element["dxfId"].empty());
    }
    return Then::enter;
  }

  Then start_in_rule(const Element& element) {
    Overlay& overlay = rules_.back().overlay;
    if (element.parent != "cfRule") {
      book_.survey_bytes += kBytesPerByteOfFormatCode * (element["formatCode"].size() + 1);
      overlay.read(element, book_.palette);
    } else if (is_among(element.name, {"dataBar", "iconSet"})) {
      overlay.font.flaws.add(Flaw::unseen, !element.is_set("showValue", true));
    } else if (!is_among(element.name, {"formula", "f", "dxf", "colorScale", "extLst"})) {
      overlay.font.flaws.add(Flaw::unknown_markup);
    }
    return element.parent != "cfRule" || is_among(element.name, {"formula", "f", "dxf"})
               ? Then::enter
               : Then::pass_over;
  }

  void add_rules() {
    const std::string list = std::exchange(ranges_, {});
    std::vector<Range> ranges;
    for (const auto text : absl::StrSplit(list, ' ', absl::SkipEmpty())) {
      const auto range = parse_range({text.data(), text.size()});
      if (expect(range.has_value()) == Then::enter) ranges.push_back(*range);
    }
    // Formulas are written for the top left cell. Spreadsheets differ if no range begins there.
    std::optional<Address> anchor;
    if (!ranges.empty() && std::ranges::all_of(ranges, [&](const Range& range) {
          return range.first.row >= ranges[0].first.row &&
                 range.first.column >= ranges[0].first.column;
        })) {
      anchor = ranges[0].first;
    }
    for (const Rule& rule : std::exchange(rules_, {})) {
      if (!book_.styles.may_be_changed_by(rule.overlay)) continue;
      book_.survey_bytes += sizeof(RuledRange) * ranges.size();
      if (!fits()) break;
      const auto overlay = std::make_shared<const Overlay>(rule.overlay);
      const auto test = std::make_shared<const std::optional<Test>>(test_of(rule, anchor));
      for (const Range& range : ranges) survey_.rules.push_back({range, overlay, test});
    }
  }

  Book& book_;
  Survey survey_;
  // Of the `conditionalFormatting` being read.
  std::string ranges_;
  std::vector<Rule> rules_;
  bool is_in_rule_ = false;
};

}  // namespace

Result<Survey> survey_sheet(Book& book, const std::string& part) {
  Surveyor surveyor(book);
  PLEDGER_TRY(book.for_surveys.read(part, {std::bind_front(&Surveyor::on_start, &surveyor),
                                           std::bind_front(&Surveyor::on_end, &surveyor)}));
  return std::move(surveyor).finish();
}

}  // namespace pledger::sheets::xlsx
