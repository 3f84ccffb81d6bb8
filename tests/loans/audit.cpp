#include "loans/audit.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace pledger::loan_sim {
namespace {

int64_t cents(const std::string& text) {
  return text.empty() ? 0 : notes::parse_amount(text).value().cents;
}

void audit_credit(const json& entry, LineModel& line, Counts& counts) {
  if (entry["status"] != "committed") return;
  const Payback credit{
      .ref = entry["ref"],
      .loan = entry["details"]["loan"],
      .parts = {.principal = cents(entry["amount"])},
      .credit = std::string(entry["ref"]).starts_with("FEE") ? &Parts::fees : &Parts::interest};
  const Loan& loan = line.loan(credit.loan);
  insist(loan.is_covered() && credit.parts.principal <= -(loan.unpaid(1).*credit.credit),
         "a credit is spent only as far as it is there, and only to settle its loan", entry);
  line.book(credit);
  ++counts["credits that settled a loan"];
}

void audit_payback(const History& history, const json& entry, LineModel& line, Counts& counts) {
  if (!history.paybacks.contains(entry["ref"])) return audit_credit(entry, line, counts);
  const Payback& asked = history.paybacks.at(entry["ref"]);
  if (!asked.loan.empty() && !line.was_lent(asked.loan)) {
    insist(entry["status"] != "committed",
           "a payback that names an unaccepted payment pays no other", entry);
    ++counts["paybacks that named no loan"];
    return;
  }
  const LineModel::Split split = line.split(asked);
  if (entry["status"] != "committed") {
    if (entry["status"] != "refused" || entry["reason"]["code"] != "no_debt" || !split.parts)
      return;
    // In format 3 only a name gets it past such a loan, and it has only one.
    const auto is_paid = [](const auto& share) { return share.second != Parts{}; };
    const auto paid = std::ranges::count_if(split.shares, is_paid);
    const bool names_another = !asked.loan.empty() && (split.shares.at(0).first != asked.loan ||
                                                       !is_paid(split.shares.at(0)));
    insist(
        !history.goes_by_value_dates() && split.passes_a_coming_loan && (paid > 1 || names_another),
        "a payback that fits is not refused", entry);
    ++counts["paybacks that no name can steer"];
    return;
  }
  const pool::Details stated = history.details_of_payback(entry["ref"]);
  Payback booked{
      .ref = asked.ref,
      .day = asked.day,
      .loan = stated.loan ? to_string(*stated.loan) : "",
      .parts = {stated.fees.cents, stated.interest.cents, cents(entry["amount"])},
      .is_wire = stated.passing == pool::Passing::credits_too,
      .goes_by_its_day = stated.passing != pool::Passing::nothing || history.goes_by_value_dates()};
  if (stated.value_date)
    booked.day = asked.day.value_or(history.day_of(to_string(*stated.value_date)));
  insist(split.parts == booked.parts, "a wire is split as if it were booked alone", entry);

  const LineModel before = line;
  line.book(booked);
  for (const Loan& loan : line.loans()) {
    const auto share =
        std::ranges::find(split.shares, loan.id, [](auto& one) { return one.first; });
    insist(loan.paid() == before.loan(loan.id).paid() +
                              (share != split.shares.end() ? share->second : Parts{}),
           "a payback goes to the loans of its day", entry);
  }
  if (split.passes_a_coming_loan) ++counts["paybacks that a name steered"];
}

void audit_entry(const History& history, const json& entry, LineModel& line, Counts& counts) {
  const std::string operation = entry["operation"];
  ++counts[operation + " " + std::string(entry["status"])];
  if (operation == "pay") return audit_payback(history, entry, line, counts);
  if (operation == "extend" && (entry["status"] == "committed" || entry["status"] == "refused")) {
    insist((entry["status"] == "committed") == line.was_lent(entry["details"]["loan"]),
           "an extension commits just if it names an accepted payment", entry);
  }
  if (entry["status"] != "committed") return;
  if (operation == "accept") line.book(history.payments.at(entry["ref"]));
  if (operation == "reverse" || operation == "cancel") line.undo(entry["ref"]);
  if (operation == "extend")
    line.book(Extension{entry["details"]["loan"], history.day_of(entry["details"]["due"])});
}

void audit_reports(TestService& office, bool is_lender, const LineModel& line) {
  const auto get = [&](const std::string& target) {
    return office.call("viewer", "GET /v1/" + target);
  };
  audit_loans(office, line);
  int64_t lent = 0;
  for (const Loan& loan : line.loans()) lent += loan.amount;
  const Parts received = line.received();
  const json ageing = get("ageing").json();
  insist(cents(ageing.at("totals").at("outstanding")) == lent - received.principal,
         "the ageing adds up to the loans", ageing);
  const json paid = get(is_lender ? "lines/statement?member=mill" : "lines/statement?member=alder")
                        .json()
                        .at("paid");
  insist(cents(paid["interest"]) == received.interest && cents(paid["fees"]) == received.fees,
         "the statement has every charge that was paid", paid);
  const std::string journal = get("journal").text;
  const int sign = is_lender ? 1 : -1;
  insist(sign * balance_of("bank", journal) == received.sum() - lent &&
             sign * balance_of("loans ", journal) == lent - received.principal,
         "the journal has every cent that was wired", journal);
}

}  // namespace

void insist(bool holds, std::string_view promise, const json& shown) {
  if (!holds) throw std::runtime_error(fmt::format("{}: {}", promise, shown.dump()));
}

int64_t balance_of(const std::string& account, const std::string& journal) {
  int64_t sum = 0;
  const std::vector<std::string> rows =
      absl::StrSplit(absl::StrReplaceAll(journal, {{"\"", ""}}), "\r\n", absl::SkipEmpty());
  for (const std::string& row : rows) {
    const std::vector<std::string> cells = absl::StrSplit(row, ',');
    if (cells.at(6).starts_with(account)) sum += cents(cells.at(7)) - cents(cells.at(8));
  }
  return sum;
}

int64_t audit_loans(TestService& office, const LineModel& line) {
  int64_t outstanding = 0;
  for (const Loan& loan : line.loans()) {
    const json shown = office.call("viewer", "GET /v1/loans/" + loan.id).json();
    const Parts paid{cents(shown.at("fee_paid")), cents(shown.at("interest_paid")),
                     cents(shown.at("repaid"))};
    insist(paid == loan.paid() && cents(shown["outstanding"]) == loan.unpaid(0).principal &&
               cents(shown["interest"]) == loan.interest_before(loan.terms.today) &&
               cents(shown["owed"]) == loan.owed(),
           "a loan stands as in the model", shown);
    outstanding += cents(shown["outstanding"]);
  }
  return outstanding;
}

void audit(History& history, Counts& counts) {
  json entries = history.bank.call("viewer", "GET /v1/history?limit=1000").json().at("entries");
  std::reverse(entries.begin(), entries.end());
  LineModel line;
  for (const json& entry : entries) {
    if (entry["received"] == false) audit_entry(history, entry, line, counts);
  }
  const json balances = history.bank.call("viewer", "GET /v1/balances").json();
  for (const Loan& loan : line.loans()) {
    insist(!loan.is_covered() || cents(balances.at("cash")) < loan.unpaid(0).principal,
           "a loan that owes nothing has nothing outstanding, if the bank has the cash", loan.id);
  }
  for (TestService* office : {&history.bank, &history.copy, &history.mill})
    audit_reports(*office, office != &history.mill, line);
}

}  // namespace pledger::loan_sim
