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

using Numbers = std::vector<Result<std::string>>;

// The format in which its only separator, which has three digits after it, would begin decimals.
// Such a number may be a thousand times as large.
std::optional<NumberFormat> as_decimals(const Line& line, const Result<std::string>& number) {
  static const RE2 kThreeDigits(R"([1-9]\d*([.,])\d{3})");
  std::string separator;
  if (!number || line.amount_is_number || !RE2::FullMatch(*number, kThreeDigits, &separator)) {
    return std::nullopt;
  }
  return separator == "." ? NumberFormat::decimal_point : NumberFormat::decimal_comma;
}

Error unclear_format(const Line& line) {
  return {"number_format_unclear",
          fmt::format("row {}: the amount {} reads differently with a decimal point and a decimal "
                      "comma, and the other cells do not settle it: state the number format",
                      line.number, in_quotes(line.amount))};
}

void complain(Line& line, std::string_view name, std::string_view cell, std::string_view why) {
  if (!line.flaw.empty()) line.flaw += "; ";
  line.flaw += cell.empty() ? fmt::format("the {} is empty", name)
                            : fmt::format("the {} {} {}", name, in_quotes(cell), why);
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

void read_value(Line& line, const Result<std::string>& number, NumberFormat format, Unit unit) {
  // A result gives 0.00 to an operation that has no amount.
  const bool is_zero = number && number->find_first_not_of("0.,") == std::string::npos;
  if (line.verb != nullptr && (line.verb->has_amount ? is_zero && line.verb->may_be_zero
                                                     : is_zero || is_blank(line.amount))) {
    return;
  }
  const Result<notes::Amount> amount = number.and_then([&](const std::string& bare) {
    return read_amount(bare, line.amount_is_number ? NumberFormat::decimal_point : format, unit);
  });
  if (!amount) complain(line, "amount", line.amount, amount.error().message);
  line.value = amount.value_or(notes::Amount{});
}

// Cells of the rarer format become bad rows, so a file that mixes them is refused. No cell is ever
// taken to have three decimals, and one slip does not show that a separator groups thousands.
std::pair<NumberFormat, std::optional<Error>> find_format(const std::vector<Line>& lines,
                                                          const Numbers& numbers, Unit unit,
                                                          const ReadOptions& options) {
  if (options.number_format) return {*options.number_format, std::nullopt};
  std::vector<size_t> doubtful;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (as_decimals(lines[index], numbers[index])) doubtful.push_back(index);
  }
  Evidence evidence;
  for (size_t index = 0; index < lines.size(); ++index) {
    const Line& line = lines[index];
    if (line.flaw.empty() && !line.amount_is_number && numbers[index]) {
      evidence.add(*numbers[index]);
    }
  }
  const NumberFormat format = evidence.likelier();
  const size_t votes = std::max(evidence.only_point, evidence.only_comma);
  const bool is_mixed = evidence.only_point > 0 && evidence.only_comma > 0;
  const bool is_settled =
      (votes > 1 || evidence.shows_grouping) && !(is_mixed && options.leaves_out_bad_rows);
  for (const size_t index : doubtful) {
    if (!lines[index].flaw.empty()) continue;
    const std::string& number = *numbers[index];
    const bool is_read = read_amount(number, format, unit).has_value();
    const bool fits_both =
        fits(number, NumberFormat::decimal_point) && fits(number, NumberFormat::decimal_comma);
    const bool has_decimals = as_decimals(lines[index], number) == format;
    if (has_decimals ? is_read || (fits_both && votes == 0) : fits_both && !is_settled) {
      return {format, unclear_format(lines[index])};
    }
  }
  return {format, std::nullopt};
}

}  // namespace

std::pair<NumberFormat, std::optional<Error>> read_rows(std::vector<Line>& lines,
                                                        const Layout& layout, Unit unit,
                                                        const ReadOptions& options) {
  const Words words(*layout.form, layout.mapping);
  Numbers numbers;
  numbers.reserve(lines.size());
  std::vector<size_t> whole;  // The lines whose cells are what they seem to be.
  for (Line& line : lines) {
    numbers.push_back(bare_number(line.amount));
    if (!line.flaw.empty()) continue;
    whole.push_back(numbers.size() - 1);
    read_reference(line);
    line.verb = words.find(line.operation);
    if (line.verb != nullptr) continue;
    complain(line, "operation", line.operation,
             "is not the word for one, such as " + layout.form->verbs.at(0).name);
  }
  const auto [format, unsettled] = find_format(lines, numbers, unit, options);
  for (const size_t index : whole) {
    // Until the format is stated, a cell that fits either is neither right nor wrong.
    const Result<std::string>& number = numbers[index];
    const bool in_doubt = unsettled && number && !lines[index].amount_is_number &&
                          (as_decimals(lines[index], number) || !fits(*number, format));
    if (!in_doubt) read_value(lines[index], number, format, unit);
  }
  return {format, unsettled};
}

}  // namespace pledger::sheets
