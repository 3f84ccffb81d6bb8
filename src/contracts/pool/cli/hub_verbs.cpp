// `pledger wallet hub`, `accounts`, `wires`, `bank-file` and `bank-entries`.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "contracts/pool/cli/verbs.h"
#include "iso20022/account.h"
#include "service/cli/document_files.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

// Every call of the hub's may be sent twice, so each waits out a restart or a takeover.
Result<json> send_for_hub(const Caller& caller, std::string method, std::string path, Bytes body,
                          const char* type) {
  const net::HttpRequest request{.method = std::move(method),
                                 .target = std::move(path),
                                 .headers = {{"Content-Type", type}},
                                 .body = std::move(body)};
  const auto say_why = [](std::string_view why) { fmt::print(stderr, "{}\n", why); };
  return caller.api.send_patiently(request, say_why, /*was_reached=*/false)
      .and_then(service::read_response);
}

Result<json> ask_hub(const Caller& caller, std::string method, std::string path,
                     const json& body = {}) {
  const std::string text =
      body.is_null() ? "" : body.dump(-1, ' ', false, json::error_handler_t::replace);
  return send_for_hub(caller, std::move(method), std::move(path), to_bytes(as_bytes(text)),
                      "application/json");
}

Result<json> look_up_in_hub(const Caller& caller, const std::string& path, const std::string& id) {
  return ask_hub(caller, "GET", path + "/" + net::percent_encode(id));
}

// A change that the ledger has no mark of yet is in force, but an image could undo it unnoticed.
Result<> print_change(const Caller& caller, const Result<json>& reply, void (*print)(const json&)) {
  PLEDGER_TRY(caller.print(reply, print));
  if (reply->value("recorded", true)) return {};
  fmt::print(stderr, "It is in force, but the ledger has no mark of it yet.\n");
  throw CLI::RuntimeError(kExitNotFinal);
}

// Gives `verb` the options of a list, and prints all of its pages.
void list_by_status(CLI::App& verb, const char* path, const char* name, const char* statuses,
                    void (*print)(const json&)) {
  auto query = std::make_shared<Query>(Query{{"limit", "1000"}});
  add_parameter(verb, *query, "status", statuses);
  on_call(verb, [=](const Caller& caller) -> Result<> {
    json all = json::array();
    while (true) {
      Result<json> page = ask_hub(caller, "GET", target(path, *query));
      PLEDGER_TRY(page);
      std::ranges::move((*page)[name], std::back_inserter(all));
      (*query)["before"] = text_of(*page, "next_before");
      if (!query->at("before").empty()) continue;
      (*page)[name] = std::move(all);
      return caller.print(page, print);
    }
  });
}

// A bank's file may have characters that would steer a terminal.
std::string harmless(std::string text) {
  for (size_t at = 0; at < text.size(); ++at) {
    const bool is_c1 = text[at] == '\xc2' && static_cast<uint8_t>(text[at + 1]) < 0xa0;
    if (is_c1 || static_cast<uint8_t>(text[at]) < ' ') text.replace(at, is_c1 ? 2 : 1, "?");
  }
  return text;
}

std::string account_id(const json& account) {
  return text_of(account, "iban") + text_of(account, "number");
}

std::string accounts_in_words(const json& accounts) {
  const auto add = [](std::string* out, const json& account) {
    *out += account_id(account);
    for (const char* field : {"bic", "routing", "holder", "town", "country"}) {
      if (account.contains(field)) *out += ", " + text_of(account, field);
    }
  };
  return accounts.empty() ? "no account" : absl::StrJoin(accounts, "; ", add);
}

struct TypedAccount {
  json fields = json::object();
  bool is_further = false;

  void add_options(CLI::App& verb) {
    for (const auto& [name, help] : {std::pair{"holder", "The name on the account"},
                                     {"iban", "Its IBAN"},
                                     {"number", "Or its number, with --bic or --routing"},
                                     {"bic", "Its bank's BIC"},
                                     {"routing", "Its bank's ABA routing number"},
                                     {"town", "The holder's town, which some networks require"},
                                     {"country", "The holder's country, such as DE"}}) {
      verb.add_option_function<std::string>(
          std::string("--") + name,
          [this, name = name](const std::string& text) { fields[name] = text; }, help);
    }
    verb.add_flag("--also", is_further, "Keep the present accounts, and add this after them");
  }

