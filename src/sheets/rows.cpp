#include "sheets/rows.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include "sheets/damage.h"
#include "sheets/text.h"
#include "sheets/totals.h"
#include "sheets/words.h"

namespace pledger::sheets {
namespace {

using pool::Operation;

constexpr std::string_view kIsTotal = "it is a total or a balance, not a request: delete the row";
constexpr std::string_view kMayBeTotal =
    "it looks like a total or a balance: delete the row, or state that it is a different request";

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

// A stop or a resumption needs none, and a result gives it 0.00.
bool rightly_has_no_amount(const Line& line, const std::optional<Verb>& verb,
                           const Result<std::string>& number) {
  if (verb != Verb{Operation::stop} && verb != Verb{Operation::resume}) return false;
  return is_blank(line.amount) || (number && number->find_first_not_of("0.,") == std::string::npos);
}

class RowReader {
 public:
  RowReader(const Mapping& mapping, const ReadOptions& options, NumberFormat format)
      : options_(options), words_(mapping) {
    sheet_.number_format = format;
    sheet_.lookalikes = std::make_shared<Lookalikes>();
  }

  // Returns which rows are sound.
  std::vector<bool> read(const std::vector<Line>& lines, const Numbers& numbers) {
    std::vector<Summand> summands;
    summands.reserve(lines.size());
    for (size_t index = 0; index < lines.size(); ++index) {
      summands.push_back(summand_of(lines[index], numbers[index]));
    }
    const std::vector<bool> are_totals = find_totals(summands);
    std::vector<bool> are_sound;
    are_sound.reserve(lines.size());
    for (size_t index = 0; index < lines.size(); ++index) {
      are_sound.push_back(read(lines[index], numbers[index], are_totals[index]));
    }
    return are_sound;
  }

  tl::expected<Sheet, ReadError> finish(std::optional<Error> error) && {
    if (error) return tl::unexpected(ReadError{*error, std::move(bad_rows_)});
    sheet_.lookalikes->finish();
    return settle(std::move(sheet_), std::move(bad_rows_), options_);
  }

 private:
  Result<notes::Amount> amount_of(const Line& line, const Result<std::string>& number) const {
    const auto format = line.amount_is_number ? NumberFormat::decimal_point : sheet_.number_format;
    return number.and_then([&](const std::string& bare) { return read_amount(bare, format); });
  }

  bool is_stated_to_differ(const Line& line) const {
    return std::ranges::any_of(options_.different_rows, [&](const auto& range) {
      return range.first <= line.number && line.number <= range.second;
    });
  }

  Summand summand_of(const Line& line, const Result<std::string>& number) const {
    if (!has_digit(line.amount)) return {};
    const std::optional<Verb> verb = words_.find(line.operation);
    if (rightly_has_no_amount(line, verb, number)) return {};
    const Result<notes::Amount> amount = amount_of(line, number);
    return {line.reference,
            verb && amount ? std::optional(verb->operation) : std::nullopt,
            amount.value_or(notes::Amount{}),
            line.hint_of_total,
            !line.flaw.empty(),
            line.is_marked_as_entered || is_stated_to_differ(line)};
  }

  bool read(const Line& line, const Result<std::string>& number, bool may_be_total) {
    problems_.clear();
    if (!line.flaw.empty()) {
      problems_.emplace_back(line.flaw);
    } else if (!line.is_marked_as_entered &&  // Such a row is refused unless the wallet has it.
               (is_label_of_a_total(line.reference) || is_label_of_a_total(line.operation))) {
      problems_.emplace_back(kIsTotal);
    } else if (may_be_total) {
      problems_.emplace_back(kMayBeTotal);
    } else {
      read_cells(line, number);
    }
    if (problems_.empty()) return true;
    bad_rows_.push_back(
        {line.number, fmt::format("{}", fmt::join(problems_, "; ")), line.flaw_spoils_others});
    return false;
  }

  void complain(std::string_view name, std::string_view cell, std::string_view why) {
    problems_.push_back(cell.empty() ? fmt::format("the {} is empty", name)
                                     : fmt::format("the {} {} {}", name, in_quotes(cell), why));
  }

  void read_cells(const Line& line, const Result<std::string>& number) {
    const auto ref = read_reference(line.reference);
    const std::optional<Verb> verb = words_.find(line.operation);
    if (!verb) {
      complain("operation", line.operation,
               "is not the word for a draw, a repayment or another operation");
    }
    const Result<notes::Amount> amount =
        rightly_has_no_amount(line, verb, number) ? notes::Amount{} : amount_of(line, number);
    if (!amount) complain("amount", line.amount, amount.error().message);
    if (!ref || !verb) return;
    std::vector<pool::LedgerRequest> requests;
    if (verb->draws_first)
      requests.push_back({Operation::draw, *ref, amount.value_or(notes::Amount{})});
    requests.push_back({verb->operation, *ref, amount.value_or(notes::Amount{})});
    claim_reference(line, requests);
    if (!problems_.empty()) return;
    if (pool::has_counterparty(verb->operation)) address(requests.back(), line.counterparty);
    if (problems_.empty()) add(line, std::move(requests));
  }

  void claim_reference(const Line& line, const std::vector<pool::LedgerRequest>& requests) {
    for (const pool::LedgerRequest& request : requests) {
      const auto [first, is_new] = rows_of_.try_emplace(
          std::pair(std::get<Operation>(request.identity()), notes::plain_ref(request.ref)),
          line.number);
      if (is_new) continue;
      return complain("reference", line.reference, fmt::format("repeats row {}", first->second));
    }
  }

