// `pledger govern propose`: one verb for each measure.
#include "cli/govern_calls.h"
#include "cli/seed_calls.h"
#include "cli/verbs.h"
#include "service/cli/document_files.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// `fields` gives the action's own, once the options are parsed.
CLI::App& add_measure(
    CLI::App& propose, const std::string& action, const char* help,
    std::function<Result<json>()> fields = [] { return json::object(); }) {
  auto out = std::make_shared<fs::path>();
  CLI::App& verb = *propose.add_subcommand(action, help);
  auto expires = std::make_shared<std::string>();
  verb.add_option("--out", *out, "The proposal to write")->required();
  verb.add_option("--expires", *expires, "When it lapses, in RFC 3339; in two weeks by default");
  on_call_by_clerk_or_seed(verb, [=](const Caller& caller) {
    Result<json> body = fields();
    if (body) (*body)["action"] = action;
    if (body && !expires->empty()) (*body)["expires"] = *expires;
    return post_act(caller, "proposals", body, "Proposed", "proposal", *out);
  });
  return verb;
}

void add_validator_change(CLI::App& propose) {
  struct Options {
    std::vector<std::tuple<std::string, std::string, std::string>> add;
    std::vector<std::string> remove;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& verb = add_measure(
      propose, "validators", "Add, remove or replace validators", [options]() -> Result<json> {
        json joiners = json::array();
        for (const auto& [file, peer_address, client_address] : options->add) {
          auto joiner = read_json(file);
          PLEDGER_TRY(joiner);
          if (!joiner->is_object()) return fail("bad_document", file + " is not a validator.json");
          joiner->erase("version");
          joiner->update({{"peer_address", peer_address}, {"client_address", client_address}});
          joiners.push_back(std::move(*joiner));
        }
        return json{{"add", joiners}, {"remove", options->remove}};
      });
  verb.add_option("--add", options->add,
                  "Its validator.json, and HOST:PORT for peers and for HTTPS");
  verb.add_option("--remove", options->remove, "Its name");
}

void add_measures(CLI::App& propose) {
  struct Options {
    Paths members;
    std::string text;
    std::vector<std::string> banks;
    unsigned format = 0;
    uint16_t old_disks = 0;
  };
  const auto options = std::make_shared<Options>();
  const auto as = [options](const char* field) {
    return [=] { return options->text.empty() ? json::object() : json{{field, options->text}}; };
  };
  const auto add_about_member = [&](const char* action, const char* help) {
    add_measure(propose, action, help, as("member"))
        .add_option("member", options->text, "Its name")
        ->required();
  };
  add_measure(propose, "admit", "Admit members",
              [options] {
                return read_json_list(options->members).map([](const json& members) {
                  return json{{"members", members}};
                });
              })
      .add_option("members", options->members, "Each one's member.json")
      ->required();
  add_about_member("suspend", "Bar a member from drawing and granting");
  add_about_member("reinstate", "End a member's suspension");
  add_about_member("lock", "Bar a member from everything until it has a new key");
  add_measure(
      propose, "new-key", "Give a member a new key",
      [options] {
        return read_json(options->text).map([](const json& key) { return json{{"key", key}}; });
      })
      .add_option("key", options->text, "Its new-key.json")
      ->required();
  add_about_member("retire", "End a bank's vote, draws and grants, for good");
  add_measure(propose, "new-sum",
              "End the period, and put the total under the present banks' keys");
  add_measure(propose, "freeze", "Bar every member from drawing and granting");
  add_measure(propose, "reopen", "End the freeze");
  CLI::App& raise = add_measure(propose, "raise", "Raise the capacity", [options] {
    return json{{"amount", options->text}, {"banks", options->banks}};
  });
  raise.add_option("amount", options->text, "By how much")->required();
  raise.add_option("--banks", options->banks, "Who takes it up; every active bank by default");
  add_measure(propose, "deploy", "Deploy a contract", as("contract"))
      .add_option("contract", options->text, "Its relation, such as auction/1")
      ->required();
  add_validator_change(propose);
  add_measure(propose, "old-disks", "Set how many validators' disks may be old at once",
              [options] { return json{{"old_disks", options->old_disks}}; })
      .add_option("count", options->old_disks, "At most the largest minority")
      ->required();
  add_measure(propose, "new-format", "Switch the ledger's format once every validator can",
              [options] { return json{{"ledger_format", options->format}}; })
      .add_option("format", options->format, "Its number")
      ->required();
  add_measure(propose, "end-period", "Name a seal at which the pool's total may be opened",
              as("time"))
      .add_option(
          "--time", options->text,
          "The first seal from this time, such as 2027-04-01T00:00:00Z; the act's own by default");
}

}  // namespace

void add_propose_verb(CLI::App& govern) {
  add_measures(*govern.add_subcommand("propose", "Write a proposal")->require_subcommand(1));
}

}  // namespace pledger::cli
