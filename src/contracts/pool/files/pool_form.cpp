#include "contracts/pool/files/pool_form.h"

namespace pledger::sheets {
namespace {

constexpr const char* kDrawAndPay = "draw-and-pay";
// Exports have the bare words for rows that are no requests at all.
constexpr std::array<std::pair<std::string_view, std::string_view>, 2> kLongerWords{
    {{"reverse", "reverse-payback"}, {"cancel", "cancel-acceptance"}}};

// "Debit" and "Credit" are not known: which is a draw depends on whose books the file is from.
std::vector<Column> pool_columns() {
  return {{.name = "reference",
           .noun = "reference",
           .holds = Holds::reference,
           .headings = {"reference", "ref", "referencenumber", "referenceno", "refnumber", "refno",
                        "ourreference", "ourref", "invoicenumber", "invoiceno"},
           .hints = {"invoice(?:number|no|id)?", "doc(?:ument)?(?:number|no)?|num(?:ber)?"}},
          {.name = "operation",
           .noun = "operation",
           .holds = Holds::operation,
           .headings = {"operation", "operationtype", "transactiontype", "requesttype", "action",
                        "type"}},
          {.name = "amount",
           .noun = "amount",
           .holds = Holds::amount,
           .headings = {"amount", "amountusd", "amountinusd", "amountus", "usdamount", "usd"},
           .hints = {".*usd.*", "(?:open|remaining|pending|outstanding).*|.*(?:amount|balance)due",
                     "amount.*", ".*(?:amount|total)"},
           .rivals = "amount.*|(?:net|gross|open|remaining|outstanding|paid)amount|outstanding|"
                     "openbalance|balancedue|"
                     ".*usd.*amount.*|.*amount.*usd.*"},
          {.name = "counterparty",
           .noun = "counterparty",
           .holds = Holds::text,
           .headings = {"counterparty", "to", "member", "borrower"},
           .is_optional = true},
          {.name = "draw",
           .noun = "amount of a draw",
           .holds = Holds::amount,
           .headings = {"drawdown", "drawdowns", "draw", "draws", "drawdownamount", "drawamount",
                        "drawdownusd"},
           .operation = "draw"},
          {.name = "repay",
           .noun = "amount of a repayment",
           .holds = Holds::amount,
           .headings = {"repayment", "repayments", "repay", "repaymentamount", "repayamount",
                        "repaymentusd"},
           .operation = "repay"}};
}

std::vector<Verb> pool_verbs() {
  using enum pool::Operation;
  std::vector<Verb> verbs;
  for (size_t code = 0; code <= size_t(write_back); ++code) {
    verbs.push_back({word_for(to_string(pool::Operation(code)))});
  }
  const auto of = [&](pool::Operation operation) -> Verb& { return verbs[size_t(operation)]; };
  of(draw).other_words = {"drawdown", "draw down", "draw-down"};
  of(repay).other_words = {"repayment"};
  of(draw).has_option = of(repay).has_option = true;
  of(draw).is_routine = of(repay).is_routine = true;
  for (const pool::Operation operation : {stop, resume, terms, extend})
    of(operation).has_amount = false;
  of(accept).has_series = of(return_payment).has_series = of(cancel).has_series = false;
  // Beside any other operation a limit is there for information.
  of(grant).amount_headings = {"limit", "limitusd", "creditlimit", "limitamount", "facilityamount"};
  verbs.push_back(
      {.name = kDrawAndPay, .other_words = {"draw and pay", "draw & pay"}, .is_routine = true});
  return verbs;
}

}  // namespace

const Form& pool_form() {
  static const Form kForm{pool_columns(),
                          pool_verbs(),
                          "drawnchange",
                          {{"due_column", "The heading of the column of due dates"}}};
  return kForm;
}

Order order_of(const Verb& verb) {
  if (verb.name == kDrawAndPay) return {pool::Operation::pay, true};
  const auto* longer =
      std::ranges::find(kLongerWords, verb.name, [](auto both) { return both.second; });
  return {pool::parse_operation(longer != kLongerWords.end() ? longer->first : verb.name).value()};
}

std::string word_for(std::string_view operation) {
  const auto* longer =
      std::ranges::find(kLongerWords, operation, [](auto both) { return both.first; });
  return std::string(longer != kLongerWords.end() ? longer->second : operation);
}

}  // namespace pledger::sheets
