// `pledger wallet loans` and the other reports on loans, `terms`, and the corrections.
#include <fmt/format.h>

#include "contracts/pool/cli/verbs.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

void add_accounts(CLI::App& verb, Query& query) {
  add_parameter(verb, query, "member", "Only the line with this member");
  add_parameter(verb, query, "side",
                "lent, as a bank does by default, or borrowed; a journal also takes both");
}

void add_moment(CLI::App& verb, Query& query) {
  add_parameter(verb, query, "on", "As they would stand on this day, such as 2027-04-08");
  add_until(verb, query);
}

void print_loans(const json& list) {
  constexpr const char* kRow = "{:<12} {:<20} {:<20} {:>14} {:>14} {:>12} {:>14}  {:<10} {}\n";
  fmt::print(kRow, "id", "ref", "member", "principal", "outstanding", "interest", "owed", "due",
             "status");
  for (const json& loan : list["loans"]) {
    const auto of = [&](const char* name) { return text_of(loan, name); };
    fmt::print(kRow, of("id"), of("ref"), of("member"), of("principal"), of("outstanding"),
               of("interest"), of("owed"), of("due"),
               of("status") + (loan["days_overdue"] > 0 ? " by " + of("days_overdue") + " d" : ""));
    if (loan.contains("written_off") && of("status") != "written_off")
      fmt::print("{:<12} {} of it is written off\n", "", of("written_off"));
    if (loan.value("beyond_terms", "0.00") != "0.00")
      fmt::print("{:<12} {} of interest and fees was paid beyond its terms\n", "",
                 of("beyond_terms"));
  }
}

void print_ageing(const json& ageing) {
  constexpr std::array kAges{"current", "1-30", "31-60", "61-90", "over-90"};
  const auto print_row = [&](const std::string& title, auto cell) {
    fmt::print("{:<24}", title);
    for (const char* age : kAges) fmt::print(" {:>15}", cell(age));
    fmt::print("\n");
  };
  const auto print_line = [&](const std::string& title, const json& line) {
    print_row(title, [&](const char* age) { return text_of(line["ages"][age], "outstanding"); });
  };
  print_row("days overdue", std::identity());
  for (const json& line : ageing["lines"]) print_line(text_of(line, "member"), line);
  print_line("in all", ageing["totals"]);
}

void add_loan_lists(CLI::App& wallet) {
  CLI::App& loans =
      *wallet.add_subcommand("loans", "List loans, line by line and the newest first");
  Query& which = add_list(loans, "/v1/loans", print_loans);
  add_accounts(loans, which);
  add_moment(loans, which);
  add_parameter(loans, which, "status",
                "open, which includes overdue and written_off, or owing, repaid or cancelled");
  add_parameter(loans, which, "ref", "Only the loan of this invoice");

  CLI::App& ageing = *wallet.add_subcommand("ageing", "Show what is overdue on each line");
  Query& whose = add_list(ageing, "/v1/ageing", print_ageing);
  add_accounts(ageing, whose);
  add_moment(ageing, whose);
}

void add_journal(CLI::App& wallet) {
  auto query = std::make_shared<Query>();
  CLI::App* verb =
      wallet.add_subcommand("journal", "Print a period's loans in double entry, as CSV");
  add_accounts(*verb, *query);
  add_period(*verb, *query);
  on_call(*verb,
          [query](const Caller& caller) { return print_reply(caller, "/v1/journal", *query); });
}

void add_repay_unasked(CLI::App& wallet) {
  auto choice = std::make_shared<std::string>();
  CLI::App* verb =
      wallet.add_subcommand("repay-unasked", "Show or set whether each payback repays its draw");
  verb->add_option("choice", *choice, "on or off")->check(CLI::IsMember({"on", "off"}));
  on_call(*verb, [choice](const Caller& caller) {
    const auto policy = choice->empty() ? caller.api.get("/v1/loan-policy")
                                        : caller.api.call("PUT", "/v1/loan-policy",
                                                          {{"repay_unasked", *choice == "on"}});
    return caller.print(policy, [](const json& now) {
      fmt::print("paybacks {}repay unasked\n", now["repay_unasked"] == true ? "" : "do not ");
    });
  });
}

