// `pledger wallet clerks`, `policy` and `consent`: who may do what.
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/files.h"
#include "cli/verbs.h"
#include "cli/wallet_changes.h"
#include "contracts/pool/cli/verbs.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

constexpr const char* kNotRecorded =
    "pledger: a change of clerks or policy is in force, but the ledger has no mark of it yet. If\n"
    "the wallet's machine is put back from an image before it has, make the change again.\n"
    "`pledger wallet clerks list` says this for as long as it holds.\n";

struct ClerkOptions {
  std::string name;
  std::vector<std::string> roles;
  std::string password_file;

  std::string path() const { return "/v1/clerks/" + net::percent_encode(name); }
};

void print_clerk(const json& clerk) {
  fmt::print("{:<24} {}\n", text_of(clerk, "name"),
             fmt::join(clerk["roles"].get<std::vector<std::string>>(), ", "));
}

Result<> save(const Caller& caller, const ClerkOptions& clerk, bool is_new) {
  json body = json::object();
  if (is_new) body["name"] = clerk.name;
  if (!clerk.roles.empty()) body["roles"] = clerk.roles;
  if (!clerk.password_file.empty()) {
    const auto content = read_text_file(clerk.password_file);
    PLEDGER_TRY(content);
    body["password"] = std::string(absl::StripAsciiWhitespace(*content));
  }
  return print_change(caller,
                      is_new ? caller.api.call("POST", "/v1/clerks", body)
                             : caller.api.call("PATCH", clerk.path(), body),
                      print_clerk);
}

CLI::App& add_named(CLI::App& clerks, ClerkOptions& clerk, const char* name, const char* help) {
  CLI::App* verb = clerks.add_subcommand(name, help);
  verb->add_option("name", clerk.name, "The clerk")->required();
  return *verb;
}

void add_saving(CLI::App& clerks, const char* name, const char* help, bool is_new) {
  auto clerk = std::make_shared<ClerkOptions>();
  CLI::App& verb = add_named(clerks, *clerk, name, help);
  verb.add_option("--roles", clerk->roles, "Of view, enter, approve, administer, settle and audit")
      ->delimiter(',');
  verb.add_option("--password-file", clerk->password_file, "Holds a password for the page");
  on_call(verb, [=](const Caller& caller) { return save(caller, *clerk, is_new); });
}

void add_bodiless(CLI::App& clerks, const char* name, const char* help, const char* method,
                  const char* suffix) {
  auto clerk = std::make_shared<ClerkOptions>();
  on_call(add_named(clerks, *clerk, name, help), [=](const Caller& caller) {
    return print_change(caller, caller.api.call(method, clerk->path() + suffix, {}),
                        [](const json& done) {
                          if (done.contains("token")) fmt::print("{}\n", text_of(done, "token"));
                        });
  });
}

void print_policy(const json& policy) {
  const std::string above = text_of(policy, "approval_above");
  fmt::print("{}\n", above.empty() ? "No request needs approval."
                                   : "A request above " + above + " needs a second clerk.");
}

void add_policy(CLI::App& wallet) {
  auto above = std::make_shared<std::string>();
  CLI::App* verb = wallet.add_subcommand("policy", "Show or set when a second clerk must approve");
  verb->add_option("--approval-above", *above, "An amount, or none");
  on_call(*verb, [above](const Caller& caller) {
    const json body = {{"approval_above", *above == "none" ? json() : json(*above)}};
    return print_change(
        caller,
        above->empty() ? caller.api.get("/v1/policy") : caller.api.call("PUT", "/v1/policy", body),
        print_policy);
  });
}

void print_changes(const json& list) {
  for (const json& asked : list["changes"]) {
    fmt::print("{} {:?}\n", text_of(asked, "administrator"), text_of(asked, "change"));
  }
}

void add_consent(CLI::App& wallet) {
  auto words = std::make_shared<std::vector<std::string>>();
  CLI::App* verb =
      wallet.add_subcommand("consent", "List administrators' changes, or consent to one");
  verb->add_option("change", *words, "The administrator and the change, as listed")->expected(2);
  const CLI::Option* decline =
      verb->add_flag("--decline")->description("Decline the change")->needs("change");
  on_call(*verb, [words, decline](const Caller& caller) {
    if (words->empty()) return caller.print(caller.api.get("/v1/consents"), print_changes);
    const json body = {{"administrator", words->front()}, {"change", words->back()}};
    const char* path = *decline ? "/v1/consents/decline" : "/v1/consents";
    return caller.print(caller.api.call("POST", path, body), [](const json&) {});
  });
}

Result<json> unconfirmed_requests(const Caller& caller) {
  json all = json::object();
  for (json after = 0; !after.is_null();) {
    const auto page = caller.api.get("/v1/restore/requests?limit=1000&after=" + after.dump());
    PLEDGER_TRY(page);
    for (const json& request : page->at("requests")) all["requests"].push_back(request);
    if (!page->value("files", json()).empty()) all["files"] = page->at("files");
    if (!page->value("passwords", json()).empty()) all["passwords"] = page->at("passwords");
    after = page->at("next_after");
  }
  return all;
}

