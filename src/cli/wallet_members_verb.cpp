// `pledger wallet members`.
#include <fmt/format.h>

#include "cli/verbs.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

void print_members(const nlohmann::json& page) {
  for (const nlohmann::json& member : page["members"]) {
    fmt::print("{:<8}  {}", text_of(member, "role"), text_of(member, "name"));
    for (const char* bar : {"suspended", "locked", "retired"}) {
      if (member[bar] == true) fmt::print(", {}", bar);
    }
    fmt::print("\n");
  }
  if (page["members"].empty()) fmt::print("No member matches.\n");
  if (!page["next_after"].is_null()) {
    fmt::print("For more, add --after {}\n", text_of(page, "next_after"));
  }
}

}  // namespace

void add_members_verb(CLI::App& wallet) {
  auto query = std::make_shared<Query>();
  CLI::App* verb = wallet.add_subcommand("members", "Search the members, in order of admission");
  add_parameter(*verb, *query, "search", "Part of a name");
  add_parameter(*verb, *query, "role", "bank or exporter");
  add_parameter(*verb, *query, "limit", "How many members; 50 by default");
  add_parameter(*verb, *query, "after", "Where the last page ended");
  on_call(*verb, [query](const Caller& caller) {
    if ((*query)["limit"].empty()) (*query)["limit"] = "50";
    return caller.print(caller.api.get(target("/v1/members", *query)), print_members);
  });
}

}  // namespace pledger::cli
