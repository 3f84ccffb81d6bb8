#include "contracts/pool/files/loan_details.h"

#include "contracts/pool/rules/details_json.h"

namespace pledger::sheets {
namespace {

constexpr unsigned kInBorrowing = 1;
constexpr unsigned kInPayback = 2;
constexpr unsigned kInAcceptance = 4;
constexpr unsigned kInTerms = 8;
constexpr unsigned kInExtension = 16;
constexpr unsigned kInWire = 32;

}  // namespace

std::vector<Detail> loan_details() {
  using enum Detail::Kind;
  // A bank's own systems have loan numbers and interest of their own.
  constexpr unsigned kInBooks = kInPayback | kInWire | kInAcceptance;
  constexpr unsigned kOnALoan = kInPayback | kInWire | kInExtension;
  const auto rate = [](std::string name, std::vector<std::string> headings, double most_usual) {
    return Detail{std::move(name), percent, kInTerms, std::move(headings), 0, most_usual};
  };
  return {{.name = "due",
           .kind = date,
           .uses = kInBorrowing | kInExtension,
           .headings = {"newduedate", "duedate", "maturitydate", "datedue", "netduedate",
                        "paymentduedate", "dueon", "maturity", "due"},
           .heading_of_sums = "due",
           .is_in_any_list = true,
           .uses_that_may_mean_it = kInTerms | kInAcceptance},
          {"value_date", date, kInBooks, {"valuedate"}, kInBooks},
          {"loan", text, kOnALoan, {"loanid", "loan"}, kInBooks},
          {"invoice", text, kOnALoan, {"invoice", "invoicenumber", "invoiceno"}, kInBooks},
          {"interest", money, kInPayback, {"interest"}, kInBooks},
          {"fees", money, kInPayback, {"fees", "fee"}, kInBooks},
          rate("rate", {"rate", "interestrate"}, 25),
          {"basis", text, kInTerms, {"basis", "daycount"}},
          rate("late_margin", {"latemargin"}, 10),
          rate("fee", {"fee"}, 5),
          {"tenor", days, kInTerms, {"tenor", "tenordays"}},
          {"expiry", date, kInTerms, {"expiry", "expirydate"}},
          {"utc_offset", text, kInTerms, {"utcoffset"}}};
}

unsigned uses_of_details(const Order& order, std::string_view counterparty,
                         const std::optional<Members>& members) {
  if (members && !members->has_loans) return 0;
  switch (order.operation) {
    case pool::Operation::pay:
      if (order.is_wire) return kInWire;
      if (order.draws_first || (members && !members->is_bank)) return kInBorrowing;
      // A bank may borrow from another, and with no wallet the payer may be anyone.
      return !members || members->is_a_bank(counterparty) ? kInBorrowing | kInPayback : kInPayback;
    case pool::Operation::accept:
      return kInAcceptance;
    case pool::Operation::terms:
      return kInTerms;
    case pool::Operation::extend:
      return kInExtension;
    default:
      return 0;
  }
}

Result<Bytes> pack_stated(std::span<const StatedDetail> stated, pool::Operation operation) {
  if (stated.empty() && operation != pool::Operation::reverse) return {};
  document::Json object = document::Json::object();
  for (const auto& [name, value] : stated) {
    object[name] = name == "tenor" ? document::parse_untrusted(value) : document::Json(value);
  }
  if (operation == pool::Operation::terms && !object.contains("rate")) {
    return fail("bad_request", "terms need a rate, in a column headed Rate");
  }
  const bool names_invoice = object.erase("invoice") > 0;
  document::Reader in(std::move(object));
  pool::Details details = pool::details_in(in);
  if (names_invoice && !details.loan) details.loan.emplace();
  if (operation == pool::Operation::reverse) details.payback.emplace();
  return in.check().map([&] { return pack(details); });
}

}  // namespace pledger::sheets
