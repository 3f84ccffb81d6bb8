#include "sheets/xlsx/rules.h"

#include <absl/strings/match.h>
#include <re2/re2.h>

#include <cmath>
#include <map>

#include "sheets/record.h"
#include "sheets/text.h"

namespace pledger::sheets::xlsx {
namespace {

// A comparison is made for each cell under the rule, so longer texts are not compared.
constexpr size_t kMaxComparedBytes = 256;

std::optional<std::variant<std::string, double>> constant_in(const std::string& formula) {
  static const RE2 kText(R"re("([^"]*)")re");
  static const RE2 kNumber(R"((-?\d+(?:\.\d+)?))");
  if (formula.size() > kMaxComparedBytes) return std::nullopt;
  if (std::string text; RE2::FullMatch(formula, kText, &text)) return text;
  if (double number = 0; RE2::FullMatch(formula, kNumber, &number)) return number;
  return std::nullopt;
}

// Such as $D2="void", or $D2 for a ticked box.
std::optional<Test> test_in_formula(const std::string& formula, Address anchor) {
  static const RE2 kComparison(
      R"((?i)=? *((\$?)[A-Z]+\d+) *(?:= *TRUE(?:\(\))?|(<>|[<>]=?|=) *(.*))?)");
  std::string cell, fixed, sign, constant;  // NOLINT(*-isolate-declaration)
  if (!RE2::FullMatch(formula, kComparison, &cell, &fixed, &sign, &constant)) return std::nullopt;
  const auto address = parse_address(cell);
  const auto value = constant_in(sign.empty() ? R"("TRUE")" : constant);
  if (!address || address->row != anchor.row || !value) return std::nullopt;
  const auto column = static_cast<std::ptrdiff_t>(address->column);
  return Test{fixed.empty() ? column - static_cast<std::ptrdiff_t>(anchor.column) : column,
              fixed.empty(), sign.empty() ? "=" : sign, *value};
}

bool may_hold(const Test& test, double value) {
  const double* bound = std::get_if<double>(&test.constant);
  if (bound == nullptr) return true;
  // Spreadsheets differ on whether numbers that close are equal.
  if (value != *bound && std::abs(value - *bound) <= kNoise) return true;
  return Condition{test.sign, *bound}.holds_for(value);
}

bool may_hold(const Test& test, const std::string& value) {
  const std::string* constant = std::get_if<std::string>(&test.constant);
  if (constant == nullptr) return !value.empty() || may_hold(test, 0);
  if (value.size() > kMaxComparedBytes) return true;
  if (test.sign == "=")
    return fold(value) == fold(*constant) && (value.empty() || !constant->empty());
  if (test.sign == "<>") return !absl::EqualsIgnoreCase(value, *constant);
  if (test.sign == "contains") return absl::StrContains(fold(value), fold(*constant));
  return true;
}

bool may_hold(const Test& test, const Cell& formatted, std::span<const Cell> row) {
  const size_t column = test.column + (test.is_relative ? formatted.column : 0);
  if (column >= kMaxColumns) return true;
  const auto cell = std::ranges::lower_bound(row, column, {}, &Cell::column);
  if (cell == row.end() || cell->column != column) return may_hold(test, std::string());
  const Flaws flaws = cell->shown.flaws;
  if (flaws.has(Flaw::no_result) || flaws.has(Flaw::unknown_markup)) return true;
  // No number contains, or equals, a word. But any but 0 counts as TRUE.
  const std::string* text = std::get_if<std::string>(&test.constant);
  if (std::holds_alternative<double>(cell->value) && text != nullptr && *text != "TRUE" &&
      is_among(test.sign, {"=", "contains"})) {
    return !text->empty() && text->find_first_not_of("0123456789.,+-eE") == text->npos;
  }
  return std::visit([&](const auto& value) { return may_hold(test, value); }, cell->value);
}

bool would_change(const Overlay& overlay, const Cell& cell) {
  const Style& style = *cell.style;
  const std::string& colour = overlay.font.colour.empty() ? style.font.colour : overlay.font.colour;
  const std::string& fill = overlay.fill.empty() ? style.fill : overlay.fill;
  if (!overlay.font.flaws.is_empty() || is_lost_on(colour, fill)) return true;
  if (!overlay.shown_as) return false;
  const Shown shown = cell.shown_by(*overlay.shown_as);
  return shown.text != cell.shown.text || !cell.shown.flaws.has_all(shown.flaws);
}

}  // namespace

std::optional<Test> test_of(const Rule& rule, std::optional<Address> anchor) {
  static const std::map<std::string_view, std::string> kSigns = {
      {"equal", "="},       {"notEqual", "<>"},           {"lessThan", "<"},
      {"greaterThan", ">"}, {"greaterThanOrEqual", ">="}, {"lessThanOrEqual", "<="}};
  if (rule.formulas.size() != 1) return std::nullopt;
  if (rule.type == "expression" && anchor) return test_in_formula(rule.formulas[0], *anchor);
  if (rule.type == "cellIs" && kSigns.contains(rule.sign)) {
    const auto constant = constant_in(rule.formulas[0]);
    if (constant) return Test{.sign = kSigns.at(rule.sign), .constant = *constant};
  }
  const bool is_plain = !rule.text.empty() && rule.text.size() <= kMaxComparedBytes &&
                        rule.text.find_first_of("*?~") == rule.text.npos;
  if (rule.type == "containsText" && is_plain)
    return Test{.sign = "contains", .constant = rule.text};
  return std::nullopt;
}

bool RuledRange::may_change(const Cell& cell, std::span<const Cell> row) const {
  return cell.column >= range.first.column && cell.column <= range.last.column &&
         would_change(*overlay, cell) && (!*test || may_hold(**test, cell, row));
}

}  // namespace pledger::sheets::xlsx
