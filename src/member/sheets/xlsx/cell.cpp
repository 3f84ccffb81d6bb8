#include "sheets/xlsx/cell.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <cmath>

namespace pledger::sheets::xlsx {
namespace {

// Stands for a value that is not known, so that its row is never skipped as empty.
constexpr const char* kUnknown = "#N/A";

}  // namespace

StoredCell::StoredCell(const Element& element, size_t column, const Book& book, size_t inherited)
    : book_(book),
      column_(column),
      style_(&book.styles.of_cells.front()),
      is_style_inherited_(element["s"].empty() && inherited != 0),
      type_(element["t"]) {
  const auto style = element["s"].empty() ? inherited : index_in(element["s"]);
  if (style && *style < book.styles.of_cells.size()) {
    style_ = &book.styles.of_cells[*style];
  } else {
    text_.flaws.add(Flaw::unknown_markup);
  }
}

Then StoredCell::on_start(const Element& element) {
  if (element.parent == "v") {
    value_ = unknown();
  } else if (element.parent != "c") {
    return text_.on_start(element, book_.palette);
  } else if (element.name == "f") {
    formula_ = "";
    if (book_.awaits_calculation) return Then::enter;
  } else if ((element.name == "v" && !value_) || (element.name == "is" && !has_inline_text_)) {
    has_inline_text_ |= element.name == "is";
    return Then::enter;
  } else if (element.name != "extLst") {
    text_.text = unknown();
  }
  return Then::pass_over;
}

void StoredCell::on_end(std::string_view name, const std::string& text) {
  text_.on_end(name, text);
  if (name == "f") formula_ = text;
  if (name == "v" && !value_) value_ = text;
}

std::string StoredCell::unknown() {
  text_.flaws.add(Flaw::unknown_markup);
  return kUnknown;
}

bool StoredCell::lacks_result() const {
  if (!formula_ || has_inline_text_) return false;
  // A program that does not run formulas saves nothing for them, or a zero in the result's place.
  if (!value_ || (book_.awaits_calculation && is_among(*value_, {"", "0"}))) return true;
  return value_->empty() && type_ != "str";
}

std::variant<std::string, double> StoredCell::take_value() {
  if (lacks_result()) {
    text_.flaws.add(Flaw::no_result);
    return kUnknown;
  }
  std::string stored = value_.value_or("");
  if (stored.empty() || (type_ == "inlineStr" && has_inline_text_)) return std::move(text_.text);
  if (has_inline_text_) return unknown();
  if (type_ == "str" || type_ == "inlineStr") return unescaped(stored);
  if (type_ == "b" && is_among(stored, {"0", "false"})) return "FALSE";
  if (type_ == "b" && is_among(stored, {"1", "true"})) return "TRUE";
  if (type_ == "d" || type_ == "e") {
    text_.flaws.add(type_ == "d" ? Flaw::date : Flaw::error);
    return stored;
  }
  if (const auto index = index_in(stored); type_ == "s" && index && *index < book_.strings.size()) {
    const RichText& shared = book_.strings[*index];
    text_.flaws.add(shared.flaws);
    text_.colours = shared.colours;
    return shared.text;
  }
  double number = 0;
  if (is_among(type_, {"", "n"}) && absl::SimpleAtod(stored, &number) && std::isfinite(number)) {
    return number;
  }
  return unknown();
}

Cell StoredCell::finish() && {
  Cell cell{column_, style_, take_value()};
  cell.shown = cell.shown_by(*style_->shown_as);
  if (auto* days = std::get_if<double>(&cell.value);
      days != nullptr && book_.counts_days_from_1904 && cell.shown.flaws.has(Flaw::date)) {
    constexpr double kDaysFrom1900 = 1'462;
    *days += kDaysFrom1900;
    cell.shown = cell.shown_by(*style_->shown_as);
  }
  if (is_style_inherited_) {
    const Shown plain = cell.shown_by(*book_.styles.of_cells.front().shown_as);
    cell.shown.flaws.add(Flaw::inherited_format, absl::StripAsciiWhitespace(plain.text) !=
                                                     absl::StripAsciiWhitespace(cell.shown.text));
  }
  if (cell.shown.text.empty() && text_.flaws.has(Flaw::unknown_markup) && has_inline_text_) {
    cell.shown.text = kUnknown;
  }
  cell.shown.flaws.add(text_.flaws);
  cell.shown.flaws.add(style_->font.flaws);
  const auto is_lost = [&](const std::string& colour) { return is_lost_on(colour, style_->fill); };
  cell.shown.flaws.add(Flaw::unseen,
                       is_lost(style_->font.colour) || std::ranges::any_of(text_.colours, is_lost));
  if (book_.awaits_calculation) cell.formula_to_run = std::move(formula_);
  return cell;
}

}  // namespace pledger::sheets::xlsx
