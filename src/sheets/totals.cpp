#include "sheets/totals.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>

#include "sheets/periods.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

// For folded text.
constexpr std::string_view kTotals =
    R"((?:(?:sub|sous|grand|running|page)?-?tota(?:l|ls|le|les|ux|al)|sum|balance|[bc]/f|)"
    R"((?:brought|carried) forward|(?:zwischen|gesamt|end)?summe|gesamt\pL*|\pL*ergebnis|)"
    R"(übertrag|saldo|solde|somme|suma|summa|soma|subtotaal|razem|celkem|összesen|toplam|)"
    R"(yhteensä|i alt|итого?|всего|σύνολο|jumlah|tổng(?: cộng)?|المجموع|الإجمالي|)"
    R"(\p{Han}*(?:[合小総總总累集]?[計计]|汇总)|[합소총]계))";

// "INV-7" and "so-12" are both "a-9". "Mar-2027" names a period, and so has a form of its own.
std::string form_of(std::string_view reference) {
  std::string form;
  for (const char next : reference) {
    const bool is_letter = absl::ascii_isalpha(next) || !absl::ascii_isascii(next);
    const char kind = absl::ascii_isdigit(next) ? '9' : is_letter ? 'a' : next;
    if (!form.ends_with(kind)) form += kind;
  }
  return form != "9" && is_of_time(absl::AsciiStrToLower(std::string(reference))) ? "period" : form;
}

// The rows of one operation that have been passed.
class Run {
 public:
  void add(const Summand& row) {
    // A row that sums its batch does not show that invoices are written so.
    if (batch_summed_by(row) == 0) ordinary_forms_.insert(form_of(row.reference));
    sums_.push_back(sums_.back() + row.amount.cents);
    size_t& last = last_with_form_[form_of(row.reference)];
    latest_alike_ = last + 2 == sums_.size() ? latest_alike_ + 1 : 1;
    last = sums_.size() - 1;
    ++since_total_;
    ++rows_of_length_[row.reference.size()];
  }
  void note_total() { since_total_ = 0; }

  // Whether the row is the total of at least `fewest` of the latest ones.
  bool is_summed_by(const Summand& row, size_t fewest) const {
    const size_t count = count_summed(row.amount, mentions_a_total(row.reference));
    return count >= fewest && is_label_over(row, count);
  }

  // How many rows its batch has, if it is written like no invoice and has their exact sum. A batch
  // is all the latest rows that are written alike, or those of them since the last total.
  size_t batch_summed_by(const Summand& row) const {
    for (const size_t count : {std::min(since_total_, latest_alike_), latest_alike_}) {
      if (count > 1 && sums_.back() - sums_[sums_.size() - 1 - count] == row.amount.cents) {
        return may_be_random_code(row) || ordinary_forms_.contains(form_of(row.reference)) ? 0
                                                                                           : count;
      }
    }
    return 0;
  }

  // Whether the row is labelled as a total of all these rows and others would be.
  bool is_label_over_all(const Summand& row) const { return is_label_over(row, sums_.size() + 1); }

 private:
  // Among codes of one length, any may happen to have a form of its own.
  bool may_be_random_code(const Summand& row) const {
    constexpr size_t kShortestCode = 6;
    const bool forms_vary = last_with_form_.size() >= std::clamp<size_t>(sums_.size() - 1, 2, 3);
    const auto as_long = rows_of_length_.find(row.reference.size());
    const bool is_usual_length =
        as_long != rows_of_length_.end() && 3 * as_long->second > 2 * (sums_.size() - 1);
    return forms_vary && is_usual_length && row.reference.size() >= kShortestCode &&
           row.reference.find(' ') == row.reference.npos;
  }