  json after(json present) const {
    if (!is_further) return json::array({fields});
    const std::string id = iso20022::plain_id(account_id(fields));
    const auto same = std::ranges::find(present, id, account_id);
    same != present.end() ? void(*same = fields) : present.push_back(fields);
    return present;
  }
};

void print_hub(const json& hub) {
  hub["on"] == true ? fmt::print("the hub wires from {}\n", accounts_in_words(hub["accounts"]))
                    : fmt::print("no hub: clerks wire what they accept\n");
}

void add_hub(CLI::App& wallet) {
  CLI::App& hub = *wallet.add_subcommand("hub", "Have a payment hub wire what the bank accepts");
  hub.require_subcommand(1);
  on_call(*hub.add_subcommand("show", "Show whether it does"), [](const Caller& caller) {
    return caller.print(ask_hub(caller, "GET", "/v1/hub"), print_hub);
  });
  on_call(*hub.add_subcommand("off", "Have clerks wire what they accept from now on"),
          [](const Caller& caller) {
            return print_change(caller, ask_hub(caller, "DELETE", "/v1/hub"), print_hub);
          });
  CLI::App& on = *hub.add_subcommand("on", "Have it wire from this account of the bank's");
  auto account = std::make_shared<TypedAccount>();
  auto since = std::make_shared<std::optional<std::string>>();
  account->add_options(on);
  on.add_option("--doubts-since", *since,
                "After a restore: give orders to the acceptances in doubt since this day too");
  on_call(on, [account, since](const Caller& caller) {
    return ask_hub(caller, "GET", "/v1/hub").and_then([&](const json& present) {
      json body{{"accounts", account->after(present["accounts"])}};
      if (*since) body["doubts_since"] = **since;
      return print_change(caller, ask_hub(caller, "PUT", "/v1/hub", body), print_hub);
    });
  });
}

void print_borrowers(const json& list) {
  for (const json& one : list["borrowers"]) {
    fmt::print("{}: {}\n", text_of(one, "member"), accounts_in_words(one["accounts"]));
    if (const json& proposal = one["proposal"]; !proposal.is_null()) {
      fmt::print("  awaits approval, from {}: {}\n", text_of(proposal, "by"),
                 accounts_in_words(proposal["accounts"]));
    }
  }
  if (list["borrowers"].empty()) fmt::print("no accounts\n");
}

struct AccountOptions {
  std::string member;
  std::filesystem::path file;
  TypedAccount account;
  bool is_none = false;
  std::vector<std::string> ids;
  bool are_restored = false;

  CLI::Option_group& add_to(CLI::App& verb) {
    CLI::Option_group& whose = *verb.add_option_group("Whose");
    whose.add_option("--member", member, "The borrower");
    whose.add_option("--file", file, "Or many borrowers' changes, in the JSON that the API takes");
    whose.require_option(1);
    return whose;
  }
};

Result<json> borrower_named(const Caller& caller, const std::string& member) {
  return ask_hub(caller, "GET", target("/v1/accounts", {{"member", member}})).map([](json list) {
    return list["borrowers"].empty() ? json{{"accounts", json::array()}, {"proposal", nullptr}}
                                     : list["borrowers"][0];
  });
}

json change_of(const std::string& member, json accounts) {
  return {{"member", member}, {"accounts", std::move(accounts)}};
}

Result<json> proposal_in(const Caller& caller, const AccountOptions& options) {
  if (options.member.empty()) return read_json(options.file);
  if (options.is_none && !options.account.fields.empty())
    return fail("bad_request", "give --none or an account, not both");
  return borrower_named(caller, options.member).map([&](const json& present) -> json {
    const json accounts =
        options.is_none ? json::array() : options.account.after(present["accounts"]);
    return {{"changes", json::array({change_of(options.member, accounts)})}};
  });
}

