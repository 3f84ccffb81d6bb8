// `pledger wallet hub` and `accounts`.
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "contracts/pool/cli/hub_calls.h"
#include "contracts/pool/cli/verbs.h"
#include "iso20022/account.h"
#include "service/cli/document_files.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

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
      if (proposal.contains("revision")) {
        fmt::print("  it differs from an earlier one in its bank or holder: --revision {}\n",
                   proposal["revision"].dump());
      }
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
  std::optional<uint32_t> revision;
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
  // The message has no number, since that stands for having seen this very proposal.
  const json revision = proposal.is_null() ? json() : proposal.value("revision", json());
  if (must_restate && !proposal.is_null() &&
      revision != (options.revision ? json(*options.revision) : json())) {
    return fail("not_awaiting_approval",
                "this account has been proposed with more than one bank or holder. Check the "
                "present proposal in `accounts list`, and give the --revision that it shows");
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
  approve.add_option("--revision", options->revision, "The proposal's, if the list shows one");
  post(approve,
       [](const auto& caller, const auto& typed) { return decision_in(caller, typed, true); });
  CLI::App& reject = *parent.add_subcommand("reject", "Turn a proposal down");
  options->add_to(reject);
  post(reject,
       [](const auto& caller, const auto& typed) { return decision_in(caller, typed, false); });
}

}  // namespace

void add_account_verbs(CLI::App& wallet) {
  add_hub(wallet);
  add_accounts(wallet);
}

}  // namespace pledger::cli
