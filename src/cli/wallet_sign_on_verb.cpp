// `pledger wallet sign-on`: the party's identity provider.
#include "cli/wallet_sign_on_verb.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/files.h"
#include "cli/wallet_changes.h"

namespace pledger::cli {
namespace {

using nlohmann::json;

constexpr const char* kSignOnPath = "/v1/sign-on";

// What is absent stays as it is.
struct SignOnOptions {
  json changes = json::object();
  std::map<std::string, std::string> files;  // By the setting that each holds.
  std::vector<std::string> groups;
};

std::vector<std::string> items_of(const std::string& list) {
  return absl::StrSplit(list, absl::ByAnyChar(", "), absl::SkipEmpty());
}

void print_sign_on(const json& state) {
  const json& settings = state["settings"];
  if (settings.is_null()) return fmt::print("Sign-on is off.\n");
  fmt::print("Clerks sign on at {}.\n", text_of(settings, "issuer"));
  for (const auto& group : settings["groups"].items()) {
    fmt::print("  {}: {}\n", group.key(),
               fmt::join(group.value().get<std::vector<std::string>>(), ", "));
  }
  if (!settings["approvers_amr"].empty() || !settings["approvers_acr"].empty()) {
    fmt::print("Approvers must show a second factor.\n");
  }
  if (const std::string audience = text_of(settings, "audience"); !audience.empty()) {
    fmt::print("Programs may use its access tokens for {}.\n", audience);
  }
  fmt::print("{}\n", settings["keep_passwords"] == true ? "Passwords still work."
                                                        : "Only the password of admin works.");
  if (state["paused"] == true) {
    fmt::print(
        "It is paused since a restore. If all this is right, run: pledger wallet sign-on set\n");
  }
}

Result<> set_sign_on(const Caller& caller, const SignOnOptions& options) {
  const auto state = caller.api.get(kSignOnPath);
  PLEDGER_TRY(state);
  json settings = state->at("settings").is_null() ? json::object() : state->at("settings");
  settings.update(options.changes);
  for (const auto& [name, file] : options.files) {
    const Result<std::string> content = file.empty() ? std::string() : read_text_file(file);
    PLEDGER_TRY(content);
    settings[name] = std::string(absl::StripAsciiWhitespace(*content));
  }
  json& groups = settings.emplace("groups", json::object()).first.value();
  for (const std::string& given : options.groups) {
    const size_t split = given.rfind('=');  // A directory's names hold this sign too.
    if (split == std::string::npos)
      return fail("bad_request", "write --group like treasury=enter,approve");
    const std::string group = given.substr(0, split);
    groups[group] = items_of(given.substr(split + 1));
    if (groups[group].empty()) groups.erase(group);
  }
  return print_change(caller, caller.api.call("PUT", kSignOnPath, settings), print_sign_on);
}

void add_set_sign_on(CLI::App& sign_on) {
  auto options = std::make_shared<SignOnOptions>();
  CLI::App& verb = *sign_on.add_subcommand(
      "set", "Switch it on or change it. With no option, go on after a restore");
  const auto add = [&](const char* flag, const char* help,
                       const std::function<void(const std::string&)>& take) {
    verb.add_option_function<std::string>(flag, take, help);
  };
  const auto text = [options](const char* name) {
    return [options, name](const std::string& value) { options->changes[name] = value; };
  };
  const auto list = [options](const char* name) {
    return [options, name](const std::string& value) { options->changes[name] = items_of(value); };
  };
  const auto file = [options](const char* name) {
    return [options, name](const std::string& path) { options->files[name] = path; };
  };
  add("--issuer", "The provider's address, just as its tokens have it", text("issuer"));
  add("--authority-file", "Holds the certificate that vouches for it, unless a public one does",
      file("authority"));
  add("--client-id", "What the provider calls this wallet", text("client_id"));
  add("--client-secret-file", "Holds that client's secret, if it has one", file("client_secret"));
  add("--scopes", "To ask for besides openid, with commas. At first: profile", list("scopes"));
  add("--name-claim", "The claim with a clerk's name. At first: preferred_username",
      text("name_claim"));
  add("--groups-claim", "The claim with a clerk's groups. At first: groups", text("groups_claim"));
  verb.add_option("--group", options->groups,
                  "GROUP=ROLE,ROLE gives a group roles, and GROUP= none");
  add("--approvers-amr", "Approvers must show one of these methods, such as mfa",
      list("approvers_amr"));
  add("--approvers-acr", "Or one of these levels, which the wallet asks for",
      list("approvers_acr"));
  add("--audience", "Take programs' access tokens for this audience", text("audience"));
  add("--token-groups-claim", "The claim with a program's groups, if it is another",
      text("token_groups_claim"));
  verb.add_flag_function(
      "--keep-passwords,!--end-passwords",
      [options](int64_t given) { options->changes["keep_passwords"] = given > 0; },
      "Whether other clerks than admin can still sign in with passwords");
  on_call(verb, [options](const Caller& caller) { return set_sign_on(caller, *options); });
}

}  // namespace

void add_sign_on_verbs(CLI::App& wallet) {
  CLI::App& sign_on =
      *wallet.add_subcommand("sign-on", "Have clerks sign in through an identity provider");
  sign_on.require_subcommand(1);
  on_call(*sign_on.add_subcommand("show", "Show its settings"), [](const Caller& caller) {
    return caller.print(caller.api.get(kSignOnPath), print_sign_on);
  });
  add_set_sign_on(sign_on);
  on_call(*sign_on.add_subcommand("off", "Switch it off, and remove its clerks"),
          [](const Caller& caller) {
            return print_change(caller, caller.api.call("DELETE", kSignOnPath, {}), print_sign_on);
          });
}

}  // namespace pledger::cli
