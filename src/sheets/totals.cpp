#include "sheets/totals.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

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

bool has_digit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

}  // namespace

bool mentions_a_total(std::string_view cell) {
  static const RE2 kAmongWords(fmt::format(R"((?:^|[ (*]){}(?:[ :)*]|$))", kTotals));
  return RE2::PartialMatch(fold(cell), kAmongWords);
}

bool is_label_of_a_total(std::string_view reference) {
  return !has_digit(reference) && mentions_a_total(reference);
}

bool TotalFinder::is_total(const pool::LedgerRequest& request, bool has_label) {
  Run& run = runs_[request.operation];
  const auto start = run.counts_by_sum.find((run.sum - request.amount).cents);
  const size_t rows_summed = start == run.counts_by_sum.end() ? 0 : run.count - start->second;
  const bool is_numbered = has_digit(request.ref);
  const bool stands_out = !is_numbered && all_are_numbered_;
  if (rows_summed >= 1 && (has_label || mentions_a_total(request.ref))) return true;
  if (rows_summed >= 2 && stands_out) return true;
  all_are_numbered_ &= is_numbered;
  run.sum += request.amount;
  run.counts_by_sum[run.sum.cents] = ++run.count;
  return false;
}

}  // namespace pledger::sheets