void print_unconfirmed(const json& shown) {
  if (shown.contains("passwords")) {
    fmt::print("These get their old passwords back, even ones that they have replaced since: {}.\n",
               fmt::join(shown["passwords"].get<std::vector<std::string>>(), ", "));
  }
  const json requests = shown.value("requests", json::array());
  const json files = shown.value("files", json::array());
  if (requests.empty() && files.empty()) return;
  fmt::print(
      "The wallet took these requests before it knew of its restore. Confirming carries out those "
      "that these clerks and this policy allow, unless you add --withdraw-requests:\n");
  for (const json& request : requests) {
    fmt::print("  {} {:?} {} {} by {}\n", text_of(request, "operation"), text_of(request, "ref"),
               text_of(request, "amount"), text_of(request, "counterparty"),
               text_of(request, "entered_by"));
  }
  for (const json& file : files) {
    fmt::print("  the rest of the file {:?} by {}\n", text_of(file, "name"),
               text_of(file, "entered_by"));
  }
}

Result<> confirm_restore(const Caller& caller, bool is_sure, bool withdraws) {
  const auto listed = caller.api.get("/v1/clerks");
  PLEDGER_TRY(listed);
  Result<json> stated = caller.api.get("/v1/policy");
  PLEDGER_TRY(stated);
  for (const char* path : {"/v1/import-policy", "/v1/loan-policy"}) {
    const auto more = caller.api.get(path);
    PLEDGER_TRY(more);
    stated->update(*more);
  }
  for (const json& clerk : listed->at("clerks")) {
    (*stated)["clerks"].push_back({{"name", clerk["name"]}, {"roles", clerk["roles"]}});
  }
  if (is_sure) {
    if (withdraws) (*stated)["withdraw_requests"] = true;
    const auto confirmed = caller.api.call("POST", "/v1/restore/confirm", *stated);
    PLEDGER_TRY(confirmed);
    stated->update(*confirmed);
  } else {
    const auto requests = unconfirmed_requests(caller);
    PLEDGER_TRY(requests);
    stated->update(*requests);
  }
  // A missing record only earns a warning: a wallet whose key was replaced also counts as restored,
  // and it cannot put a mark on the ledger.
  if (!stated->value("recorded", true)) fmt::print(stderr, "{}", kNotRecorded);
  // A program may send what `--json` prints back as its confirmation.
  const json shown = *stated;
  stated->erase("passwords");
  return caller.print(stated, [&](const json&) {
    for (const json& clerk : shown["clerks"]) print_clerk(clerk);
    print_policy(shown);
    print_import_policy(shown);
    fmt::print("Paybacks {} unasked.\n",
               shown.value("repay_unasked", false) ? "repay" : "do not repay");
    print_unconfirmed(shown);
    fmt::print(
        "{}\n",
        is_sure
            ? "Confirmed. Passwords work again, and programs need new tokens."
            : "Correct these with `clerks`, `policy`, `import-policy` and `repay-unasked`, then "
              "confirm with --yes.");
  });
}

void add_confirm_restore(CLI::App& wallet) {
  auto is_sure = std::make_shared<bool>();
  CLI::App* verb = wallet.add_subcommand(
      "confirm-restore", "Show a restored wallet's clerks and policy, or confirm them");
  verb->add_flag("--yes", *is_sure, "They are right, so take requests again");
  const CLI::Option* withdraws =
      verb->add_flag("--withdraw-requests")
          ->description("Withdraw the requests that it took before it knew of its restore")
          ->needs("--yes");
  on_call(*verb, [is_sure, withdraws](const Caller& caller) {
    return confirm_restore(caller, *is_sure, bool(*withdraws));
  });
}

Result<> print_audit_trail(const Caller& caller) {
  json all = json::array();
  for (json before = INT64_MAX; !before.is_null();) {
    const auto page = caller.api.get("/v1/audit-trail?limit=1000&before=" + before.dump());
    PLEDGER_TRY(page);
    std::ranges::copy(page->at("entries"), std::back_inserter(all));
    before = page->at("next_before");
  }
  return caller.print(json{{"entries", std::move(all)}}, [](const json& trail) {
    for (const json& entry : trail["entries"]) {
      fmt::print("{} {} {}\n", text_of(entry, "time"),
                 entry["clerk"].is_null() ? "(operator)" : text_of(entry, "clerk"),
                 text_of(entry, "action"));
    }
  });
}

}  // namespace

Result<> print_change(const Caller& caller, const Result<json>& answer,
                      const std::function<void(const json&)>& for_people) {
  PLEDGER_TRY(caller.print(answer, for_people));
  if (answer->value("recorded", true)) return {};
  std::fflush(stdout);
  fmt::print(stderr, "{}", kNotRecorded);
  throw CLI::RuntimeError(kExitNotFinal);
}

void add_clerk_verbs(CLI::App& wallet) {
  CLI::App& clerks = *wallet.add_subcommand("clerks", "List, add, change and remove clerks");
  clerks.require_subcommand(1);
  on_call(*clerks.add_subcommand("list", "List the clerks"), [](const Caller& caller) {
    return caller.print(caller.api.get("/v1/clerks"), [](const json& list) {
      for (const json& clerk : list["clerks"]) print_clerk(clerk);
      if (!list.value("recorded", true)) fmt::print(stderr, "{}", kNotRecorded);
    });
  });
  add_saving(clerks, "add", "Add a clerk", true);
  add_saving(clerks, "set", "Set a clerk's roles or password", false);
  add_bodiless(clerks, "remove", "Remove a clerk, who is signed out at once", "DELETE", "");
  add_bodiless(clerks, "token", "Print a new API token, which ends the last", "POST", "/token");
  add_bodiless(clerks, "revoke", "End a clerk's API token", "DELETE", "/token");
  on_call(*wallet.add_subcommand("audit-trail", "List who changed the clerks and policy, and when"),
          print_audit_trail);
  add_policy(wallet);
  add_consent(wallet);
  add_confirm_restore(wallet);
}

}  // namespace pledger::cli
