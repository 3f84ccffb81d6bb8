// `pledger wallet draw` and its like, `balances` and `statement`.
#include "contracts/pool/cli/verbs.h"

#include <fmt/format.h>

#include "contracts/list.h"
#include "service/cli/request_verbs.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

void add_balances(CLI::App& wallet) {
  on_call(
      *wallet.add_subcommand("balances", "Show the party's balances"), [](const Caller& caller) {
        return caller.print(caller.api.get("/v1/balances"), [](const json& balances) {
          for (const char* name : {"limit", "drawn", "available", "in_flight", "cash"}) {
            fmt::print("{:<10}{:>20}\n", name, text_of(balances, name));
          }
          for (const char* part : {"room", "cash"}) {
            const std::string kept = text_of(balances, fmt::format("reserved_{}", part).c_str());
            if (kept != "0.00") fmt::print("{:<10}{:>20} of {}\n", "reserved", kept, part);
          }
        });
      });
}

void add_statement(CLI::App& wallet) {
  auto query = std::make_shared<Query>();
  CLI::App* verb = wallet.add_subcommand("statement", "Print a period's statement, as CSV or JSON");
  add_period(*verb, *query);
  on_call(*verb, [query](const Caller& caller) -> Result<> {
    (*query)["format"] = caller.wants_json ? "json" : "csv";
    return caller.api.call_for_text("GET", target("/v1/statement", *query), {})
        .map([](const Bytes& text) { fmt::print("{}", as_text(text)); });
  });
}

}  // namespace
}  // namespace pledger::cli

void pledger::pool::add_verbs(CLI::App& app) {
  using namespace cli;
  CLI::App& wallet = *app.get_subcommand("wallet");
  add_entry(wallet, "draw", "Draw on the party's limit", false);
  add_entry(wallet, "repay", "Repay what was drawn", false);
  add_entry(wallet, "grant", "As a bank, grant a member more limit", true);
  add_entry(wallet, "release", "Give unused limit back to a bank", true);
  add_entry(wallet, "pay", "Move cash to or from a bank", true);
  add_line_verbs(wallet);
  add_balances(wallet);
  add_statement(wallet);
  add_import_verb(app);
}
