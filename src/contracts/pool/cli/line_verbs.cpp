// `pledger wallet lines` and `payments`, and the verbs that answer a payment or change a line.
#include <fmt/format.h>

#include "contracts/pool/cli/verbs.h"
#include "service/cli/request_verbs.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

constexpr size_t kIdsAtOnce = 1'000;

void print_lines(const char* title, json lines, const json& totals) {
  if (lines.empty()) return;
  std::vector<const char*> columns{"limit", "paid_out", "awaiting", "cut", "available"};
  for (const char* rare : {"set_off", "reversing", "credit"}) {
    const auto has_any = [rare](const json& line) { return line.value(rare, "0.00") != "0.00"; };
    if (std::ranges::any_of(lines, has_any)) columns.push_back(rare);
  }
  if (!totals.is_null()) {
    columns.push_back("written_off");
    lines.emplace_back(totals)["member"] = "in all";
  }
  fmt::print("{:<24}", title);
  for (const char* column : columns) fmt::print(" {:>15}", column);
  for (const json& line : lines) {
    fmt::print("\n{:<24}", text_of(line, "member"));
    for (const char* column : columns) fmt::print(" {:>15}", text_of(line, column));
    if (line.value("stopped", false)) fmt::print("  stopped");
    if (line.value("expired", false)) fmt::print("  expired");
    if (line.contains("terms")) fmt::print("  at {}%", text_of(line["terms"], "rate"));
  }
  fmt::print("\n");
}

void add_lines(CLI::App& wallet) {
  CLI::App* verb = wallet.add_subcommand("lines", "Show the lines that the party gives and has");
  Query& query = add_list(*verb, "/v1/lines", [](const json& book) {
    print_lines("lent to", book["lines"], book["totals"]);
    print_lines("borrowed from", book["borrowed"], json());
    if (book["lines"].empty() && book["borrowed"].empty()) fmt::print("no lines\n");
  });
  add_parameter(*verb, query, "search", "Of those lent, only to members whose name has this text");
  add_parameter(*verb, query, "limit", "Of those lent, at most this many, by name");
  add_parameter(*verb, query, "offset", "Leave out this many of them first");
  add_until(*verb, query);
}

Result<json> read_payments(const Caller& caller, Query query, size_t most) {
  json all = json::array();
  while (true) {
    query["limit"] = std::to_string(std::min(kIdsAtOnce, most - all.size()));
    auto page = caller.api.get(target("/v1/payments", query));
    PLEDGER_TRY(page);
    std::ranges::move((*page)["payments"], std::back_inserter(all));
    query["before"] = text_of(*page, "next_before");
    if (!query["before"].empty() && all.size() < most) continue;
    (*page)["payments"] = std::move(all);
    return page;
  }
}

void print_payments(const json& list) {
  for (const json& one : list["payments"]) {
    const std::string reason = text_of(one, "reason");
    fmt::print("{} {} {} from {} to {}{}: {}{}\n", text_of(one, "id"), text_of(one, "ref"),
               text_of(one, "amount"), text_of(one, "from"), text_of(one, "to"),
               one.contains("due") ? ", due " + text_of(one, "due") : "", text_of(one, "status"),
               reason.empty() ? "" : " (" + reason + ")");
  }
  fmt::print("{} awaiting in all\n", text_of(list, "awaiting"));
}

void add_payments(CLI::App& wallet) {
  struct Options {
    Query query;
    size_t most = SIZE_MAX;
    bool is_csv = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App* verb = wallet.add_subcommand("payments", "List payments to banks, the newest first");
  add_parameter(*verb, options->query, "status", "awaiting, returning, accepted or returned");
  add_parameter(*verb, options->query, "member", "Only those from or to this member");
  add_parameter(*verb, options->query, "search", "Only those whose reference has this text");
  add_parameter(*verb, options->query, "direction", "received, as a bank does by default, or sent");
  CLI::Option* csv = verb->add_flag("--csv", options->is_csv, "Print CSV");
  verb->add_option("--limit", options->most, "The most to list; by default, all")->excludes(csv);
  on_call(*verb, [options](const Caller& caller) {
    if (options->is_csv) {
      options->query["format"] = "csv";
      return print_reply(caller, "/v1/payments", options->query);
    }
    return caller.print(read_payments(caller, options->query, options->most), print_payments);
  });
}

void add_answer(CLI::App& wallet, const std::string& name, const char* help) {
  auto body = std::make_shared<std::pair<std::vector<std::string>, Order>>();
  CLI::App* verb = wallet.add_subcommand(name, help);
  verb->add_option("id", body->first, "As `payments` lists it")
      ->required()
      ->expected(1, kIdsAtOnce);
  add_try_again(*verb, body->second.try_again);
  if (name == "accept")
    add_detail(*verb, body->second, "value_date", "The day of the wire, if it is not today");
  on_call(*verb, [body, name](const Caller& caller) -> Result<> {
    json stated = body->second.details;
    stated.update({{"ids", body->first}, {"try_again", body->second.try_again}});
    return post_and_wait(caller, "/v1/payments/" + name, stated).and_then([&](const json& reply) {
      return report_all(caller, reply, reply["requests"]);
    });
  });
}

void add_draw_and_pay(CLI::App& wallet) {
  auto order = std::make_shared<Order>();
  CLI::App* verb = wallet.add_subcommand("draw-and-pay", "Draw, and ask a bank for the money");
  add_content(*verb, *order);
  verb->add_option("--to", order->counterparty, "The bank")->required();
  add_detail(*verb, *order, "due", "When the loan falls due, such as 2027-04-08");
  add_entry_flags(*verb, *order);
  on_call(*verb, [order](const Caller& caller) {
    json body = order->entry();
    body.erase("operation");
    return post_and_wait(caller, "/v1/draw-and-pay", body).and_then([&](const json& reply) {
      std::vector<json> requests{reply["draw"]};
      if (!reply["pay"].is_null()) requests.push_back(reply["pay"]);
      return report_all(caller, reply, requests);
    });
  });
}

}  // namespace

void add_line_verbs(CLI::App& wallet) {
  add_draw_and_pay(wallet);
  add_lines(wallet);
  add_payments(wallet);
  add_answer(wallet, "accept", "As a bank, accept payments; wire only those that it tells you to");
  add_answer(wallet, "return", "As a bank, send payments back");
  add_entry(wallet, "stop", "As a bank, return every payment on a member's line", true, false);
  add_entry(wallet, "resume", "As a bank, end a stop", true, false);
  add_entry(wallet, "cut", "As a bank, call back a part of a member's limit", true);
  const auto [verb, order] =
      add_entry(wallet, "write-off", "As a bank, record a loss on a member's line", true);
  verb.get_option("amount")->required(false)->description("Leave it out if you name a loan");
  add_loan_names(verb, order);
}

}  // namespace pledger::cli
