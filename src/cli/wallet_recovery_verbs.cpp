// Listing what a recovery of the ledger has lost, and going on.
#include <fmt/format.h>

#include "cli/verbs.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

// The wallet restarts itself after a recovery, which is just when this is asked.
Result<json> read_page(const Caller& caller, const std::string& query) {
  return caller.api.send_patiently({.method = "GET", .target = "/v1/recovery" + query}, {}, false)
      .and_then(service::read_response);
}

Result<json> read_losses(const Caller& caller, bool wants_all) {
  Result<json> whole = read_page(caller, wants_all ? "?after=0" : "");
  while (whole && !whole->at("next_after").is_null()) {
    const auto page = read_page(caller, "?after=" + whole->at("next_after").dump());
    PLEDGER_TRY(page);
    for (const char* list : {"lost", "moved"}) {
      for (const json& loss : page->at(list)) (*whole)[list].push_back(loss);
    }
    (*whole)["next_after"] = page->at("next_after");
  }
  return whole;
}

std::string fate_of(const json& loss) {
  const std::string kind = text_of(loss, "kind");
  if (loss.contains("new_receipt")) {
    return fmt::format("its receipt was {}, and is now {}", loss["receipt"]["position"].dump(),
                       loss["new_receipt"]["position"].dump());
  }
  if (kind == "transfer") return "was received";
  if (kind == "doubt") return "may have had an answer";
  if (kind == "dropped") return "is dropped, since it needs an act or a request that was lost";
  if (kind == "act") return "was enacted. THE BANKS MUST ENACT IT AGAIN";
  if (kind == "lock")
    return "its seed works again. LOCK IT AGAIN with `pledger member lock` at that seed's wallet";
  return fmt::format("was {}, receipt {}", text_of(loss, "was"),
                     loss["receipt"]["position"].dump());
}

void print_loss_list(std::string_view heading, const json& losses) {
  if (!losses.empty()) fmt::print("{}\n", heading);
  for (const json& loss : losses) {
    std::string line;
    for (const char* part : {"operation", "ref", "amount", "counterparty", "about", "entered_by"}) {
      if (const std::string text = text_of(loss, part); !text.empty()) line += " " + text;
    }
    fmt::print(" {}: {}{}\n", line, fate_of(loss),
               loss["may_have_been_wired"] == true ? ". FIND OUT WHETHER IT WAS WIRED" : "");
  }
}

bool has_losses(const json& recovery) {
  return !recovery["lost"].empty() || !recovery["moved"].empty();
}

void print_losses(const json& recovery) {
  fmt::print("The ledger is in epoch {}.\n", recovery["epoch"].dump());
  if (const json& seal = recovery["seal"]; !seal.is_null()) {
    fmt::print("This wallet has read up to seal {}.\n", seal["number"].dump());
  }
  if (recovery["checking"] == true) {
    return fmt::print("It is still holding its answers against the ledger. Ask again later.\n");
  }
  if (!has_losses(recovery)) return fmt::print("No lost answer awaits confirmation.\n");
  print_loss_list("The ledger has lost these:", recovery["lost"]);
  print_loss_list("The ledger has these in another place:", recovery["moved"]);
}

Result<> confirm_recovery(const Caller& caller, bool is_sure) {
  Result<json> recovery = read_losses(caller, /*wants_all=*/false);
  PLEDGER_TRY(recovery);
  if (is_sure) {
    PLEDGER_TRY(caller.api.call("POST", "/v1/recovery/confirm", {{"last", recovery->at("last")}}));
    (*recovery)["stopped"] = false;
  }
  return caller.print(recovery, [&](const json& shown) {
    print_losses(shown);
    if (shown["checking"] == true || !has_losses(shown)) return;
    fmt::print("{}\n", is_sure ? "Confirmed. The wallet now asks for its lost requests again."
                               : "Correct your own books, then confirm with --yes.");
  });
}

}  // namespace

void add_wallet_recovery_verbs(CLI::App& wallet) {
  auto wants_all = std::make_shared<bool>();
  CLI::App* list = wallet.add_subcommand("recovery", "List what a recovery of the ledger has lost");
  list->add_flag("--all", *wants_all, "Also the losses that have been confirmed");
  on_call(*list, [wants_all](const Caller& caller) {
    return caller.print(read_losses(caller, *wants_all), print_losses);
  });

  auto is_sure = std::make_shared<bool>();
  CLI::App* confirm =
      wallet.add_subcommand("confirm-recovery", "Go on after a recovery that lost answers");
  confirm->add_flag("--yes", *is_sure, "Take requests again, and ask for the lost ones again");
  on_call(*confirm, [is_sure](const Caller& caller) { return confirm_recovery(caller, *is_sure); });
}

}  // namespace pledger::cli
