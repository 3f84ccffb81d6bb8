#include "contracts/pool/files/pool_form.h"

#include "contracts/pool/files/loan_details.h"

namespace pledger::sheets {
namespace {

constexpr Order kDrawAndPay{.operation = pool::Operation::pay, .draws_first = true};
constexpr Order kWire{.operation = pool::Operation::pay, .is_wire = true};
constexpr Order sum_from(pool::Cause cause) {
  return {.operation = pool::Operation::pay, .is_wire = true, .cause = cause};
}
constexpr Order kHeldWire{
    .operation = pool::Operation::pay, .is_wire = true, .holds_surplus = true};
constexpr Order kOpening{.operation = pool::Operation::accept, .is_opening = true};
constexpr Order kRepricing{pool::Operation::reprice};
// Exports have bare words such as "reverse" and "cancel" for rows that are no requests at all.
constexpr auto kOwnWords = std::to_array<std::pair<Order, std::string_view>>(
    {{kDrawAndPay, "draw-and-pay"},
     {kWire, "pay-wired"},
     {kHeldWire, "pay-wired-and-hold"},
     {sum_from(pool::Cause::credit), "apply-credit"},
     {sum_from(pool::Cause::wired_back), "wire-back-credit"},
     {sum_from(pool::Cause::waiver), "waive-owed"},
     {sum_from(pool::Cause::interest_waiver), "waive-interest"},
     {sum_from(pool::Cause::fee_waiver), "waive-fees"},
     {kOpening, "open-loan"},
     {kRepricing, "reprice-loans"},
     {{pool::Operation::terms}, "set-terms"},
     {{pool::Operation::extend}, "extend-loan"},
     {{pool::Operation::write_back}, "undo-write-off"},
     {{pool::Operation::reverse}, "reverse-payback"},
     {{pool::Operation::cancel}, "cancel-acceptance"}});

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
    verbs.push_back({word_for({pool::Operation(code)})});
  }
  const auto of = [&](pool::Operation operation) -> Verb& { return verbs[size_t(operation)]; };
  of(draw).other_words = {"drawdown", "draw down", "draw-down"};
  of(repay).other_words = {"repayment"};
  of(draw).has_option = of(repay).has_option = true;
  of(draw).is_routine = of(repay).is_routine = true;
  for (const pool::Operation operation : {stop, resume, terms, extend})
    of(operation).has_amount = false;
  of(pay).may_be_zero = of(reverse).may_be_zero = true;  // A wire may have paid no principal.
  of(accept).has_series = of(return_payment).has_series = of(cancel).has_series = false;
  // Beside any other operation a limit is there for information.
  of(grant).amount_headings = {"limit", "limitusd", "creditlimit", "limitamount", "facilityamount"};
  verbs.push_back({.name = word_for(kDrawAndPay),
                   .other_words = {"draw and pay", "draw & pay"},
                   .is_routine = true});
  for (const Order& wire : {kWire, kHeldWire}) {
    verbs.push_back(
        {.name = word_for(wire), .amount_headings = {"wired", "amountwired", "amountreceived"}});
  }
  for (const pool::Cause cause : std::span(pool::kCauses).subspan(1))
    verbs.push_back({word_for(sum_from(cause))});
  verbs.push_back({word_for(kOpening)});
  verbs.back().has_series = false;
  verbs.push_back({word_for(kRepricing)});
  verbs.back().has_amount = false;
  return verbs;
}

}  // namespace

const Form& pool_form() {
  static const Form kForm{pool_columns(),
                          pool_verbs(),
                          {{"due_column", "The heading of the column of due dates"}},
                          loan_details()};
  return kForm;
}

Order order_of(const Verb& verb) {
  for (const auto& [order, word] : kOwnWords) {
    if (word == verb.name) return order;
  }
  return {pool::parse_operation(verb.name).value()};
}

std::string word_for(const Order& order) {
  for (const auto& [its_order, word] : kOwnWords) {
    if (its_order == order) return std::string(word);
  }
  return std::string(to_string(order.operation));
}

}  // namespace pledger::sheets
