#include "service/cli/request_verbs.h"

#include <fmt/format.h>

namespace pledger::cli {
namespace {

using nlohmann::json;

Result<> enter(const Caller& caller, const Order& order) {
  json body = order.content();
  body["try_again"] = order.try_again;
  std::string last_delay;
  return report(caller, caller.api.enter(body, [&](std::string_view why) {
    if (std::exchange(last_delay, why) != why) fmt::print(stderr, "still pending: {}\n", why);
  }));
}

}  // namespace

json Order::content() const {
  return {{"operation", operation},
          {"ref", ref},
          {"amount", amount},
          {"counterparty", counterparty.empty() ? json() : json(counterparty)}};
}

Result<> report(const Caller& caller, const Result<json>& request) {
  PLEDGER_TRY(
      caller.print(request, [](const json& shown) { fmt::print("{}\n", describe(shown)); }));
  const std::string status = text_of(*request, "status");
  if (status == "committed") return {};
  throw CLI::RuntimeError(status == "refused" || status == "rejected" ? kExitRefused
                                                                      : kExitNotFinal);
}

void add_content(CLI::App& verb, Order& order) {
  verb.add_option("ref", order.ref, "Your own name for it, such as an invoice number")->required();
  verb.add_option("amount", order.amount, "Such as 1250.50")->required();
}

void add_entry(CLI::App& parent, const char* operation, const char* help, bool has_counterparty) {
  auto order = std::make_shared<Order>(Order{.operation = operation});
  CLI::App* verb = parent.add_subcommand(operation, help);
  add_content(*verb, *order);
  if (has_counterparty) verb->add_option("--to", order->counterparty, "The member")->required();
  verb->add_flag("--try-again", order->try_again,
                 "Ask afresh for a request that was refused or rejected");
  verb->footer(
      "Exits 0 if it committed, 2 if it was refused or rejected, and 3 if it awaits approval.");
  on_call(*verb, [order](const Caller& caller) { return enter(caller, *order); });
}

}  // namespace pledger::cli
