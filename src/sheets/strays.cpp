#include "sheets/strays.h"

#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/csv.h"
#include "sheets/damage.h"
#include "sheets/periods.h"
#include "sheets/text.h"
#include "sheets/totals.h"

namespace pledger::sheets {
namespace {

// A text that holds rows shows them well before this.
constexpr size_t kMaxBytesLookedAt = 16 << 10;
constexpr size_t kMaxRowsLookedAt = 1'000;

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

// "INV-7" and "INV-12" have one pattern. Plain numbers have one only if they are as long.
std::string pattern_of(std::string_view reference) {
  static const RE2 kDigits(R"(\d+)");
  constexpr size_t kLongestBytes = 100;
  std::string pattern = fold(reference.substr(0, kLongestBytes));
  const size_t size = pattern.size();
  RE2::GlobalReplace(&pattern, kDigits, "9");
  return pattern == "9" ? std::string(size, '9') : pattern;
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
  const auto is_sentence = [&](const std::string& cell) {
    return reads_as_a_sentence(cell, Place::cell);
  };
  if (has_operation_and_amount(all) ||
      reads_as_a_sentence(all, is_below ? Place::row : Place::title) ||
      (is_below && std::ranges::any_of(own.cells, is_sentence))) {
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
  std::vector<std::string> pieces = pieces_of(text, ",;\t|\"\r\n");
  // The title "Drawdown, March, 2027" has a date, and no amount.
  const auto month = std::ranges::adjacent_find(pieces, [](const auto& first, const auto& second) {
    return is_year(fold(second)) && is_month(fold(first));
  });
  if (month != pieces.end()) pieces.erase(month, month + 2);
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

// Whether it has a reference and an amount in any order, as "2027-03-02 draw B-2 USD 700" does.
// A phone number or an account has two such words too, so something more must speak for a request.
bool Strays::reads_as_a_sentence(const std::string& text, Place place) const {
  static const RE2 kMoney(R"(.*\$.*|usd.*|.*\d[.,]\d\d|.*\d,\d{3})");
  if (!has_digit(text)) return false;
  const std::vector<std::string> terms = terms_in(text.substr(0, kMaxBytesLookedAt));
  bool has_operation = false;
  bool has_money = false;
  size_t amounts = 0;
  size_t references = 0;
  size_t either = 0;
  for (size_t at = 0; at < terms.size(); ++at) {
    const std::string& term = terms[at];
    const bool follows_operation = at > 0 && words_.find(terms[at - 1]);
    if (place != Place::title && follows_operation && at > 1 && has_digit(terms[at - 2]) &&
        is_a_number(term))
      return true;
    has_operation |= words_.find(term).has_value();
    if (!has_digit(term) || is_date(term)) continue;
    if (!is_a_number(term)) {
      references += is_of_time(term) ? 0 : 1;
    } else if (RE2::FullMatch(term, kMoney)) {
      has_money = true;
      ++amounts;
    } else if (!is_of_time(term)) {
      ++either;
    } else if (at + 1 == terms.size() && at > 0 && !is_month(terms[at - 1]) &&
               terms[at - 1] != "page" && terms[at - 1] != "of") {
      ++amounts;  // Such as 50 or 2000.
    }
  }
  if (amounts + either == 0) return false;
  const bool is_dated =
      is_date(terms[0]) || (terms.size() > 1 && is_of_time(terms[0]) && is_month(terms[1]));
  if (place == Place::title)
    return has_operation && is_dated && references > 0 && is_a_number(terms.back());
  if (has_operation && is_dated) return true;
  if (references + either == 0 || references + amounts + either < 2) return false;
  if (has_operation) return true;
  const bool is_terse = references == 1 && terms.size() == 2 && is_a_number(terms.back());
  return place == Place::cell && (has_money || is_dated || is_terse) && !mentions_a_total(text);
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

Result<OtherSheets> OtherSheets::beside(const Records& records, const Layout& layout) {
  OtherSheets others(layout);
  size_t rows = 0;
  PLEDGER_TRY(records([&](const Record& record) {
    const std::string_view reference = record.cell(layout.reference);
    if (record.row > layout.heading_row && has_digit(reference)) {
      others.patterns_.insert(pattern_of(reference));
    }
    return ++rows < kMaxRowsLookedAt;
  }));
  return others;
}

Result<bool> OtherSheets::may_hold_requests(const Records& records, const Layout& own) const {
  if (own.is_complete()) return true;
  const Strays by_own(own);
  const Strays by_read(layout_);
  bool has_one = false;
  size_t rows = 0;
  PLEDGER_TRY(records([&](const Record& record) {
    // A summary has "March 2027" where a request has its reference.
    has_one = by_own.judge(record) == Strays::Verdict::request ||
              (has_document_number(record.cell(layout_.reference).substr(0, kMaxBytesLookedAt)) &&
               by_read.judge(record) == Strays::Verdict::request) ||
              has_reference_and_amount(record, own);
    return !has_one && ++rows < kMaxRowsLookedAt;
  }));
  return has_one;
}

// In any columns. A number may be anything, so it is a reference only in a column of them.
bool OtherSheets::has_reference_and_amount(const Record& record, const Layout& own) const {
  const auto numbers = std::ranges::count_if(record.cells, is_a_number);
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const std::string& cell = record.cells[column];
    const bool is_number = is_a_number(cell);
    if (numbers <= (is_number ? 1 : 0) || is_blank(cell)) continue;
    if (column == own.reference && record.row > own.heading_row && !mentions_a_total(cell)) {
      return true;
    }
    if ((!is_number || column == layout_.reference) && patterns_.contains(pattern_of(cell))) {
      return true;
    }
  }
  return false;
}

}  // namespace pledger::sheets