  bool is_label_over(const Summand& row, size_t count) const {
    if (row.hint == Hint::strong || mentions_a_total(row.reference)) return true;
    // A report may put the count of the rows where their references are.
    const bool is_count = row.reference == std::to_string(count);
    if (count == 1) return is_count && row.hint != Hint::none;
    const std::string form = form_of(row.reference);
    const auto same = last_with_form_.find(form);
    const bool stands_out = !may_be_random_code(row) &&
                            (same == last_with_form_.end() || same->second + count < sums_.size());
    if (row.hint != Hint::none) return true;
    return stands_out && (!has_document_number(row.reference) ||
                          std::ranges::count(terms_in(row.reference), std::to_string(count)) > 0);
  }

  // Each row may have been rounded by half a cent after the total was taken, and a labelled total
  // to whole dollars.
  size_t count_summed(notes::Amount amount, bool is_labelled) const {
    const absl::int128 start = sums_.back() - amount.cents;
    auto nearest = std::ranges::lower_bound(sums_, start);
    if (nearest != sums_.begin() && start - nearest[-1] < *nearest - start) --nearest;
    const size_t count = sums_.end() - nearest - 1;
    const size_t slack_cents = count / 2 + (is_labelled && amount.cents % 100 == 0 ? 50 : 0);
    return std::max(*nearest - start, start - *nearest) <= slack_cents ? count : 0;
  }

  std::vector<absl::int128> sums_{0};
  absl::flat_hash_map<std::string, size_t> last_with_form_;
  absl::flat_hash_set<std::string> ordinary_forms_;
  size_t latest_alike_ = 0;  // How many of the latest rows have one form.
  size_t since_total_ = 0;
  absl::flat_hash_map<size_t, size_t> rows_of_length_;  // By the length of their references.
};

// Looks for the totals that stand under their rows, or else for those that stand over them.
void find_sums(std::span<const Summand> rows, bool are_under, std::vector<bool>& are_totals) {
  using enum pool::Operation;
  std::map<pool::Operation, Run> sound;
  std::map<pool::Operation, Run> all;
  const size_t fewest = are_under ? 1 : 2;
  absl::int128 net = 0;  // Draws less repayments.
  // Two rows are summed by chance too often, unless a longer batch has a total that begins alike.
  absl::flat_hash_set<std::string_view> words_of_batches;
  std::vector<size_t> sums_of_two;
  const auto first_word = [](const Summand& row) {
    return row.reference.substr(0, row.reference.find(' '));
  };
  for (size_t step = 0; step < rows.size(); ++step) {
    const size_t index = are_under ? step : rows.size() - 1 - step;
    const Summand& row = rows[index];
    if (are_totals[index] || !row.operation) continue;
    Run& of_sound = sound[*row.operation];
    Run& of_all = all[*row.operation];
    const int sign = row.operation == draw ? 1 : row.operation == repay ? -1 : 0;
    const bool is_net = all.contains(draw) && all.contains(repay) &&
                        net * sign == row.amount.cents && of_all.is_label_over_all(row);
    const size_t batch = of_all.batch_summed_by(row);
    are_totals[index] =
        !row.is_request && (is_net || batch > 2 || of_sound.is_summed_by(row, fewest) ||
                            of_all.is_summed_by(row, fewest));
    if (batch > 2) words_of_batches.insert(first_word(row));
    if (batch == 2 && !row.is_request) sums_of_two.push_back(index);
    if (are_totals[index]) {
      of_all.note_total();
      continue;
    }
    net += sign * row.amount.cents;
    of_all.add(row);
    if (!row.is_bad) of_sound.add(row);
  }
  for (const size_t index : sums_of_two) {
    if (words_of_batches.contains(first_word(rows[index]))) are_totals[index] = true;
  }
}

// Totals by customer need not stand by their rows, but together they equal all the other rows.
void find_summary(std::span<const Summand> rows, std::vector<bool>& are_totals) {
  struct Sides {
    std::vector<size_t> labelled;
    size_t others = 0;
    absl::int128 difference = 0;
  };
  std::map<pool::Operation, Sides> by_operation;
  for (size_t index = 0; index < rows.size(); ++index) {
    const Summand& row = rows[index];
    if (are_totals[index] || !row.operation) continue;
    Sides& sides = by_operation[*row.operation];
    if (!row.is_request && mentions_a_total(row.reference)) {
      sides.labelled.push_back(index);
      sides.difference += row.amount.cents;
    } else {
      ++sides.others;
      sides.difference -= row.amount.cents;
    }
  }
  for (const auto& [operation, sides] : by_operation) {
    if (sides.difference != 0 || sides.others <= sides.labelled.size()) continue;
    for (const size_t index : sides.labelled) are_totals[index] = true;
  }
}

