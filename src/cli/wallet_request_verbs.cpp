// `pledger wallet draw` and its like, and the second clerk's verbs.
#include <fmt/format.h>

#include "cli/wallet_calls.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

struct Order {
  std::string operation;
  std::string ref;
  std::string amount;
  std::string counterparty;
  bool try_again = false;

  json content() const {
    return {{"operation", operation},
            {"ref", ref},
            {"amount", amount},
            {"counterparty", counterparty.empty() ? json() : json(counterparty)}};
  }
};

// Scripts tell the answers apart by the exit code.
Result<> report(const Caller& caller, const Result<json>& request) {
  PLEDGER_TRY(
      caller.print(request, [](const json& shown) { fmt::print("{}\n", describe(shown)); }));
  const std::string status = text_of(*request, "status");
  if (status == "committed") return {};
  throw CLI::RuntimeError(status == "refused" || status == "rejected" ? kExitRefused
                                                                      : kExitNotFinal);
}

Result<> enter(const Caller& caller, const Order& order) {
  json body = order.content();
  body["try_again"] = order.try_again;
  std::string last_delay;
  return report(caller, caller.api.enter(body, [&](std::string_view why) {
    if (std::exchange(last_delay, why) != why) fmt::print(stderr, "still pending: {}\n", why);
  }));
}

void add_content(CLI::App& verb, Order& order) {
  verb.add_option("ref", order.ref, "Your own name for it, such as an invoice number")->required();
  verb.add_option("amount", order.amount, "Such as 1250.50")->required();
}

void add_entry(CLI::App& wallet, const char* operation, const char* help, bool has_counterparty) {
  auto order = std::make_shared<Order>(Order{.operation = operation});
  CLI::App* verb = wallet.add_subcommand(operation, help);
  add_content(*verb, *order);
  if (has_counterparty) verb->add_option("--to", order->counterparty, "The member")->required();
  verb->add_flag("--try-again", order->try_again, "Ask afresh for a request that was refused");
  verb->footer("Exits 0 if it committed, 2 if it was refused, and 3 if it awaits approval.");
  on_call(*verb, [order](const Caller& caller) { return enter(caller, *order); });
}

void add_show(CLI::App& wallet) {
  auto order = std::make_shared<Order>();
  auto wait = std::make_shared<std::string>();
  CLI::App* verb = wallet.add_subcommand("show", "Show what became of a request");
  verb->add_option("operation", order->operation, "Such as draw")->required();
  verb->add_option("ref", order->ref, "Its reference")->required();
  verb->add_option("--wait", *wait, "Seconds to wait for a final answer, 60 at most");
  on_call(*verb, [order, wait](const Caller& caller) {
    return report(caller,
                  caller.api.get(service::with_query(
                      "/v1/requests",
                      {{"operation", order->operation}, {"ref", order->ref}, {"wait", *wait}})));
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
  verb->add_option("--to", order->counterparty, "Its counterparty, if it has one");
  on_call(*verb, [order, decision](const Caller& caller) {
    return caller.print(caller.api.call("POST", "/v1/approvals/" + decision,
                                        {{"requests", json::array({order->content()})}}),
                        [](const json&) {});
  });
}

}  // namespace

void add_request_verbs(CLI::App& wallet) {
  add_entry(wallet, "draw", "Draw on the party's limit", false);
  add_entry(wallet, "repay", "Repay what was drawn", false);
  add_entry(wallet, "grant", "As a bank, grant a member more limit", true);
  add_entry(wallet, "release", "Give unused limit back to a bank", true);
  add_entry(wallet, "pay", "Move cash to or from a bank", true);
  add_show(wallet);
  add_approvals(wallet);
  add_decision(wallet, "approve", "Approve another clerk's request, restating it");
  add_decision(wallet, "reject", "Reject a request that awaits approval, or withdraw your own");
}

}  // namespace pledger::cli