void add_terms(CLI::App& wallet) {
  const auto [verb, order] = add_entry(
      wallet, "terms", "As a bank, set all the terms of a line's later payments", true, false);
  add_detail(verb, order, "rate", "Percent a year, such as 6.5")->required();
  add_detail(verb, order, "basis", "act/360, which is the default, or act/365f");
  add_detail(verb, order, "late_margin", "Percent a year, added from the due date on");
  add_detail(verb, order, "fee", "Percent of each loan's principal");
  verb.add_option_function<unsigned>(
      "--tenor", [&details = order.details](unsigned days) { details["tenor"] = days; },
      "The most days from a payment to its due date");
  add_detail(verb, order, "expiry", "The last day on which the line takes a payment");
  add_detail(verb, order, "utc_offset", "Where its days begin, such as +08:00; by default, in UTC");
}

void add_corrections(CLI::App& wallet) {
  const auto [verb, order] =
      add_entry(wallet, "extend", "As a bank, give a loan a later due date", true, false);
  add_loan_names(verb, order);
  add_detail(verb, order, "due", "Such as 2027-05-08")->required();

  const auto add_undoing = [&](const char* name, const char* help, const char* ref) {
    add_entry(wallet, name, help, false, false).verb.get_option("ref")->description(ref);
  };
  add_undoing("reverse", "As a bank, undo a payback", "The payback's reference");
  add_undoing("cancel", "As a bank, undo an acceptance that was not wired", "The payment's id");
  add_undoing("write-back", "As a bank, undo a write-off", "The write-off's reference");
}

// These are paybacks to the API, which knows each by the name of its sum.
EntryVerb add_payback(CLI::App& wallet, const char* name, const char* help, const char* sum) {
  const auto [verb, order] = add_entry(wallet, name, help, true, false);
  order.operation = "pay";
  verb.add_option_function<std::string>(
          "amount",
          [&details = order.details, sum](const std::string& text) { details[sum] = text; },
          "Such as 12.50")
      ->required(sum != std::string_view("waived"));
  add_detail(verb, order, "value_date", "Its day, if that is not today");
  return {verb, order};
}

void add_servicing(CLI::App& wallet) {
  const EntryVerb apply = add_payback(wallet, "apply-credit",
                                      "As a bank, pay loans with a line's credit", "from_credit");
  add_loan_names(apply.verb, apply.order);
  add_payback(wallet, "wire-back", "As a bank, record that credit is wired back", "wired_back");

  const EntryVerb waive = add_payback(
      wallet, "waive", "As a bank, forgive a loan's fee, interest and principal in turn", "waived");
  add_loan_names(waive.verb, waive.order);
  for (const std::string part : {"interest", "fees"}) {
    waive.verb.add_option_function<std::string>(
        "--" + part,
        [&details = waive.order.details, part](const std::string& text) {
          details["waived_" + part] = text;
        },
        "In place of the amount: forgive only so much of its " + part);
  }

  const auto [verb, order] = add_entry(
      wallet, "reprice", "As a bank, change the rate of one open loan, or of all", true, false);
  add_detail(verb, order, "new_rate", "Percent a year, such as 6.5")->required();
  add_detail(verb, order, "value_date", "The first day at that rate")->required();
  add_loan_names(verb, order);
}

// It is no option of `accept`, which fails unless its caller is to wire.
void add_opening(CLI::App& wallet) {
  const auto [verb, order] =
      add_entry(wallet, "open-loan", "As a bank, accept a payment that another system has paid out",
                false, false);
  order.operation = "accept";
  order.details["opening"] = true;
  verb.get_option("ref")->description("The payment's id");
  add_detail(verb, order, "value_date", "The day from which its interest is unpaid")->required();
}

}  // namespace

void add_loan_names(CLI::App& verb, Order& order) {
  const auto add = [&](const std::string& name, const std::string& help) {
    const auto set = [&details = order.details, name](const std::vector<std::string>& all) {
      all.size() == 1 ? details[name] = all.front() : details[name + "s"] = all;
    };
    verb.add_option_function<std::vector<std::string>>("--" + name, set,
                                                       help + "; a payback may name several")
        ->allow_extra_args(false);
  };
  add("loan", "The loan's id, as `loans` lists it");
  add("invoice", "Or else the reference of its payment");
}

void add_loan_verbs(CLI::App& wallet) {
  add_loan_lists(wallet);
  add_journal(wallet);
  add_repay_unasked(wallet);
  add_terms(wallet);
  add_corrections(wallet);
  add_servicing(wallet);
  add_opening(wallet);
}

}  // namespace pledger::cli