  void address(pool::LedgerRequest& request, const std::string& name) {
    if (is_blank(name)) {
      problems_.push_back(
          fmt::format("the operation {} needs a member's name, in a column headed "
                      "Counterparty",
                      to_string(request.operation)));
    } else if (const auto done =
                   options_.members ? options_.members->address(request, name) : Result<>();
               !done) {
      complain("counterparty", name, fmt::format("is refused ({})", done.error().message));
    }
  }

  std::optional<std::string> read_reference(const std::string& cell) {
    if (const auto damage = damage_to(cell)) {
      complain("reference", cell, *damage);
    } else if (auto ref = notes::normalise_ref(cell)) {
      return std::move(*ref);
    } else if (cell.starts_with('\'') && notes::normalise_ref(cell.substr(1))) {
      return *notes::normalise_ref(cell.substr(1));  // Only a result's guard made it too long.
    } else {
      complain("reference", cell, fmt::format("is refused ({})", ref.error().message));
    }
    return std::nullopt;
  }

  void add(const Line& line, std::vector<pool::LedgerRequest> requests) {
    const auto overflows = [&](const pool::LedgerRequest& request) {
      const auto sum = std::ranges::find(sheet_.sums, request.operation, &Sum::operation);
      return sum != sheet_.sums.end() && !notes::in_range(sum->total + request.amount);
    };
    if (std::ranges::any_of(requests, overflows)) {
      problems_.emplace_back("the amount takes the file's total past the largest amount there is");
    } else {
      if (line.is_marked_as_entered) sheet_.marked_as_entered.push_back(line.number);
      const bool is_compared = options_.members && !is_stated_to_differ(line);
      for (pool::LedgerRequest& request : requests) {
        if (is_compared) sheet_.lookalikes->add(line.number, request, line.other_cells);
        add_to(sheet_.sums, request);
        sheet_.rows.push_back({line.number, std::move(request)});
      }
    }
  }

  const ReadOptions& options_;
  Words words_;
  absl::flat_hash_map<std::pair<Operation, std::string>, uint32_t> rows_of_;
  std::vector<std::string> problems_;
  std::vector<BadRow> bad_rows_;
  Sheet sheet_;
};

// Which lines are requests, whatever the number format. No other line has a say in it.
std::vector<bool> sound_lines(const std::vector<Line>& lines, const Numbers& numbers,
                              const Mapping& mapping, const ReadOptions& options) {
  Numbers with_points = numbers;
  for (size_t index = 0; index < lines.size(); ++index) {
    Result<std::string>& number = with_points[index];
    if (as_decimals(lines[index], number)) {
      std::erase_if(*number, [](char c) { return c == '.' || c == ','; });
    } else if (number && !lines[index].amount_is_number &&
               !fits(*number, NumberFormat::decimal_point)) {
      number = absl::StrReplaceAll(*number, {{".", ","}, {",", "."}});
    }
  }
  return RowReader(mapping, options, NumberFormat::decimal_point).read(lines, with_points);
}

// Cells of the rarer format become bad rows, so a file that mixes them is refused. No cell is ever
// taken to have three decimals, and one slip does not show that a separator groups thousands.
std::pair<NumberFormat, std::optional<Error>> find_format(const std::vector<Line>& lines,
                                                          const Numbers& numbers,
                                                          const Mapping& mapping,
                                                          const ReadOptions& options) {
  if (options.number_format) return {*options.number_format, std::nullopt};
  std::vector<size_t> doubtful;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (as_decimals(lines[index], numbers[index])) doubtful.push_back(index);
  }
  const std::vector<bool> are_sound = doubtful.empty()
                                          ? std::vector(lines.size(), true)
                                          : sound_lines(lines, numbers, mapping, options);
  Evidence evidence;
  for (size_t index = 0; index < lines.size(); ++index) {
    const Line& line = lines[index];
    if (are_sound[index] && line.flaw.empty() && !line.amount_is_number && numbers[index]) {
      evidence.add(*numbers[index]);
    }
  }
  const NumberFormat format = evidence.likelier();
  const size_t votes = std::max(evidence.only_point, evidence.only_comma);
  const bool is_mixed = evidence.only_point > 0 && evidence.only_comma > 0;
  const bool is_settled =
      (votes > 1 || evidence.shows_grouping) && !(is_mixed && options.leaves_out_bad_rows);
  for (const size_t index : doubtful) {
    if (!are_sound[index]) continue;
    const std::string& number = *numbers[index];
    const bool is_read = read_amount(number, format).has_value();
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

tl::expected<Sheet, ReadError> read_rows(const std::vector<Line>& lines, const Mapping& mapping,
                                         const ReadOptions& options) {
  Numbers numbers;
  numbers.reserve(lines.size());
  for (const Line& line : lines) numbers.push_back(bare_number(line.amount));
  const auto [format, unsettled] = find_format(lines, numbers, mapping, options);

  for (size_t index = 0; index < lines.size(); ++index) {
    // Until the format is stated, a cell that fits either is neither right nor wrong.
    Result<std::string>& number = numbers[index];
    const bool in_doubt = unsettled && number && !lines[index].amount_is_number &&
                          (as_decimals(lines[index], number) || !fits(*number, format));
    if (in_doubt) number = "1";
  }
  RowReader reader(mapping, options, format);
  reader.read(lines, numbers);
  return std::move(reader).finish(unsettled);
}

}  // namespace pledger::sheets
