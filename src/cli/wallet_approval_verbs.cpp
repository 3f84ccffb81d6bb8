// `pledger wallet show`, and the second clerk's verbs.
#include <fmt/format.h>

#include "cli/verbs.h"
#include "document/reader.h"
#include "service/cli/request_verbs.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

void print_tries(const json& request) {
  for (json one : request.value("tries", json::array())) {
    one["ref"] = request["ref"];
    fmt::print("try {}: {}\n", text_of(one, "try"), describe(one));
  }
  if (request.contains("tries")) fmt::print("The reference's answer now: ");
}

void add_show(CLI::App& wallet) {
  auto order = std::make_shared<Order>();
  auto wait = std::make_shared<std::string>();
  CLI::App* verb = wallet.add_subcommand("show", "Show what became of a request");
  verb->add_option("operation", order->operation, "Such as draw")->required();
  verb->add_option("ref", order->ref, "Its reference")->required();
  verb->add_option("--wait", *wait, "Seconds to wait for a final answer, 60 at most");
  on_call(*verb, [order, wait](const Caller& caller) {
    const Result<json> request = caller.api.get(service::with_query(
        "/v1/requests", {{"operation", order->operation}, {"ref", order->ref}, {"wait", *wait}}));
    if (request && !caller.wants_json) print_tries(*request);
    return report(caller, request);
  });
}

void add_approvals(CLI::App& wallet) {
  CLI::App* verb = wallet.add_subcommand("approvals", "List the requests that await approval");
  on_call(*verb, [](const Caller& caller) {
    return caller.print(caller.api.get("/v1/approvals?limit=1000"), [](const json& list) {
      for (const json& request : list["requests"]) {
        fmt::print("{}, entered by {}\n", describe(request), text_of(request, "entered_by"));
      }
      fmt::print("{} in all\n", text_of(list, "count"));
    });
  });
}

void add_decision(CLI::App& wallet, const std::string& decision, const char* help) {
  auto order = std::make_shared<Order>();
  CLI::App* verb = wallet.add_subcommand(decision, help);
  verb->add_option("operation", order->operation, "Such as draw")->required();
  add_content(*verb, *order);
  verb->get_option("amount")->required(false)->description("Its amount, if it has one");
  verb->add_option("--to", order->counterparty, "Its counterparty, if it has one");
  auto details = std::make_shared<std::string>("{}");
  verb->add_option("--details", *details, "Its details as `approvals` lists them, if it has any");
  if (decision == "approve") add_different(*verb, order->is_different);
  on_call(*verb, [order, details, decision](const Caller& caller) -> Result<> {
    json restated = order->content();
    restated["details"] = document::parse_untrusted(*details);
    if (order->is_different) restated["different"] = true;
    const auto done = caller.api.call("POST", "/v1/approvals/" + decision,
                                      {{"requests", json::array({restated})}});
    PLEDGER_TRY(caller.print(done, [&](const json& answer) {
      if (decision == "approve")
        fmt::print("Approved. `pledger wallet show` gives its outcome.\n");
      else if (answer.value("final", true))
        fmt::print("Rejected.\n");
    }));
    if (done->value("final", true)) return {};
    fmt::print(stderr, "saved, but not final until the ledger has answered: see `wallet show`\n");
    throw CLI::RuntimeError(kExitNotFinal);
  });
}

}  // namespace

void add_approval_verbs(CLI::App& wallet) {
  add_show(wallet);
  add_approvals(wallet);
  add_decision(wallet, "approve", "Approve another clerk's request, restating it");
  add_decision(wallet, "reject", "Reject a request that awaits approval, or withdraw your own");
}

}  // namespace pledger::cli
