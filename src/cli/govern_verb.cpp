// `pledger govern`: the banks' decisions, each through the caller's own wallet.
#include <fmt/format.h>

#include "cli/verbs.h"
#include "consortium/documents.h"
#include "service/cli/document_files.h"
#include "service/cli/wallet_calls.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

void print_act(const char* lead, const json& act) {
  fmt::print("{} act {}: {}\n", lead, text_of(act, "act"), text_of(act, "description"));
  for (const json& member : act.value("newcomers", json::array())) {
    fmt::print("  {}  {}\n", text_of(member, "fingerprint"), text_of(member, "name"));
  }
  if (act.contains("own_share")) fmt::print("Your share is {}.\n", text_of(act, "own_share"));
  if (act.contains("problem")) fmt::print("It cannot be signed: {}.\n", text_of(act, "problem"));
  fmt::print("The proposal holds until {}.\n", text_of(act, "expires"));
  if (!act.contains("hash")) return;
  const auto signers = act["signed"].get<std::vector<std::string>>();
  fmt::print("Signatures: {} of the {} needed. {}\nIts hash is {}\n", signers.size(),
             text_of(act, "needed"), fmt::join(signers, ", "), text_of(act, "hash"));
  if (act.value("enacted", false)) fmt::print("It has been enacted.\n");
}

// Posts `body`, prints what the act is, and saves the answer's `document` if there is a file for
// it.
Result<> post(const Caller& caller, const std::string& route, const Result<json>& body,
              const char* lead, const char* document = nullptr, const fs::path& out = {}) {
  PLEDGER_TRY(body);
  const Result<json> answer = caller.api.call("POST", "/v1/governance/" + route, *body);
  PLEDGER_TRY(answer);
  if (document != nullptr) PLEDGER_TRY(write_json(out, answer->at(document)));
  return caller.print(answer, [&](const json& act) { print_act(lead, act); });
}

Result<json> body_with_proposal(const fs::path& file, json body = json::object()) {
  return read_json(file).map([&](json&& proposal) {
    body["proposal"] = std::move(proposal);
    return body;
  });
}

