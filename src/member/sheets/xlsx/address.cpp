#include "sheets/xlsx/address.h"

#include <absl/strings/ascii.h>

#include "sheets/record.h"
#include "sheets/xlsx/package.h"

namespace pledger::sheets::xlsx {
namespace {

// One end of a range, which may leave out its column or its row.
struct Corner {
  std::optional<size_t> column;
  std::optional<size_t> row;
};

std::optional<Corner> parse_corner(std::string_view text) {
  Corner corner;
  size_t number = 0;
  if (text.starts_with('$')) text.remove_prefix(1);
  for (; !text.empty() && absl::ascii_isalpha(text[0]); text.remove_prefix(1)) {
    number = (number * 26) + (absl::ascii_toupper(text[0]) - 'A' + 1);
    if (number > kMaxColumns) return std::nullopt;
    corner.column = number - 1;
  }
  if (text.starts_with('$')) text.remove_prefix(1);
  if (text.empty()) return corner.column ? std::optional(corner) : std::nullopt;
  corner.row = index_in(text);
  if (!corner.row || corner.row == 0 || corner.row > kLastRow) return std::nullopt;
  return corner;
}

}  // namespace

std::optional<Address> parse_address(std::string_view text) {
  const auto corner = parse_corner(text);
  if (!corner || !corner->column || !corner->row) return std::nullopt;
  return Address{*corner->column, *corner->row};
}

std::optional<Range> parse_range(std::string_view text) {
  const size_t colon = text.find(':');
  const auto first = parse_corner(text.substr(0, colon));
  const auto last = colon == text.npos ? first : parse_corner(text.substr(colon + 1));
  if (!first || !last) return std::nullopt;
  const Range range{{first->column.value_or(0), first->row.value_or(1)},
                    {last->column.value_or(kMaxColumns - 1), last->row.value_or(kLastRow)}};
  if (range.first.column > range.last.column || range.first.row > range.last.row) {
    return std::nullopt;
  }
  return range;
}

}  // namespace pledger::sheets::xlsx
