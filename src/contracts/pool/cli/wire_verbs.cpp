// `pledger wallet wires`.
#include <fmt/format.h>

#include "base/files.h"
#include "contracts/pool/cli/hub_calls.h"
#include "contracts/pool/cli/verbs.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

void print_wire_orders(const json& list) {
  for (const json& one : list["orders"]) {
    std::string line =
        fmt::format("{} {} {} to {} for {}: {}.", text_of(one, "id"), text_of(one, "payment"),
                    text_of(one, "amount"), text_of(one, "member"), text_of(one, "ref"),
                    text_of(one, "status"));
    if (!one["message"].is_null()) line += " " + text_of(one, "message");
    if (!one["attention"].is_null()) line += " " + text_of(one["attention"], "message");
    fmt::print("{}\n", harmless(line));
  }
  if (list["orders"].empty()) fmt::print("no wire orders\n");
}

void add_take(CLI::App& wires) {
  auto ref = std::make_shared<std::string>();
  auto out = std::make_shared<std::filesystem::path>();
  CLI::App& take = *wires.add_subcommand("take", "As the hub, take the ready orders as pain.001");
  take.add_option("ref", *ref, "Your own name for the file. The same name gives the same file")
      ->required();
  take.add_option("--out", *out, "Where to save it. Nothing is saved if no order is ready")
      ->required();
  on_call(take, [ref, out](const Caller& caller) -> Result<> {
    Result<json> file = ask_hub(caller, "POST", "/v1/wire-files", {{"ref", *ref}});
    PLEDGER_TRY(file);
    if (const std::string xml = text_of(*file, "xml"); !xml.empty()) {
      PLEDGER_TRY(write_file(*out, as_bytes(xml), Access::owner_only).map_error([](Error error) {
        error.message += ". The orders are taken, so run this again with the same reference";
        return error;
      }));
    }
    file->erase("xml");
    return caller.print(file, [](const json& taken) {
      fmt::print("{}: {} orders, {} in all\n", text_of(taken, "ref"), text_of(taken, "count"),
                 text_of(taken, "total"));
    });
  });
}

// A command may be run again long after, so it goes by what the order's status was for its user.
void add_resolve(CLI::App& wires) {
  struct Options {
    std::string finding;
    std::vector<std::string> ids;
    std::string status = "unknown";
  };
  auto options = std::make_shared<Options>();
  CLI::App& verb = *wires.add_subcommand("resolve", "As an administrator, settle orders in doubt");
  verb.add_option("as", options->finding,
                  "wired, not_wired, or send to give them to the hub afresh")
      ->required();
  verb.add_option("ids", options->ids, "Of the orders or their payments")->required();
  verb.add_option("--status", options->status, "The status that they have now")
      ->capture_default_str();
  on_call(verb, [options](const Caller& caller) -> Result<> {
    json orders = json::array();
    for (const std::string& id : options->ids) {
      const Result<json> order = look_up_in_hub(caller, "/v1/wires", id);
      PLEDGER_TRY(order);
      if (const std::string status = text_of(*order, "status"); status != options->status) {
        return fail("conflict", fmt::format("{0} is {1}, so nothing was changed. If you mean it "
                                            "all the same, add --status {1}",
                                            id, status));
      }
      orders.push_back({{"id", (*order)["id"]}, {"revision", (*order)["revision"]}});
    }
    const json body{{"as", options->finding}, {"orders", orders}};
    return print_change(caller, ask_hub(caller, "POST", "/v1/wires/resolve", body),
                        print_wire_orders);
  });
}

}  // namespace

void add_wire_verbs(CLI::App& wallet) {
  CLI::App& wires = *wallet.add_subcommand("wires", "The orders for a bank's payment hub");
  wires.require_subcommand(1);
  list_by_status(*wires.add_subcommand("list", "Show them, the newest first"), "/v1/wires",
                 "orders", "ready, sent, confirmed, rejected, unknown or cancelled",
                 print_wire_orders);
  add_take(wires);
  add_resolve(wires);
}

}  // namespace pledger::cli
