// `pledger wallet history`.
#include <fmt/format.h>

#include "cli/verbs.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

void print_history(const json& page) {
  for (const json& entry : page["entries"]) {
    fmt::print("{}  {}\n", text_of(entry, "time"), describe(entry));
  }
  if (!page["next_before"].is_null()) {
    fmt::print("For older entries, add --before {}\n", text_of(page, "next_before"));
  }
}

void print_last_known(const nlohmann::json& known) {
  fmt::print("Last known, as of {}. Anything that has happened since is missing.\n",
             text_of(known["as_of"], "time"));
  if (known["entries"].empty()) return;
  for (const char* name : {"limit", "drawn", "cash"}) {
    fmt::print("{:<10}{:>20}\n", name, text_of(known["entries"][0]["balances"], name));
  }
  for (const auto& entry : known["entries"])
    fmt::print("{} {}\n", text_of(entry, "time"), describe(entry));
}

}  // namespace

void add_history_verb(CLI::App& wallet) {
  on_call(*wallet.add_subcommand(
              "last-known", "Show the balances and latest entries as of the wallet's last seal"),
          [](const Caller& caller) {
            return caller.print(caller.api.get("/v1/history/last-known"), print_last_known);
          });
  auto query = std::make_shared<Query>();
  CLI::App* verb = wallet.add_subcommand("history", "Search the history, newest first");
  add_parameter(*verb, *query, "search", "Part of a reference, a clerk or a counterparty");
  add_parameter(*verb, *query, "operation", "Such as draw");
  add_parameter(*verb, *query, "status", "committed, refused or rejected");
  add_period(*verb, *query);
  add_parameter(*verb, *query, "limit", "How many entries; 50 by default");
  add_parameter(*verb, *query, "before", "Where the last page ended");
  on_call(*verb, [query](const Caller& caller) {
    return caller.print(caller.api.get(target("/v1/history", *query)), print_history);
  });
}

}  // namespace pledger::cli
