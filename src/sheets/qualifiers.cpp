#include "sheets/qualifiers.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/text.h"
#include "sheets/units.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMaxOperationBytes = 64;

// All patterns are for folded text.
constexpr std::string_view kCancelled =
    R"((?:revert(?:ed)?|revers(?:ed|al)|cancell?(?:ed|ation)?|void(?:ed)?|rejected|refused|)"
    R"(declined|failed|deleted|withdrawn|superseded|duplicate|rolled back|credit (?:note|memo)|)"
    R"(do not (?:pay|draw|process|use|enter)|storn(?:o|iert|ato)|abgelehnt|gutschrift|annulée?|)"
    R"(extournée?|rejetée?|anulad[oa]|cancelad[oa]|rechazad[oa]|revertid[oa]|estornad[oa]|)"
    R"(annullat[oa]|geannuleerd|anulowan[oay]|iptal|отмен\pL*|сторно|)"
    R"(\p{Han}*(?:取消|取り消し|キャンセル|無効|作废|作廢|撤销|冲销|冲正)\p{Han}*|취소\pL*))";
// These say that a row is not to be entered only where they stand for its status.
constexpr std::string_view kNotInForce =
    "(?:returned|refunded|expired|draft|hold|blocked|stopped|error|invalid|inactive|"
    "not approved|unapproved)";

constexpr std::string_view kOtherCurrency = "is another currency: the pool takes only dollars";

RE2 among_words(std::string_view pattern) {
  return RE2(fmt::format(R"((?:^|[^\pL\d]){}(?:[^\pL\d]|$))", pattern));
}

bool is_no(const std::string& text) {
  static const RE2 kNo(R"(n|no|nein|non|false|falsch|0|0[.,]00|-|n/a)");
  return RE2::FullMatch(text, kNo);
}

}  // namespace

Qualifiers::Kind Qualifiers::kind_of(const std::string& heading_key) {
  static const std::array<std::pair<RE2, Kind>, 7> kKinds = {{
      {".*(?:currency|ccy)(?:code)?|curr?|währung|whg|devise|monnaie|moneda|moeda|divisa|valuta|"
       "waluta|валюта|通貨|币种|幣別|货币|통화",
       Kind::currency},
      {"(?:amount)?(?:units?|scale|multiplier|factor|einheit|単位|单位)", Kind::unit},
      {".*status|state|statut|état|estado|stato|result|outcome|статус|状態|状态|ステータス|상태",
       Kind::status},
      {"(?:remark|note|comment|memo|narrative|description|detail|flag)s?|bemerkung|kommentar|"
       "備考|备注|비고",
       Kind::remark},
      {fmt::format("(?:is)?{}(?:flag|ind|indicator|on|date|by)?", kCancelled), Kind::cancelled},
      {"(?:dc|cd|drcr|crdr|debitcredit|creditdebit|sh|sollhaben)(?:mark|ind|indicator)?|sign",
       Kind::side},
      {".*terms?|.*days|tenor|(?:payment|settlement)(?:method|mode|type)", Kind::terms},
  }};
  for (const auto& [pattern, kind] : kKinds) {
    if (RE2::FullMatch(heading_key, pattern)) return kind;
  }
  return Kind::other;
}

Qualifiers::Qualifiers(const Layout& layout) : layout_(layout) {
  static const RE2 kAmounts(".*(?:amount|value|betrag|montant|importe).*");
  std::ranges::transform(layout.keys, std::back_inserter(kinds_), kind_of);
  const auto column_of = [&](std::string_view key) -> std::optional<size_t> {
    const auto found = std::ranges::find(layout.keys, key);
    if (found == layout.keys.end()) return std::nullopt;
    return found - layout.keys.begin();
  };
  if (column_of("reason") && column_of("receipt")) results_status_ = column_of("status");
  if (results_status_) {
    results_reason_ = column_of("reason");
    results_row_ = column_of("row");
  }
  if (results_status_ || column_of("drawnchange")) own_receipt_ = column_of("receipt");
  if (!layout.amount) return;
  const std::string heading = fold(layout.headings[*layout.amount]);
  if (heading.find("usd") == heading.npos && heading.find('$') == heading.npos) return;
  for (size_t column = 0; column < layout.keys.size(); ++column) {
    const std::string& key = layout.keys[column];
    is_converted_ |= layout.ignores(column) && key != "valuedate" && RE2::FullMatch(key, kAmounts);
  }
}

std::string Qualifiers::objection_to(const Record& record, std::string_view operation) {
  // Each column with a mark keeps this word, so a long cell that is no operation is cut short.
  const std::string word = fold(operation.substr(0, kMaxOperationBytes));
  std::string objection;
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const std::string& cell = record.cells[column];
    if (!layout_.ignores(column) || is_blank(cell)) continue;
    // The wallet knows that such a row was refused, and will not enter it again unasked.
    const bool is_outcome = column == results_status_ || column == results_reason_;
    if (is_outcome && has_status_from_result(record)) continue;
    const Kind kind = column < kinds_.size() ? kinds_[column] : Kind::other;
    std::string why(objection_to(cell, kind));
    if (kind == Kind::currency || kind == Kind::unit) {
      units_above_.erase(column);
      if (!why.empty()) units_above_[column] = record.row;
    } else if (kind != Kind::terms && !is_converted_) {
      note_code(record, column);
    }
    if (!objection.empty()) continue;
    if (const auto row = opposite_row(record, column, kind, word)) {
      why = fmt::format(
          "is the opposite of row {}'s mark for the same operation, so one of the "
          "two is a reversal",
          *row);
    }
    if (why.empty()) continue;
    objection = fmt::format("{} in column {} {}", in_quotes(cell), layout_.name_of(column), why);
  }
  return objection.empty() ? unit_from_above(record) : objection;
}

