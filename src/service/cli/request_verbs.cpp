#include "service/cli/request_verbs.h"

#include <fmt/format.h>

namespace pledger::cli {
namespace {

using nlohmann::json;

Result<> enter(const Caller& caller, const Order& order) {
  json body = order.content();
  body["try_again"] = order.try_again;
  return report(caller, post_and_wait(caller, "/v1/requests", body));
}

void add_ref(CLI::App& verb, Order& order) {
  verb.add_option("ref", order.ref, "Your own name for it, such as an invoice number")->required();
}

}  // namespace

json Order::content() const {
  return {{"operation", operation},
          {"ref", ref},
          {"amount", amount.empty() ? json() : json(amount)},
          {"counterparty", counterparty.empty() ? json() : json(counterparty)}};
}

Result<json> post_and_wait(const Caller& caller, const std::string& path, const json& body) {
  std::string last_delay;
  const auto on_delay = [&](std::string_view why) {
    if (std::exchange(last_delay, why) != why) fmt::print(stderr, "still pending: {}\n", why);
  };
  return caller.api.enter(body, on_delay, path);
}

Result<> report(const Caller& caller, const Result<json>& request) {
  PLEDGER_TRY(
      caller.print(request, [](const json& shown) { fmt::print("{}\n", describe(shown)); }));
  exit_unless_committed(*request);
  return {};
}

void exit_unless_committed(const json& request) {
  const std::string status = text_of(request, "status");
  if (status == "refused" || status == "rejected" || request.contains("undone")) {
    throw CLI::RuntimeError(kExitRefused);
  }
  if (status != "committed") throw CLI::RuntimeError(kExitNotFinal);
}

void add_content(CLI::App& verb, Order& order) {
  add_ref(verb, order);
  verb.add_option("amount", order.amount, "Such as 1250.50")->required();
}

void add_try_again(CLI::App& verb, bool& try_again) {
  verb.add_flag("--try-again", try_again,
                "Ask afresh for a request that was refused, rejected or undone");
  verb.footer(
      "Exits 0 if it committed, 2 if it was refused, rejected or undone, as a returned payment is, "
      "and 3 if it awaits approval.");
}

void add_entry(CLI::App& parent, const char* operation, const char* help, bool has_counterparty,
               bool has_amount) {
  auto order = std::make_shared<Order>(Order{.operation = operation});
  CLI::App* verb = parent.add_subcommand(operation, help);
  has_amount ? add_content(*verb, *order) : add_ref(*verb, *order);
  if (has_counterparty) verb->add_option("--to", order->counterparty, "The member")->required();
  add_try_again(*verb, order->try_again);
  on_call(*verb, [order](const Caller& caller) { return enter(caller, *order); });
}

}  // namespace pledger::cli
