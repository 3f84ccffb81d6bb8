// Holding a file to the count and the total that its source gives.
#include <fmt/format.h>

#include <algorithm>

#include "contracts/pool/files/sheet.h"

namespace pledger::sheets {

Result<notes::Amount> parse_total(std::string_view text) {
  const Result<std::string> number = bare_number(text);
  if (number && number->find_first_not_of("0.,") == std::string::npos) return notes::Amount{};
  return number
      .and_then([](const std::string& bare) {
        using enum NumberFormat;
        return read_amount(bare, fits(bare, decimal_point) ? decimal_point : decimal_comma);
      })
      .map_error([](const Error& error) {
        return Error{"bad_request", "the expected total " + error.message};
      });
}

Result<> check_figures(const Sheet& sheet, const Figures& expected, bool are_required) {
  const std::span<const Row> rows = sheet.rows;
  if (!are_required && !expected.rows && !expected.total) return {};
  uint64_t count = 0;
  notes::Amount total;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (begins_pair(rows, index)) continue;
    ++count;
    if (notes::in_range(total)) total += rows[index].request.amount;
  }
  // A stop is too urgent to wait for figures.
  const auto is_a_stop = [](const Row& row) {
    return row.request.operation == pool::Operation::stop;
  };
  if (are_required && !(expected.rows && expected.total) && !std::ranges::all_of(rows, is_a_stop)) {
    return fail("figures_needed",
                "this wallet takes a file only with the number of its requests and their total, "
                "as its source gives them");
  }
  if (expected.rows.value_or(count) == count && expected.total.value_or(total) == total) return {};
  return fail("figures_differ",
              fmt::format("the file has {} {} to enter, of {} in all, where you expect {}{}{}. "
                          "Nothing is entered",
                          count, count == 1 ? "row" : "rows", to_string(total),
                          expected.rows ? std::to_string(*expected.rows) : "",
                          expected.rows && expected.total ? ", of " : "",
                          expected.total ? to_string(*expected.total) : ""));
}

}  // namespace pledger::sheets
