#include "sheets/strays.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "sheets/damage.h"
#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

// A text that holds rows shows them well before this.
constexpr size_t kMaxBytesLookedAt = 16 << 10;

std::vector<std::string> pieces_of(const std::string& text, const char* separators) {
  return absl::StrSplit(text.substr(0, kMaxBytesLookedAt), absl::ByAnyChar(separators),
                        absl::SkipWhitespace());
}

}  // namespace

bool Strays::is_a_request(const Record& record) const {
  Record own{.row = record.row};
  std::string all;
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const bool is_from_above = record.look(column).flaws.has(Flaw::merged_down);
    all += own.cells.emplace_back(
               is_from_above ? "" : record.cells[column].substr(0, kMaxBytesLookedAt)) +
           '\n';
  }
  bool is_one = has_operation_and_amount(all) || has_request_in_place(own);
  for (const char separator : {';', '\t', '|'}) {
    for (const std::string& cell : own.cells) {
      if (cell.find(separator) == cell.npos) continue;
      is_one |= has_request_in_place({.cells = absl::StrSplit(cell, separator)});
    }
  }
  return is_one;
}

// Whether the columns that are read have what a request has in them.
bool Strays::has_request_in_place(const Record& record) const {
  const std::string_view reference = record.cell(layout_.reference);
  const bool has_amount = std::ranges::any_of(
      layout_.amounts, [&](const auto& column) { return is_a_number(record.cell(column.first)); });
  if (!has_amount || is_blank(reference)) return false;
  const std::string_view word = record.cell(layout_.operation);
  if (words_.find(word) != nullptr) return true;
  return !(layout_.operation && (is_blank(word) || has_digit(word))) && !reference.ends_with(':') &&
         !damage_to(reference) && !figures_in(reference).empty();
}

// Whether, cut at every separator, it has an operation's word, a number and a reference. A summary
// such as "draw, 3, 1250.00" has no reference, and "Drawdown, March, 2027" no amount.
bool Strays::has_operation_and_amount(const std::string& text) const {
  const std::vector<std::string> pieces = pieces_of(text, ",;\t|\"\r\n");
  const auto is_operation = [&](const std::string& piece) { return words_.find(piece) != nullptr; };
  const auto operation = std::ranges::find_if(pieces, is_operation);
  if (pieces.size() < 3 || operation == pieces.end()) return false;
  if (!words_.find(*operation)->has_amount) return true;
  if (figures_in(text).empty() && unknown_words_in(text).empty()) return false;
  const auto numbers = std::ranges::count_if(pieces, is_a_number);
  const auto references =
      std::ssize(pieces) - numbers - std::ranges::count_if(pieces, is_operation);
  return numbers > 0 && (references > 0 || (numbers > 1 && operation != pieces.begin()));
}

bool Strays::swallows_a_row(const Record& record, char separator) const {
  const std::string edges{separator, '\r', '\n'};
  const auto has_lines = [&](const std::string& cell) {
    return cell.find_first_of("\r\n") != cell.npos && cell.find(separator) != cell.npos;
  };
  if (std::ranges::none_of(record.cells, has_lines)) return false;
  std::string unquoted;
  for (std::string cell : record.cells) {
    if (!has_lines(cell)) {
      std::erase(cell, separator);
    } else if (const std::string edge{cell[cell.find_first_not_of(' ')],
                                      cell[cell.find_last_not_of(' ')]};
               (edge.find_first_not_of(edges) == edge.npos && has_digit(cell)) ||
               has_operation_and_amount(cell)) {
      return true;  // A quote that is a whole cell has a separator or a line's end on each side.
    }
    unquoted += cell + separator;
  }
  // Or else the lines would be several requests, if the quotes were only text.
  size_t requests = 0;
  for (const std::string& line : pieces_of(unquoted, "\r\n")) {
    // A remark has a space after its commas, and need not be as wide as a row.
    const Record inside{.cells = absl::StrSplit(line, separator)};
    const bool is_prose = std::ranges::any_of(layout_.amounts, [&](const auto& column) {
      return inside.cell(column.first).starts_with(' ');
    });
    requests +=
        !is_prose && inside.cells.size() <= record.cells.size() + 1 && has_request_in_place(inside);
  }
  return requests > 1;
}

}  // namespace pledger::sheets
