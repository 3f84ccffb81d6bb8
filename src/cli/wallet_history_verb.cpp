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

}  // namespace

void add_history_verb(CLI::App& wallet) {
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
