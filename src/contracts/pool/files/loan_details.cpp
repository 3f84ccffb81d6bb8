#include "contracts/pool/files/loan_details.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "contracts/pool/rules/details_json.h"

namespace pledger::sheets {
namespace {

constexpr unsigned kInBorrowing = 1;
constexpr unsigned kInPayback = 2;
constexpr unsigned kInAcceptance = 4;
constexpr unsigned kInTerms = 8;
constexpr unsigned kInExtension = 16;
constexpr unsigned kInWire = 32;
constexpr unsigned kInWriteOff = 64;
constexpr unsigned kInRepricing = 128;

}  // namespace

std::vector<Detail> loan_details() {
  using enum Detail::Kind;
  // A bank's own systems have loan numbers and interest of their own.
  constexpr unsigned kInBooks = kInPayback | kInWire | kInAcceptance;
  constexpr unsigned kOnALoan = kInPayback | kInWire | kInExtension | kInWriteOff | kInRepricing;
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
          {"value_date", date, kInBooks | kInRepricing, {"valuedate"}, kInBooks},
          {"loan", text, kOnALoan, {"loanid", "loan"}, kInBooks | kInWriteOff},
          {"invoice",
           text,
           kOnALoan,
           {"invoice", "invoicenumber", "invoiceno"},
           kInBooks | kInWriteOff},
          {"loans", text, kOnALoan, {"loanids", "loans"}, kInBooks | kInWriteOff},
          {"invoices", text, kOnALoan, {"invoices"}, kInBooks | kInWriteOff},
          {"new_rate", percent, kInRepricing, {"newrate"}, 0, 25},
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
    case pool::Operation::write_off:
      return kInWriteOff;
    case pool::Operation::reprice:
      return kInRepricing;
    default:
      return 0;
  }
}

std::vector<std::string> items_in(std::string_view cell) {
  std::vector<std::string> items = absl::StrSplit(std::string(cell), ';', absl::SkipWhitespace());
  for (std::string& item : items) absl::StripAsciiWhitespace(&item);
  return items;
}

Result<Bytes> pack_stated(std::span<const StatedDetail> stated, const Order& order) {
  const pool::Operation operation = order.operation;
  if (stated.empty() && operation != pool::Operation::reverse && !order.is_opening) return {};
  document::Json object = document::Json::object();
  for (const auto& [name, value] : stated) {
    object[name] = name == "tenor" ? document::parse_untrusted(value) : document::Json(value);
    if (name == "loans") object[name] = items_in(value);
    if ((name == "loans" || name == "invoices") && operation != pool::Operation::pay &&
        items_in(value).size() > 1) {
      return fail("bad_request", "only a payback can name several loans: give each a row");
    }
  }
  if (order.is_opening) object["opening"] = true;
  if (operation == pool::Operation::terms && !object.contains("rate")) {
    return fail("bad_request", "terms need a rate, in a column headed Rate");
  }
  const bool names_invoice = object.erase("invoice") + object.erase("invoices") > 0;
  document::Reader in(std::move(object));
  pool::Details details = pool::details_in(in);
  if (names_invoice && !details.loan) details.loan.emplace();
  if (operation == pool::Operation::reverse) details.payback.emplace();
  return in.check().map([&] { return pack(details); });
}

}  // namespace pledger::sheets
