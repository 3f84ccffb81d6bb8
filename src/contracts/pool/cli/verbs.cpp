// `pledger wallet draw` and its like, `balances` and `statement`.
#include "contracts/pool/cli/verbs.h"

#include <fmt/format.h>

#include "contracts/list.h"
#include "service/cli/request_verbs.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

Result<json> get_report(const Caller& caller, const char* path, const Query& query) {
  Result<json> report = caller.api.get(target(path, query));
  if (report && !report->value("complete", true)) {
    fmt::print(stderr, "warning: that time has not come, so these are the figures of {}\n",
               text_of(*report, "until"));
  }
  return report;
}

void add_balances(CLI::App& wallet) {
  auto query = std::make_shared<Query>();
  CLI::App* verb = wallet.add_subcommand("balances", "Show the party's balances");
  add_until(*verb, *query);
  on_call(*verb, [query](const Caller& caller) {
    return caller.print(get_report(caller, "/v1/balances", *query), [](const json& balances) {
      for (const char* name : {"limit", "drawn", "available", "in_flight", "cash"}) {
        if (balances.contains(name)) fmt::print("{:<10}{:>20}\n", name, text_of(balances, name));
      }
      for (const char* part : {"room", "cash"}) {
        const std::string kept = text_of(balances, fmt::format("reserved_{}", part).c_str());
        if (!kept.empty() && kept != "0.00")
          fmt::print("{:<10}{:>20} of {}\n", "reserved", kept, part);
      }
    });
  });
}

void add_statement(CLI::App& wallet) {
  auto query = std::make_shared<Query>();
  CLI::App* verb = wallet.add_subcommand("statement", "Print a period's statement, as CSV or JSON");
  add_period(*verb, *query);
  add_parameter(*verb, *query, "member", "That of the line with this member");
  add_parameter(*verb, *query, "side", "Of a line between banks: lent, or borrowed");
  on_call(*verb, [query](const Caller& caller) {
    (*query)["format"] = caller.wants_json ? "json" : "csv";
    const bool is_of_line = !(*query)["member"].empty();
    return print_reply(caller, is_of_line ? "/v1/lines/statement" : "/v1/statement", *query);
  });
}

void add_pay(CLI::App& wallet) {
  const auto [verb, order] = add_entry(wallet, "pay", "Move cash to or from a bank", true);
  verb.get_option("amount")->required(false)->description(
      "Such as 1250.50. Of a payback, the principal");
  add_detail(verb, order, "due", "To a bank: when the loan falls due, such as 2027-04-08");
  add_detail(
      verb, order, "wired",
      "In place of a payback's amount: the sum, which pays fees, interest and then principal");
  add_detail(verb, order, "interest", "What a payback's wire paid beside its amount");
  add_detail(verb, order, "fees", "Likewise");
  add_detail(verb, order, "value_date", "The day on which a payback's wire came");
  add_loan_names(verb, order);
  verb.add_flag_callback(
      "--hold-surplus", [&details = order.details] { details["hold_surplus"] = true; },
      "Hold what the wire does not pay as the line's credit. It then pays no loan that it does not "
      "name, if it names any");
}

}  // namespace

Result<> print_reply(const Caller& caller, const char* path, const Query& query) {
  return caller.api.call_for_text("GET", target(path, query), {}).map([](const Bytes& text) {
    fmt::print("{}", as_text(text));
  });
}

Query& add_list(CLI::App& verb, const char* path, void (*for_people)(const json&)) {
  auto query = std::make_shared<Query>();
  verb.add_flag_callback("--csv", [query] { (*query)["format"] = "csv"; }, "Print CSV");
  on_call(verb, [=](const Caller& caller) {
    if (query->contains("format")) return print_reply(caller, path, *query);
    return caller.print(get_report(caller, path, *query), for_people);
  });
  return *query;
}

void add_until(CLI::App& verb, Query& query) {
  add_parameter(verb, query, "until",
                "As it stood just before 2027-02-01 (in UTC), or 2027-02-01T00:00:00+01:00");
}

}  // namespace pledger::cli

void pledger::pool::add_verbs(CLI::App& app) {
  using namespace cli;
  CLI::App& wallet = *app.get_subcommand("wallet");
  add_entry(wallet, "draw", "Draw on the party's limit", false);
  add_entry(wallet, "repay", "Repay what was drawn", false);
  add_entry(wallet, "grant", "As a bank, grant a member more limit", true);
  add_entry(wallet, "release", "Give unused limit back to a bank", true);
  add_pay(wallet);
  add_line_verbs(wallet);
  add_loan_verbs(wallet);
  add_account_verbs(wallet);
  add_wire_verbs(wallet);
  add_bank_file_verbs(wallet);
  add_balances(wallet);
  add_statement(wallet);
  add_import_verb(app);
}
