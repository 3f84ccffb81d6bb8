// `pledger wallet balances`, `history` and `statement`.
#include <fmt/format.h>

#include "cli/wallet_calls.h"

namespace pledger::cli {
namespace {

using nlohmann::json;
using Query = std::map<std::string, std::string>;

void add_parameter(CLI::App& verb, Query& query, const std::string& name, const char* help) {
  verb.add_option("--" + name, query[name], help);
}

void add_period(CLI::App& verb, Query& query) {
  add_parameter(verb, query, "from",
                "The start: 2027-01-01 (in UTC), or 2027-01-01T09:00:00+01:00");
  add_parameter(verb, query, "until", "The end, which is not included");
}

std::string target(const char* path, const Query& query) {
  return service::with_query(path, {query.begin(), query.end()});
}

void add_balances(CLI::App& wallet) {
  on_call(*wallet.add_subcommand("balances", "Show the party's balances"),
          [](const Caller& caller) {
            return caller.print(caller.api.get("/v1/balances"), [](const json& balances) {
              for (const char* name : {"limit", "drawn", "available", "in_flight", "cash"}) {
                fmt::print("{:<10}{:>20}\n", name, text_of(balances, name));
              }
            });
          });
}

void print_history(const json& page) {
  for (const json& entry : page["entries"]) {
    fmt::print("{}  {}\n", text_of(entry, "time"), describe(entry));
  }
  if (!page["next_before"].is_null()) {
    fmt::print("For older entries, add --before {}\n", text_of(page, "next_before"));
  }
}

void add_history(CLI::App& wallet) {
  auto query = std::make_shared<Query>();
  CLI::App* verb = wallet.add_subcommand("history", "Search the history, newest first");
  add_parameter(*verb, *query, "search", "Part of a reference, a clerk or a counterparty");
  add_parameter(*verb, *query, "operation", "Such as draw");
  add_parameter(*verb, *query, "status", "committed or refused");
  add_period(*verb, *query);
  add_parameter(*verb, *query, "limit", "How many entries; 50 by default");
  add_parameter(*verb, *query, "before", "Where the last page ended");
  on_call(*verb, [query](const Caller& caller) {
    return caller.print(caller.api.get(target("/v1/history", *query)), print_history);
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

void add_report_verbs(CLI::App& wallet) {
  add_balances(wallet);
  add_history(wallet);
  add_statement(wallet);
}

}  // namespace pledger::cli
