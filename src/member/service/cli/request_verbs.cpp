#include "service/cli/request_verbs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace pledger::cli {
namespace {

using nlohmann::json;

Result<> enter(const Caller& caller, const Order& order) {
  return report(caller, post_and_wait(caller, "/v1/requests", order.entry()));
}

void add_ref(CLI::App& verb, Order& order) {
  verb.add_option("ref", order.ref, "Your own name for it, such as an invoice number")->required();
}

bool is_for_hub(const json& request) {
  return request.value(json::json_pointer("/wire/by"), "") == "hub";
}

// Whoever sees an acceptance succeed wires the money, unless it opens a loan of another system.
bool is_not_callers_to_wire(const json& request) {
  return request["operation"] == "accept" && request["status"] == "committed" &&
         request.value(json::json_pointer("/wire/by"), "") != "you" && !is_for_hub(request) &&
         !request.contains(json::json_pointer("/details/opening"));
}

// Every verb for requests ends here, with the code of the first that is no success.
Result<> conclude(const std::vector<json>& requests) {
  std::vector<std::string> taken;
  for (const json& request : requests) {
    const std::string ref = text_of(request, "ref");
    if (request.value("conflict", false)) return fail("conflict", ref + " was decided otherwise");
    if (!is_not_callers_to_wire(request)) continue;
    const std::string clerk = text_of(request, "entered_by");
    taken.push_back(ref + " by " + (clerk.empty() ? "another copy of the wallet" : clerk));
  }
  if (!taken.empty()) {
    return fail("conflict", fmt::format("the wallet does not name you to wire the acceptance of {}",
                                        fmt::join(taken, ", ")));
  }
  for (const json& request : requests) {
    const std::string status = text_of(request, "status");
    if (status == "refused" || status == "rejected" || request.contains("undone")) {
      throw CLI::RuntimeError(kExitRefused);
    }
    if (status != "committed") throw CLI::RuntimeError(kExitNotFinal);
  }
  if (std::ranges::any_of(requests, is_for_hub)) throw CLI::RuntimeError(kExitForHub);
  return {};
}

}  // namespace

json Order::content() const {
  return {{"operation", operation},
          {"ref", ref},
          {"amount", amount.empty() ? json() : json(amount)},
          {"counterparty", counterparty.empty() ? json() : json(counterparty)}};
}

json Order::entry() const {
  json body = content();
  body["try_again"] = try_again;
  if (!details.empty()) body["details"] = details;
  if (is_different) body["different"] = true;
  return body;
}

Result<json> post_and_wait(const Caller& caller, const std::string& path, const json& body) {
  std::string last_delay;
  const auto on_delay = [&](std::string_view why) {
    if (std::exchange(last_delay, why) != why) fmt::print(stderr, "still pending: {}\n", why);
  };
  return caller.api.enter(body, on_delay, path);
}

Result<> report(const Caller& caller, const Result<json>& request) {
  PLEDGER_TRY(request);
  return report_all(caller, *request, std::vector<json>(1, *request));
}

Result<> report_all(const Caller& caller, const json& reply, const std::vector<json>& requests) {
  PLEDGER_TRY(caller.print(reply, [&](const json&) {
    for (const json& request : requests) fmt::print("{}\n", describe(request));
  }));
  return conclude(requests);
}

void add_content(CLI::App& verb, Order& order) {
  add_ref(verb, order);
  verb.add_option("amount", order.amount, "Such as 1250.50")->required();
}

CLI::Option* add_detail(CLI::App& verb, Order& order, const std::string& name, const char* help) {
  std::string option = "--" + name;
  std::ranges::replace(option, '_', '-');
  return verb.add_option_function<std::string>(
      option, [&order, name](const std::string& value) { order.details[name] = value; }, help);
}

void add_try_again(CLI::App& verb, bool& try_again) {
  verb.add_flag("--try-again", try_again,
                "Ask afresh for a request that was refused, rejected or undone");
  verb.footer(
      "Exits 0 if it committed, 2 if it was refused, rejected or undone, as a returned payment is, "
      "and 3 if it awaits approval.");
}

void add_different(CLI::App& verb, bool& is_different) {
  verb.add_flag("--different", is_different,
                "It is new, though another's reference is nearly the same");
}

void add_entry_flags(CLI::App& verb, Order& order) {
  add_try_again(verb, order.try_again);
  add_different(verb, order.is_different);
}

EntryVerb add_entry(CLI::App& parent, const char* operation, const char* help,
                    bool has_counterparty, bool has_amount) {
  auto order = std::make_shared<Order>(Order{.operation = operation});
  CLI::App* verb = parent.add_subcommand(operation, help);
  has_amount ? add_content(*verb, *order) : add_ref(*verb, *order);
  if (has_counterparty) verb->add_option("--to", order->counterparty, "The member")->required();
  add_entry_flags(*verb, *order);
  on_call(*verb, [order](const Caller& caller) { return enter(caller, *order); });
  return {*verb, *order};
}

}  // namespace pledger::cli
