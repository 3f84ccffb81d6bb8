#include "sheets/rows.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "sheets/damage.h"
#include "sheets/text.h"
#include "sheets/totals.h"
#include "sheets/words.h"

namespace pledger::sheets {
namespace {

using pool::Operation;

constexpr std::string_view kIsTotal = "it is a total or a balance, not a request: delete the row";

struct Evidence {
  size_t only_point = 0;
  size_t only_comma = 0;
  std::optional<size_t> first_ambiguous;  // Such as 1.250, which both formats fit.
};

bool has_separator(const std::string& number) {
  return number.find_first_of(".,") != std::string::npos;
}

Evidence weigh(const std::vector<Line>& lines, const std::vector<Result<std::string>>& numbers) {
  Evidence evidence;
  for (size_t index = 0; index < lines.size(); ++index) {
    const Result<std::string>& number = numbers[index];
    if (!lines[index].flaw.empty() || lines[index].amount_is_number) continue;
    if (!number || !has_separator(*number)) continue;
    const bool point = fits(*number, NumberFormat::decimal_point);
    const bool comma = fits(*number, NumberFormat::decimal_comma);
    evidence.only_point += point && !comma;
    evidence.only_comma += comma && !point;
    if (point && comma && !evidence.first_ambiguous) evidence.first_ambiguous = index;
  }
  return evidence;
}

Error unclear_format(const Line& line) {
  return {"number_format_unclear",
          fmt::format("row {}: the amount {} reads differently with a decimal point and a decimal "
                      "comma, and no other cell settles it: state the number format",
                      line.number, in_quotes(line.amount))};
}

class RowReader {
 public:
  RowReader(const Mapping& mapping, const ReadOptions& options, NumberFormat format)
      : options_(options), words_(mapping) {
    sheet_.number_format = format;
  }

  void read(const Line& line, const Result<std::string>& number) {
    problems_.clear();
    if (line.flaw.empty()) {
      read_cells(line, number);
    } else {
      problems_.emplace_back(line.flaw);
    }
    if (problems_.empty()) return;
    bad_rows_.push_back(
        {line.number, fmt::format("{}", fmt::join(problems_, "; ")), line.flaw_spoils_others});
  }

  tl::expected<Sheet, ReadError> finish(std::optional<Error> error) && {
    if (error) return tl::unexpected(ReadError{*error, std::move(bad_rows_)});
    return settle(std::move(sheet_), std::move(bad_rows_), options_);
  }

 private:
  void complain(std::string_view name, std::string_view cell, std::string_view why) {
    problems_.push_back(cell.empty() ? fmt::format("the {} is empty", name)
                                     : fmt::format("the {} {} {}", name, in_quotes(cell), why));
  }

  void read_cells(const Line& line, const Result<std::string>& number) {
    if (is_label_of_a_total(line.reference) || is_label_of_a_total(line.operation)) {
      problems_.emplace_back(kIsTotal);
      return;
    }
    const auto ref = read_reference(line.reference);
    const std::optional<Verb> verb = words_.find(line.operation);
    if (!verb) {
      complain("operation", line.operation,
               "is not the word for a draw, a repayment or another operation");
    }
    const auto format = line.amount_is_number ? NumberFormat::decimal_point : sheet_.number_format;
    const bool needs_none = verb == Verb{Operation::stop} || verb == Verb{Operation::resume};
    const Result<notes::Amount> amount =
        needs_none && is_blank(line.amount)
            ? notes::Amount{}
            : number.and_then([&](const std::string& bare) { return read_amount(bare, format); });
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
    } else if (requests.back().amount != notes::Amount{} &&
               totals_.is_total(requests.back(), line.has_label_of_total)) {
      problems_.emplace_back(kIsTotal);
    } else {
      if (line.is_marked_as_entered) sheet_.marked_as_entered.push_back(line.number);
      for (pool::LedgerRequest& request : requests) {
        add_to(sheet_.sums, request);
        sheet_.rows.push_back({line.number, std::move(request)});
      }
    }
  }

  const ReadOptions& options_;
  Words words_;
  TotalFinder totals_;
  absl::flat_hash_map<std::pair<Operation, std::string>, uint32_t> rows_of_;
  std::vector<std::string> problems_;
  std::vector<BadRow> bad_rows_;
  Sheet sheet_;
};

}  // namespace

tl::expected<Sheet, ReadError> read_rows(const std::vector<Line>& lines, const Mapping& mapping,
                                         const ReadOptions& options) {
  std::vector<Result<std::string>> numbers;
  numbers.reserve(lines.size());
  for (const Line& line : lines) numbers.push_back(bare_number(line.amount));

  // Cells of the rarer format become bad rows, so a file that mixes them is refused. If those
  // rows are to be left out, the others do not settle a cell that fits both formats.
  const Evidence evidence = options.number_format ? Evidence{} : weigh(lines, numbers);
  const NumberFormat likelier = evidence.only_comma > evidence.only_point
                                    ? NumberFormat::decimal_comma
                                    : NumberFormat::decimal_point;
  std::optional<Error> unsettled;
  const bool is_mixed = evidence.only_point > 0 && evidence.only_comma > 0;
  if (evidence.first_ambiguous && (evidence.only_point + evidence.only_comma == 0 ||
                                   (is_mixed && options.leaves_out_bad_rows))) {
    unsettled = unclear_format(lines[*evidence.first_ambiguous]);
  }

  RowReader reader(mapping, options, options.number_format.value_or(likelier));
  for (size_t index = 0; index < lines.size(); ++index) {
    // Until the format is stated, such a cell is neither right nor wrong.
    const bool in_doubt = unsettled && numbers[index] && !lines[index].amount_is_number &&
                          fits(*numbers[index], NumberFormat::decimal_comma) &&
                          has_separator(*numbers[index]);
    reader.read(lines[index], in_doubt ? "1" : numbers[index]);
  }
  return std::move(reader).finish(unsettled);
}

}  // namespace pledger::sheets