// The approver types the accounts' ids from a source of their own, so two people have checked them.
Result<json> decision_in(const Caller& caller, const AccountOptions& options, bool must_restate) {
  constexpr size_t kMostChanges = 1'000;
  if (options.member.empty() && !options.are_restored) return read_json(options.file);
  json changes = json::array();
  if (options.are_restored) {
    const auto list = ask_hub(caller, "GET", "/v1/accounts?status=proposed");
    PLEDGER_TRY(list);
    for (const json& one : (*list)["borrowers"]) {
      if (one["proposal"]["by"] == "(restore)" && changes.size() < kMostChanges)
        changes.push_back(change_of(one["member"], one["proposal"]["accounts"]));
    }
    if (changes.empty()) return fail("no_change", "no accounts are in doubt after a restore");
    return json{{"changes", changes}};
  }
  const auto borrower = borrower_named(caller, options.member);
  PLEDGER_TRY(borrower);
  const json& proposal = (*borrower)["proposal"];
  const json& accounts = (proposal.is_null() ? *borrower : proposal)["accounts"];
  if (must_restate &&
      !std::ranges::equal(options.ids, accounts, {}, iso20022::plain_id, account_id)) {
    return fail("not_awaiting_approval",
                "give each IBAN or number that was proposed, in order, from your own source. These "
                "differ from the proposal");
  }
  return json{{"changes", json::array({change_of(options.member, accounts)})}};
}

void add_accounts(CLI::App& wallet) {
  CLI::App& parent = *wallet.add_subcommand("accounts", "Keep the accounts of a bank's borrowers");
  parent.require_subcommand(1);
  auto query = std::make_shared<Query>();
  CLI::App& list = *parent.add_subcommand("list", "Show them, and the changes that are proposed");
  add_parameter(list, *query, "member", "Only this borrower's");
  add_parameter(list, *query, "status", "With `proposed`, only those that await approval");
  on_call(list, [query](const Caller& caller) {
    return caller.print(ask_hub(caller, "GET", target("/v1/accounts", *query)), print_borrowers);
  });

  auto options = std::make_shared<AccountOptions>();
  const auto post = [options](CLI::App& verb, auto body_for) {
    on_call(verb,
            [options, body_for, path = "/v1/accounts/" + verb.get_name()](const Caller& caller) {
              return body_for(caller, *options).and_then([&](const json& body) {
                return print_change(caller, ask_hub(caller, "POST", path, body), print_borrowers);
              });
            });
  };
  CLI::App& propose = *parent.add_subcommand("propose", "Propose the account that wires go to");
  options->add_to(propose);
  options->account.add_options(propose);
  propose.add_flag("--none", options->is_none, "Propose that it has no account");
  post(propose, proposal_in);
  CLI::App& approve = *parent.add_subcommand("approve", "Approve another clerk's proposal");
  options->add_to(approve).add_flag("--restored", options->are_restored,
                                    "Or up to 1,000 whose accounts a restore has put in doubt");
  approve.add_option("ids", options->ids, "Each IBAN or number that the borrower is to have");
  post(approve,
       [](const auto& caller, const auto& typed) { return decision_in(caller, typed, true); });
  CLI::App& reject = *parent.add_subcommand("reject", "Turn a proposal down");
  options->add_to(reject);
  post(reject,
       [](const auto& caller, const auto& typed) { return decision_in(caller, typed, false); });
}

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

void add_wires(CLI::App& wallet) {
  CLI::App& wires = *wallet.add_subcommand("wires", "The orders for a bank's payment hub");
  wires.require_subcommand(1);
  list_by_status(*wires.add_subcommand("list", "Show them, the newest first"), "/v1/wires",
                 "orders", "ready, sent, confirmed, rejected, unknown or cancelled",
                 print_wire_orders);
  add_take(wires);
  add_resolve(wires);
}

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
  for (const char* count : {"confirmed", "booked", "rejected", "noted", "repeated", "waiting"}) {
    if (file[count] != 0) fmt::print(", {} {}", text_of(file, count), count);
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

void add_hub_verbs(CLI::App& wallet) {
  add_hub(wallet);
  add_accounts(wallet);
  add_wires(wallet);
  add_bank_file(wallet);
  add_bank_entries(wallet);
}

}  // namespace pledger::cli
