#include "sheets/strays.h"

#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/csv.h"
#include "sheets/damage.h"
#include "sheets/text.h"
#include "sheets/totals.h"

namespace pledger::sheets {
namespace {

// A text that holds rows shows them well before this.
constexpr size_t kMaxBytesLookedAt = 16 << 10;

// One with a sign or another currency counts too, since its row must be refused by name.
bool is_a_number(std::string_view cell) {
  static const RE2 kNumber(R"([^\pL\d]*\d[\d.,' ]*[^\pL\d]*)");
  return has_digit(cell) &&
         (RE2::FullMatch({cell.data(), cell.size()}, kNumber) || bare_number(cell).has_value());
}

std::vector<std::string> pieces_of(const std::string& text, const char* separators) {
  return absl::StrSplit(text.substr(0, kMaxBytesLookedAt), absl::ByAnyChar(separators),
                        absl::SkipWhitespace());
}

}  // namespace

Strays::Verdict Strays::judge(const Record& record) const {
  Record own{.row = record.row};
  std::string all;
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const bool is_from_above = record.look(column).flaws.has(Flaw::merged_down);
    all += own.cells.emplace_back(
               is_from_above ? "" : record.cells[column].substr(0, kMaxBytesLookedAt)) +
           '\n';
  }
  const bool is_below = record.row > layout_.heading_row;
  if (has_operation_and_amount(all) || (is_below && reads_as_a_sentence(all))) {
    return Verdict::request;
  }
  Verdict verdict = judge_in_place(own);
  for (const char separator : kSeparators) {
    for (const std::string& cell : own.cells) {
      if (cell.find(separator) == cell.npos) continue;
      read_records(cell, separator, [&](const Record& inside) {
        // As in the title "Limit $1,250,000".
        const bool is_prose = separator == ',' && !is_below && cell.find(' ') != cell.npos;
        if (!is_prose && judge_in_place(inside) == Verdict::request) verdict = Verdict::request;
        // With no word to go by, a reference beside a number is all that a row needs.
        const bool is_bare = is_below && !layout_.operation && separator != ',' &&
                             std::ranges::count_if(inside.cells, has_digit) > 1 &&
                             std::ranges::any_of(inside.cells, is_a_number);
        if (is_bare) verdict = Verdict::request;
        return true;
      });
    }
  }
  return verdict;
}

// Whether the columns that are read have what a request has in them.
Strays::Verdict Strays::judge_in_place(const Record& record) const {
  const std::string_view reference = record.cell(layout_.reference);
  const bool has_amount = std::ranges::any_of(
      std::array{layout_.amount, layout_.draws, layout_.repayments},
      [&](std::optional<size_t> column) { return is_a_number(record.cell(column)); });
  if (!has_amount || is_blank(reference)) return Verdict::note;
  if (words_.find(record.cell(layout_.operation))) return Verdict::request;
  const std::string_view word = record.cell(layout_.operation);
  if ((layout_.operation && (is_blank(word) || has_digit(word))) || reference.ends_with(':') ||
      damage_to(reference) || is_label_of_a_total(reference) || is_label_of_a_balance(reference)) {
    return Verdict::note;
  }
  return has_digit(reference) ? Verdict::request : Verdict::named;
}

// Whether, cut at every separator, it has an operation's word, a number and a reference. A summary
// such as "draw, 3, 1250.00" has no reference.
bool Strays::has_operation_and_amount(const std::string& text) const {
  const std::vector<std::string> pieces = pieces_of(text, ",;\t|\"\r\n");
  const auto is_operation = [&](const std::string& piece) {
    return words_.find(piece).has_value();
  };
  const auto operation = std::ranges::find_if(pieces, is_operation);
  if (pieces.size() < 3 || operation == pieces.end()) return false;
  const pool::Operation asked = words_.find(*operation)->operation;
  if (asked == pool::Operation::stop || asked == pool::Operation::resume) return true;
  const auto numbers = std::ranges::count_if(pieces, is_a_number);
  const auto references =
      std::ssize(pieces) - numbers - std::ranges::count_if(pieces, is_operation);
  return numbers > 0 && (references > 0 || (numbers > 1 && operation != pieces.begin()));
}

// As "INV-2 draw 700" does.
bool Strays::reads_as_a_sentence(const std::string& text) const {
  const std::vector<std::string> words = pieces_of(text, " \n");
  for (size_t at = 1; at + 1 < words.size(); ++at) {
    if (has_digit(words[at - 1]) && is_a_number(words[at + 1]) && words_.find(words[at]))
      return true;
  }
  return false;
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
    requests += judge_in_place({.cells = absl::StrSplit(line, separator)}) == Verdict::request;
  }
  return requests > 1;
}

}  // namespace pledger::sheets