// One "Total 4417" may be an invoice. Several that close a file of other references are totals by
// customer, though they need not add up to anything.
void find_closing_totals(std::span<const Summand> rows, const RE2& label,
                         std::vector<bool>& are_totals) {
  const auto is_numbered = [&](const Summand& row) {
    return RE2::FullMatch(fold(row.reference), label);
  };
  std::vector<size_t> closing;
  size_t end = rows.size();
  for (; end > 0; --end) {
    const Summand& row = rows[end - 1];
    if (is_numbered(row)) {
      closing.push_back(end - 1);
    } else if (row.operation && !are_totals[end - 1]) {
      break;
    }
  }
  if (closing.size() < 2 || end == 0 || std::ranges::any_of(rows.first(end), is_numbered)) return;
  for (const size_t index : closing) {
    if (!rows[index].is_request) are_totals[index] = true;
  }
}

// As "Total-Q1" and "TOTAL2027" are. "TOTAL-77" may be an invoice.
bool is_total_of_a_period(std::string_view reference) {
  static const RE2 kJoined(fmt::format(R"({}[-_/]?(\D.+|.{{3,}}))", kTotals));
  std::string period;
  return RE2::FullMatch(fold(reference), kJoined, &period) && is_of_time(period);
}

// Of a reference that mentions a total: as "Total account 40001" and "C-1001 Sum" are.
// "Total 4417", "A-3 balance" and "A-3 Soma Ltd" may be invoices.
bool is_total_of_a_name(std::string_view reference) {
  static const RE2 kOfAnInvoice(R"(\pL+:? \d+)");
  static const RE2 kOtherSense(
      R"(\b(?:balance|saldo|solde|(?:lump|fixed|contract|provisional) sum|gesamt(?:rechnung|lieferung))\b|)"
      R"(tổng công ty|[^合小総總总累集 ][計计]|(\d) (?:[bc]/f|s[ou]mm?a( \pL)))");
  std::string text = fold(reference);
  if (RE2::FullMatch(text, kOfAnInvoice)) return false;
  RE2::GlobalReplace(&text, kOtherSense, R"(\1\2)");
  return mentions_a_total(text);
}

// As "Balance from February" and "Saldo per 01.03.2027" are.
bool is_dated_balance(const std::string& folded) {
  static const RE2 kBalanceAt(
      R"(\PL*(?:balance|saldo|solde|outstanding)(?: (?:from|at|on|as|of|per|au|al|am|zum|vom|end))* (.+))");
  std::string rest;
  if (!RE2::FullMatch(folded, kBalanceAt, &rest)) return false;
  const std::vector<std::string> terms = terms_in(rest);
  const auto is_a_day = [](const std::string& term) { return is_month(term) || is_date(term); };
  return std::ranges::all_of(terms, is_of_time) && std::ranges::any_of(terms, is_a_day);
}

}  // namespace

bool mentions_a_total(std::string_view cell) {
  static const RE2 kAmongWords(fmt::format(R"((?:^|[ (*]){}(?:[ :()*]|$))", kTotals));
  return RE2::PartialMatch(fold(cell), kAmongWords);
}

bool is_label_of_a_total(std::string_view reference) {
  return !has_digit(reference) && mentions_a_total(reference);
}

