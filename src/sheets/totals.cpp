#include "sheets/totals.h"

#include <fmt/format.h>
#include <re2/re2.h>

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

}  // namespace

bool mentions_a_total(std::string_view cell) {
  static const RE2 kAmongWords(fmt::format(R"((?:^|[ (*]){}(?:[ :)*]|$))", kTotals));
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
      R"(^\PL*(?:b/(?:f|d|fwd)|(?:brought|carried) (?:forward|fwd|down|over)|übertrag|vortrag)(?:\PL|$)|)"
      R"(^\PL*(?:c/(?:f|d|fwd)|opening)\PL*$|繰越|期初[余餘]额?|上[期月年]结转|이월)");
  // As in "Repayment of opening balance".
  static const RE2 kOfARequest(
      R"(\b(?:of|against|towards?|on|repay\pL*|settle\pL*) (?:the )?\pL+ bal)");
  const std::string text = fold(cell);
  return RE2::PartialMatch(text, kBalance) && !RE2::PartialMatch(text, kOfARequest);
}

Hint hint_of_a_total(std::string_view cell) {
  static const RE2 kRestOfAPrice(
      R"(\b(?:balance|saldo|solde) (?:payment|due|of|on|for|invoice|instal+ment|de|du)\b)");
  static const RE2 kMayDescribe(R"(\b(?:balance|saldo|solde|c/f|forward)\b)");
  if (!mentions_a_total(cell)) return Hint::none;
  const std::string text = fold(cell);
  if (RE2::PartialMatch(text, kRestOfAPrice)) return Hint::none;
  return has_digit(text) || RE2::PartialMatch(text, kMayDescribe) ? Hint::weak : Hint::strong;
}

bool TotalFinder::is_total(const pool::LedgerRequest& request, Hint hint) {
  Run& run = runs_[request.operation];
  const auto start = run.counts_by_sum.find((run.sum - request.amount).cents);
  const size_t rows_summed = start == run.counts_by_sum.end() ? 0 : run.count - start->second;
  const bool is_numbered = has_digit(request.ref);
  const bool stands_out = !is_numbered && all_are_numbered_;
  if (rows_summed >= 1 && (hint == Hint::strong || mentions_a_total(request.ref))) return true;
  if (rows_summed >= 2 && (stands_out || hint == Hint::weak)) return true;
  // A report may put the count of the rows where their references are.
  if (rows_summed == 1 && hint == Hint::weak && request.ref == "1") return true;
  all_are_numbered_ &= is_numbered;
  run.sum += request.amount;
  run.counts_by_sum[run.sum.cents] = ++run.count;
  return false;
}

}  // namespace pledger::sheets