// `fields` gives the action's own, once the options are parsed.
CLI::App& add_measure(
    CLI::App& propose, const std::string& action, const char* help,
    std::function<Result<json>()> fields = [] { return json::object(); }) {
  auto out = std::make_shared<fs::path>();
  CLI::App& verb = *propose.add_subcommand(action, help);
  auto expires = std::make_shared<std::string>();
  verb.add_option("--out", *out, "The proposal to write")->required();
  verb.add_option("--expires", *expires, "When it lapses, in RFC 3339; in two weeks by default");
  on_call(verb, [=](const Caller& caller) {
    Result<json> body = fields();
    if (body) (*body)["action"] = action;
    if (body && !expires->empty()) (*body)["expires"] = *expires;
    return post(caller, "proposals", body, "Proposed", "proposal", *out);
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
  };
  const auto options = std::make_shared<Options>();
  const auto as = [options](const char* field) {
    return [=] { return options->text.empty() ? json::object() : json{{field, options->text}}; };
  };
  add_measure(propose, "admit", "Admit members",
              [options] {
                return read_json_list(options->members).map([](const json& members) {
                  return json{{"members", members}};
                });
              })
      .add_option("members", options->members, "Each one's member.json")
      ->required();
  add_measure(propose, "suspend", "Bar a member from drawing and granting", as("member"))
      .add_option("member", options->text, "Its name")
      ->required();
  add_measure(propose, "reinstate", "End a member's suspension", as("member"))
      .add_option("member", options->text, "Its name")
      ->required();
  add_measure(propose, "lock", "Bar a member from everything until it has a new key", as("member"))
      .add_option("member", options->text, "Its name")
      ->required();
  add_measure(
      propose, "new-key", "Give a member a new key",
      [options] {
        return read_json(options->text).map([](const json& key) { return json{{"key", key}}; });
      })
      .add_option("key", options->text, "Its new-key.json")
      ->required();
  add_measure(propose, "retire", "End a bank's vote, draws and grants, for good", as("member"))
      .add_option("member", options->text, "Its name")
      ->required();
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

struct StepOptions {
  fs::path proposal;
  Paths files;
  std::string share;
  fs::path out;
};

CLI::App& add_step(CLI::App& govern, StepOptions& options, const char* name, const char* help) {
  CLI::App& verb = *govern.add_subcommand(name, help);
  verb.add_option("proposal", options.proposal, "The proposal")->required();
  return verb;
}

Result<> attach(const StepOptions& options) {
  auto proposal = read_json(options.proposal).and_then(consortium::read_proposal);
  const auto openings = read_each(options.files, [](const fs::path& file) {
    return read_json(file).and_then(consortium::read_opening);
  });
  PLEDGER_TRY(proposal);
  PLEDGER_TRY(openings);
  auto* raise = std::get_if<consortium::Raise>(&proposal->measure);
  if (raise == nullptr) return fail("bad_proposal", "only a raise of the capacity has openings");
  raise->openings.clear();
  for (const consortium::OpeningFile& opening : *openings)
    raise->openings.push_back(opening.transaction);
  fmt::print("The proposal has {} of its {} banks' openings.\n", raise->openings.size(),
             raise->takers.size());
  return write_json(options.proposal, to_document(*proposal));
}

void add_raise_steps(CLI::App& govern, const std::shared_ptr<StepOptions>& options) {
  CLI::App& take_up =
      add_step(govern, *options, "take-up", "As a bank, take up your share of a raise");
  take_up.add_option("--share", options->share, "Your share, which may be 0")
      ->required()
      ->envname("PLEDGER_SHARE");
  take_up.add_option("--out", options->out, "The opening to write")->required();
  on_call(take_up, [options](const Caller& caller) {
    return post(caller, "openings",
                body_with_proposal(options->proposal, {{"share", options->share}}),
                "Took a share in", "opening", options->out);
  });

  CLI::App& verb =
      add_step(govern, *options, "attach", "Put the banks' openings in a raise, before signing");
  verb.add_option("openings", options->files, "Every bank's opening")->required();
  on_run(verb, [options] { return attach(*options); });
}

void add_steps(CLI::App& govern) {
  const auto options = std::make_shared<StepOptions>();
  add_raise_steps(govern, options);
  on_call(add_step(govern, *options, "review", "Say what a proposal would do"),
          [options](const Caller& caller) {
            return post(caller, "reviews", body_with_proposal(options->proposal), "This would be");
          });

  on_call(add_step(govern, *options, "consent",
                   "Add this member's consent to its new key or its retirement"),
          [options](const Caller& caller) {
            return post(caller, "consents", body_with_proposal(options->proposal), "Consented to",
                        "proposal", options->proposal);
          });

  CLI::App& sign = add_step(govern, *options, "sign", "As a bank, sign a proposal");
  sign.add_option("--out", options->out, "The signature to write")->required();
  on_call(sign, [options](const Caller& caller) {
    return post(caller, "signatures", body_with_proposal(options->proposal), "Signed", "signature",
                options->out);
  });

  CLI::App& enact = add_step(govern, *options, "enact", "Put a signed proposal on the ledger");
  enact.add_option("signatures", options->files, "Those of a majority of the banks")->required();
  on_call(enact, [options](const Caller& caller) {
    return post(caller, "acts",
                read_json_list(options->files).and_then([&](const json& signatures) {
                  return body_with_proposal(options->proposal, {{"signatures", signatures}});
                }),
                "Committed");
  });
}

void add_agenda(CLI::App& govern) {
  const auto options = std::make_shared<StepOptions>();
  on_call(add_step(govern, *options, "post", "As a bank, put a proposal before all the banks"),
          [options](const Caller& caller) {
            return post(caller, "agenda", body_with_proposal(options->proposal), "Posted");
          });
  on_call(*govern.add_subcommand("agenda", "List the posted proposals, and who has signed them"),
          [](const Caller& caller) {
            return caller.print(caller.api.get("/v1/governance/agenda"), [](const json& agenda) {
              if (agenda["proposals"].empty()) fmt::print("No proposal is open.\n");
              const char* lead = "Proposed";
              for (const json& open : agenda["proposals"]) {
                print_act(std::exchange(lead, "\nProposed"), open);
              }
            });
          });
  const auto hash = std::make_shared<std::string>();
  CLI::App& approve = *govern.add_subcommand(
      "approve", "Sign a posted proposal, and enact it if that makes a majority");
  approve.add_option("hash", *hash, "As `govern agenda` shows it")->required();
  on_call(approve, [hash](const Caller& caller) -> Result<> {
    if (!from_hex(*hash)) return fail("bad_request", "a proposal's hash is hexadecimal");
    return post(caller, "agenda/" + *hash + "/signature", json::object(), "Signed");
  });
}

void print_standing(const json& standing) {
  for (const auto& [name, value] : standing.items()) {
    fmt::print("{:<11}{}\n", name,
               value.is_array()
                   ? fmt::format("{}", fmt::join(value.get<std::vector<std::string>>(), ", "))
                   : text_of(standing, name.c_str()));
  }
}

}  // namespace

void add_govern_verb(CLI::App& app) {
  CLI::App& govern = *app.add_subcommand("govern", "Propose, sign and enact the banks' decisions")
                          ->require_subcommand(1);
  on_call(*govern.add_subcommand("show", "Show the pool's terms, its banks and its contracts"),
          [](const Caller& caller) {
            return caller.print(caller.api.get("/v1/governance"), print_standing);
          });
  add_measures(*govern.add_subcommand("propose", "Write a proposal")->require_subcommand(1));
  add_steps(govern);
  add_agenda(govern);
}

}  // namespace pledger::cli