bool is_label_of_a_balance(std::string_view cell) {
  // A bare "c/f" is also a term of trade, and a shipment too may be brought forward.
  static const RE2 kBalance(
      R"((?:^|\PL)(?:(?:opening|closing|previous|prior|beginning|starting|ending|initial|open\.?) bal(?:ance)?|)"
      R"((?:bal(?:ance)?\.?|amount|total) (?:[bc]/?(?:f|d|fwd)|(?:brought|carried) \pL+|forward|fwd|(?:as )?at|as of)|)"
      R"(saldovortrag|(?:anfangs|eröffnungs|end)(?:saldo|bestand)|alter saldo|report à nouveau|)"
      R"(solde (?:initial|reporté|précédent|d.ouverture)|ancien solde|beginsaldo|)"
      R"(saldo (?:inicial|anterior|iniziale|precedente|początkowe)|входящ\pL+ (?:остаток|сальдо))(?:\PL|$)|)"
      R"(^\PL*(?:b/(?:f|d|fwd)|(?:brought|carried|carry)[- ]?(?:forward|fwd|down|over)|übertrag|vortrag)(?:\PL|$)|)"
      R"(^\PL*(?:c/(?:f|d|fwd)|opening)\PL*$|繰越|期初[余餘]额?|上[期月年]结转|이월)");
  // As in "Repayment of opening balance".
  static const RE2 kOfARequest(
      R"(\b(?:of|against|towards?|on|repay\pL*|settle\pL*) (?:the )?\pL+ bal)");
  const std::string text = fold(cell);
  return (RE2::PartialMatch(text, kBalance) && !RE2::PartialMatch(text, kOfARequest)) ||
         is_dated_balance(text);
}

Hint hint_of_a_total(std::string_view cell) {
  static const RE2 kRestOfAPrice(
      R"(\b(?:balance|saldo|solde) (?:payment|due|of|on|for|invoice|instal+ment|de|du)\b)");
  static const RE2 kMayDescribe(R"(\b(?:balance|saldo|solde|c/f|forward)\b)");
  static const RE2 kOpens(R"((?:\pL+ )?(?:balance|saldo|solde)\b.*)");
  if (!mentions_a_total(cell)) return Hint::none;
  const std::string text = fold(cell);
  if (RE2::PartialMatch(text, kRestOfAPrice)) return Hint::none;
  if (RE2::FullMatch(text, kOpens) && !has_document_number(text)) return Hint::opens;
  return has_digit(text) || RE2::PartialMatch(text, kMayDescribe) ? Hint::weak : Hint::strong;
}

std::vector<bool> find_totals(std::span<const Summand> rows) {
  // With an amount that cannot be read, no sum can show that a row is not a total.
  const bool has_gap = std::ranges::any_of(
      rows, [](const Summand& row) { return !row.operation && has_digit(row.reference); });
  // A list of deposits and balances has the word on other rows too.
  const bool opens_once = std::ranges::count(rows, Hint::opens, &Summand::hint) == 1;
  // A customer may be called Total, so such a name counts only among rows that lack it.
  const bool has_plain_row = std::ranges::any_of(
      rows, [](const Summand& row) { return row.operation && !mentions_a_total(row.reference); });
  std::vector<bool> are_totals;
  bool is_first = true;
  for (const Summand& row : rows) {
    const bool is_labelled = mentions_a_total(row.reference)
                                 ? has_gap || !has_document_number(row.reference) ||
                                       (has_plain_row && is_total_of_a_name(row.reference))
                                 : is_total_of_a_period(row.reference);
    const bool is_opening = is_first && opens_once && row.hint == Hint::opens;
    are_totals.push_back(!row.is_request &&
                         (is_labelled || is_opening || (has_gap && row.hint == Hint::strong)));
    is_first &= !row.operation;
  }
  find_summary(rows, are_totals);
  static const RE2 kTotal(R"((?:sub-?)?total:? \d+)");
  static const RE2 kSum(R"((?:(?:sub-?)?totals|sum|(?:zwischen|gesamt)?summe):? \d+)");
  find_closing_totals(rows, kTotal, are_totals);
  find_sums(rows, true, are_totals);
  find_sums(rows, false, are_totals);
  // Only now is a last row such as "Net" known for a total, and so the rows above it as closing.
  find_closing_totals(rows, kTotal, are_totals);
  find_closing_totals(rows, kSum, are_totals);
  return are_totals;
}

}  // namespace pledger::sheets