// A report may give the currency only on the first row of each group.
std::string Qualifiers::unit_from_above(const Record& record) const {
  for (const auto& [column, row] : units_above_) {
    if (row == record.row) continue;
    return fmt::format(
        "column {} is empty, so row {}'s may hold here too: fill it in if the amount is in dollars",
        layout_.name_of(column), row);
  }
  return "";
}

void Qualifiers::note_code(const Record& record, size_t column) {
  const std::string& cell = record.cells[column];
  Seen& seen = seen_[column];
  constexpr size_t kLongestCodeBytes = 16;
  const bool is_short = cell.size() <= kLongestCodeBytes;
  // "Bob" is a name, however few others the column has.
  if (is_short && is_currency_code(cell) && !(cell[0] < 'a' && cell.back() >= 'a')) {
    seen.codes.emplace_back(record.row, cell);
  } else if (is_short && !has_digit(cell) && is_dollars(cell)) {
    seen.has_dollars = true;
  } else {
    seen.has_other_words = true;
  }
}

std::map<size_t, std::string> Qualifiers::late_objections() const {
  std::map<size_t, std::string> objections;
  for (const auto& [column, seen] : seen_) {
    if (seen.has_other_words && !seen.has_dollars && !is_headed_as_one(column)) continue;
    for (const auto& [row, code] : seen.codes) {
      objections[row] = fmt::format("{} in column {} {}", in_quotes(code), layout_.name_of(column),
                                    kOtherCurrency);
    }
  }
  return objections;
}

bool Qualifiers::marks_as_entered(const Record& record) const {
  if (has_status_from_result(record) || !record.cell(own_receipt_).empty()) return true;
  for (size_t column = 0; column < std::min(kinds_.size(), record.cells.size()); ++column) {
    if (kinds_[column] == Kind::status && fold(record.cells[column]) == "committed") return true;
  }
  return false;
}

bool Qualifiers::is_left_out_of_result(const Record& record) const {
  return record.cell(results_status_) == "left_out";
}

bool Qualifiers::has_status_from_result(const Record& record) const {
  static const RE2 kStatuses("committed|pending|awaiting_approval|refused|rejected|conflict");
  return results_status_ && RE2::FullMatch(fold(record.cell(results_status_)), kStatuses);
}

std::string_view Qualifiers::objection_to(std::string_view cell, Kind kind) const {
  static const RE2 kOnlyCancelled(fmt::format(R"(\PL*{}\PL*)", kCancelled));
  static const RE2 kMentionsCancelled = among_words(kCancelled);
  static const RE2 kMentionsNotInForce = among_words(kNotInForce);
  const std::string text = fold(cell);
  if (text.empty()) return "";
  const bool is_other = kind == Kind::currency ? !is_dollars(text) : is_other_currency(text);
  if (is_other && !is_converted_) return kOtherCurrency;
  if (kind == Kind::unit && is_multiple(text)) return "is a multiple: write the amount in dollars";
  const bool is_free_text = kind == Kind::status || kind == Kind::remark;
  if ((is_free_text ? RE2::PartialMatch(text, kMentionsCancelled)
                    : RE2::FullMatch(text, kOnlyCancelled)) ||
      (kind == Kind::status && RE2::PartialMatch(text, kMentionsNotInForce)) ||
      (kind == Kind::cancelled && !is_no(text))) {
    return "says that the row does not stand: delete the row, or clear that cell if it does";
  }
  return "";
}

// Whether a draw is a debit depends on whose books these are, so only a mix of marks is telling.
std::optional<size_t> Qualifiers::opposite_row(const Record& record, size_t column, Kind kind,
                                               std::string_view operation) {
  static const RE2 kWord(R"((?i)(dr|db|debit|soll)\.?|(?:cr|credit|haben)\.?)");
  static const RE2 kWordOrLetter(R"((?i)(d[rb]?|debit|s|soll|\+)\.?|(?:cr?|credit|h|haben|-)\.?)");
  std::string debit;
  if (!RE2::FullMatch(record.cells[column], kind == Kind::side ? kWordOrLetter : kWord, &debit)) {
    return std::nullopt;
  }
  const Side side{!debit.empty(), record.row};
  const Side& first =
      first_sides_.try_emplace({column, std::string(operation)}, side).first->second;
  return first.is_debit == side.is_debit ? std::nullopt : std::optional(first.row);
}

bool heads_cancelled_rows(std::string_view note) {
  static const RE2 kLabel(fmt::format(R"(\PL*{}s?(?: \pL+){{0,2}}[^\pL\d]*)", kCancelled));
  static const RE2 kAreAbsent(
      R"(\b(?:excluded|omitted|removed|not (?:included|shown|listed))\PL*$)");
  const std::string text = fold(note);
  return RE2::FullMatch(text, kLabel) && !RE2::PartialMatch(text, kAreAbsent);
}

}  // namespace pledger::sheets
