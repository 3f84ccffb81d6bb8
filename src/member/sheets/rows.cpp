#include <fmt/format.h>
#include <re2/re2.h>

#include "notes/ref.h"
#include "sheets/damage.h"
#include "sheets/lines.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

// What the amounts that are text say of the number format.
struct Evidence {
  size_t only_point = 0;
  size_t only_comma = 0;
  bool shows_grouping = false;  // One has two separators, as 1.250,50 has.

  void add(const std::string& number) {
    const bool point = fits(number, NumberFormat::decimal_point);
    const bool comma = fits(number, NumberFormat::decimal_comma);
    only_point += point && !comma;
    only_comma += comma && !point;
    shows_grouping |= point != comma && number.find_first_of(".,") != number.find_last_of(".,");
  }
  NumberFormat likelier() const {
    return only_comma > only_point ? NumberFormat::decimal_comma : NumberFormat::decimal_point;
  }
};

// A line's amount, or a detail of it that is a sum of money.
struct MoneyCell {
  Line* line = nullptr;
  DetailCell* detail = nullptr;
  Result<std::string> number;  // As `bare_number` gives it.

  const std::string& text() const { return detail != nullptr ? detail->text : line->amount; }
  bool is_text() const {
    return detail != nullptr ? !detail->look.is_number : !line->amount_is_number;
  }
  Result<notes::Amount> read(NumberFormat format, Unit unit) const {
    return number.and_then([&](const std::string& bare) {
      return read_amount(bare, is_text() ? format : NumberFormat::decimal_point, unit);
    });
  }
};

// The format in which its only separator, which has three digits after it, would begin decimals.
// Such a number may be a thousand times as large.
std::optional<NumberFormat> as_decimals(const MoneyCell& cell) {
  static const RE2 kThreeDigits(R"([1-9]\d*([.,])\d{3})");
  std::string separator;
  if (!cell.number || !cell.is_text() || !RE2::FullMatch(*cell.number, kThreeDigits, &separator)) {
    return std::nullopt;
  }
  return separator == "." ? NumberFormat::decimal_point : NumberFormat::decimal_comma;
}

Error unclear_format(const MoneyCell& cell) {
  return {
      "number_format_unclear",
      fmt::format("row {}: the {} {} reads differently with a decimal point and a decimal "
                  "comma, and the other cells do not settle it: state the number format",
                  cell.line->number, cell.detail != nullptr ? cell.detail->detail->name : "amount",
                  in_quotes(cell.text()))};
}

void complain(Line& line, std::string_view name, std::string_view cell, std::string_view why) {
  line.add_flaw(cell.empty() ? fmt::format("the {} is empty", name)
                             : fmt::format("the {} {} {}", name, in_quotes(cell), why));
}

void read_reference(Line& line) {
  const std::string& cell = line.reference;
  if (const auto damage = damage_to(cell)) {
    complain(line, "reference", cell, *damage);
  } else if (auto ref = notes::normalise_ref(cell)) {
    line.ref = std::move(*ref);
  } else if (cell.starts_with('\'') && notes::normalise_ref(cell.substr(1))) {
    line.ref = *notes::normalise_ref(cell.substr(1));  // Only a result's guard made it too long.
  } else {
    complain(line, "reference", cell, fmt::format("is refused ({})", ref.error().message));
  }
}

void read_value(const MoneyCell& cell, NumberFormat format, Unit unit) {
  Line& line = *cell.line;
  // A result gives 0.00 to an operation that has no amount.
  const bool is_zero = cell.number && cell.number->find_first_not_of("0.,") == std::string::npos;
  if (line.verb != nullptr && (line.verb->has_amount ? is_zero && line.verb->may_be_zero
                                                     : is_zero || is_blank(line.amount))) {
    return;
  }
  const Result<notes::Amount> amount = cell.read(format, unit);
  if (!amount) complain(line, "amount", line.amount, amount.error().message);
  line.is_half_read |= !amount && unit != Unit::dollars;
  line.value = amount.value_or(notes::Amount{});
}

void read_detail(const MoneyCell& cell, NumberFormat format, Unit unit, const Layout& layout) {
  const Result<notes::Amount> sum = is_nil(cell.text()) ? notes::Amount{} : cell.read(format, unit);
  if (sum) {
    cell.detail->text = to_string(*sum);
    return;
  }
  cell.line->add_flaw(flaw_of_detail(*cell.detail, layout, sum.error().message));
  cell.line->is_half_read |= unit != Unit::dollars;
}

// Cells of the rarer format become bad rows, so a file that mixes them is refused. No cell is ever
// taken to have three decimals, and one slip does not show that a separator groups thousands.
std::pair<NumberFormat, std::optional<Error>> find_format(const std::vector<MoneyCell>& cells,
                                                          Unit unit, const ReadOptions& options) {
  if (options.number_format) return {*options.number_format, std::nullopt};
  Evidence evidence;
  for (const MoneyCell& cell : cells) {
    if (cell.line->flaw.empty() && cell.is_text() && cell.number) evidence.add(*cell.number);
  }
  const NumberFormat format = evidence.likelier();
  const size_t votes = std::max(evidence.only_point, evidence.only_comma);
  const bool is_mixed = evidence.only_point > 0 && evidence.only_comma > 0;
  const bool is_settled =
      (votes > 1 || evidence.shows_grouping) && !(is_mixed && options.leaves_out_bad_rows);
  for (const MoneyCell& cell : cells) {
    if (!cell.line->flaw.empty() || !as_decimals(cell)) continue;
    const std::string& number = *cell.number;
    const bool is_read = read_amount(number, format, unit).has_value();
    const bool fits_both =
        fits(number, NumberFormat::decimal_point) && fits(number, NumberFormat::decimal_comma);
    const bool has_decimals = as_decimals(cell) == format;
    if (has_decimals ? is_read || (fits_both && votes == 0) : fits_both && !is_settled) {
      return {format, unclear_format(cell)};
    }
  }
  return {format, std::nullopt};
}

}  // namespace

std::pair<NumberFormat, std::optional<Error>> read_rows(std::vector<Line>& lines,
                                                        const Layout& layout, Unit unit,
                                                        const ReadOptions& options) {
  const Words words(*layout.form, layout.mapping);
  std::vector<MoneyCell> cells;  // Of the lines whose cells are what they seem to be.
  cells.reserve(lines.size());
  for (Line& line : lines) {
    if (!line.flaw.empty() && line.is_half_read) continue;
    cells.push_back({&line, nullptr, bare_number(line.amount)});
    for (DetailCell& cell : line.details) {
      if (cell.detail->kind == Detail::money)
        cells.push_back({&line, &cell, bare_number(cell.text)});
    }
    read_reference(line);
    line.verb = words.find(line.operation);
    if (line.verb != nullptr) continue;
    complain(line, "operation", line.operation,
             "is not the word for one, such as " + layout.form->verbs.at(0).name);
  }
  const auto [format, unsettled] = find_format(cells, unit, options);
  for (const MoneyCell& cell : cells) {
    // Nobody is asked about the format of a bad row's number.
    cell.line->is_half_read |=
        !cell.line->flaw.empty() && !options.number_format && as_decimals(cell);
    // Until the format is stated, a cell that fits either is neither right nor wrong.
    if (unsettled && cell.number && cell.is_text() &&
        (as_decimals(cell) || !fits(*cell.number, format))) {
      cell.line->awaits_format = true;
    } else if (cell.detail != nullptr) {
      read_detail(cell, format, unit, layout);
    } else {
      read_value(cell, format, unit);
    }
  }
  return {format, unsettled};
}

}  // namespace pledger::sheets
