// `pledger wallet bank-file` and `bank-entries`.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "contracts/pool/cli/hub_calls.h"
#include "contracts/pool/cli/verbs.h"
#include "service/cli/document_files.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

std::string item_in_words(const json& movement, const json& status) {
  std::vector<std::string> words;
  const auto add = [&](const json& from, std::initializer_list<const char*> names) {
    for (const char* name : names) {
      const json& value = from[name];
      if (!value.empty()) words.push_back(text_of(from, name));
    }
  };
  if (movement.is_null()) {
    add(status, {"code", "scope", "reasons", "remark"});
    add(status["ids"], {"message", "end_to_end"});
  } else {
    add(movement,
        {"value_date", "direction", "amount", "currency", "party", "party_account", "remittance"});
    for (const json& invoice : movement["invoices"]) add(invoice, {"names", "amount"});
    add(movement["ids"], {"end_to_end"});
    if (movement["booked"] == false) words.emplace_back("(pending)");
    if (movement["reversal"] == true) words.emplace_back("(reversal)");
  }
  return harmless(absl::StrJoin(words, " "));
}

void print_bank_file(const json& file) {
  if (file["items"].is_array()) {
    for (const json& item : file["items"])
      fmt::print("{}\n",
                 item_in_words(item.value("movement", json()), item.value("status", json())));
    return;
  }
  fmt::print("{}: {} items", text_of(file, "kind"), text_of(file, "items"));
  json counts = file;
  counts["awaiting approval"] = file.value("awaiting_approval", 0);
  counts["booked"] = file.value("booked", 0) - file.value("awaiting_approval", 0);
  for (const char* count :
       {"confirmed", "booked", "awaiting approval", "rejected", "noted", "repeated", "waiting"}) {
    if (counts[count] != 0) fmt::print(", {} {}", text_of(counts, count), count);
  }
  fmt::print("\n");
}

void add_bank_file(CLI::App& wallet) {
  auto files = std::make_shared<Paths>();
  auto is_preview = std::make_shared<bool>(false);
  CLI::App& verb = *wallet.add_subcommand("bank-file", "Read camt.053, camt.054 or pain.002 files");
  verb.add_option("files", *files, "In the order in which the bank sent them")->required();
  verb.add_flag("--preview", *is_preview, "Only show what they say");
  on_call(verb, [files, is_preview](const Caller& caller) {
    const char* path = *is_preview ? "/v1/bank-file-previews" : "/v1/bank-files";
    const auto send = [&](const std::filesystem::path& file) {
      const Result<json> reply = read_file(file).and_then([&](Bytes&& body) {
        return send_for_hub(caller, "POST", path, std::move(body), "application/xml");
      });
      return caller.print(reply, print_bank_file).map([] { return true; });
    };
    return read_each(*files, send).map([](const auto&) {});
  });
}

void print_bank_entry(const json& one) {
  fmt::print("{} {}: {}.{}\n", text_of(one, "id"), item_in_words(one["movement"], one["rejection"]),
             text_of(one, "status"),
             one["reason"].is_null() ? "" : " " + harmless(text_of(one["reason"], "message")));
  for (const json& payback : one["paybacks"]) fmt::print("  {}\n", describe(payback));
}

void print_bank_entries(const json& list) {
  std::ranges::for_each(list["entries"], print_bank_entry);
  if (list["entries"].empty()) fmt::print("no entries\n");
}

void add_book(CLI::App& entries) {
  auto order = std::make_shared<Order>();
  auto after = std::make_shared<size_t>(0);
  CLI::App& verb = *entries.add_subcommand("book", "Book a credit as a payback");
  verb.add_option("id", order->ref, "The entry's")->required();
  verb.add_option("--to", order->counterparty, "The borrower who paid it")->required();
  verb.add_option("--amount", order->amount, "If it is only a part of the credit");
  verb.add_option("--after", *after, "How many paybacks the credit has already");
  add_detail(verb, *order, "value_date", "If it is not the statement's");
  add_loan_names(verb, *order);
  on_call(verb, [order, after](const Caller& caller) -> Result<> {
    const Result<json> entry = look_up_in_hub(caller, "/v1/bank-entries", order->ref);
    PLEDGER_TRY(entry);
    const json whole = entry->value("/movement/amount"_json_pointer, "0");
    const json part{{"member", order->counterparty},
                    {"amount", order->amount.empty() ? whole : json(order->amount)},
                    {"details", order->details}};
    const std::string path = "/v1/bank-entries/" + text_of(*entry, "id");
    const Result<json> booked =
        ask_hub(caller, "POST", path + "/book",
                {{"parts", json::array({part})}, {"after_paybacks", *after}});
    PLEDGER_TRY(booked);
    Result<json> payback = (*booked)["paybacks"].at(*after);
    const Query query{{"operation", "pay"}, {"ref", text_of(*payback, "ref")}, {"wait", "30"}};
    while (payback && (*payback)["status"] == "pending" && !caller.api.waits_in_vain({}))
      payback = ask_hub(caller, "GET", target("/v1/requests", query));
    return report(caller, payback);
  });
}

void add_bank_entries(CLI::App& wallet) {
  CLI::App& entries = *wallet.add_subcommand("bank-entries", "What the bank's files have said");
  entries.require_subcommand(1);
  list_by_status(*entries.add_subcommand("list", "Show them, the newest first"), "/v1/bank-entries",
                 "entries", "waiting, booking, booked, matched or dismissed", print_bank_entries);
  add_book(entries);
  auto ids = std::make_shared<std::vector<std::string>>();
  CLI::App& dismiss = *entries.add_subcommand("dismiss", "Say that the wallet need not book these");
  dismiss.add_option("ids", *ids, "The entries'")->required();
  on_call(dismiss, [ids](const Caller& caller) {
    return caller.print(ask_hub(caller, "POST", "/v1/bank-entries/dismiss", {{"ids", *ids}}),
                        print_bank_entries);
  });
}

}  // namespace

void add_bank_file_verbs(CLI::App& wallet) {
  add_bank_file(wallet);
  add_bank_entries(wallet);
}

}  // namespace pledger::cli
