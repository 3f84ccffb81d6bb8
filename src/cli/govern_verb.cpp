// `pledger govern`: the banks' decisions, each through the caller's own wallet.
#include <fmt/format.h>

#include "cli/govern_calls.h"
#include "cli/seed_calls.h"
#include "cli/verbs.h"
#include "consortium/documents.h"
#include "service/cli/document_files.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

Result<json> body_with_proposal(const fs::path& file, json body = json::object()) {
  return read_json(file).map([&](json&& proposal) {
    body["proposal"] = std::move(proposal);
    return body;
  });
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
    return post_act(caller, "openings",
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
            return post_act(caller, "reviews", body_with_proposal(options->proposal),
                            "This would be");
          });

  on_call_by_clerk_or_seed(add_step(govern, *options, "consent",
                                    "Add this member's consent to its new key or its retirement"),
                           [options](const Caller& caller) {
                             return post_act(caller, "consents",
                                             body_with_proposal(options->proposal), "Consented to",
                                             "proposal", options->proposal);
                           });

  CLI::App& sign = add_step(govern, *options, "sign", "As a bank, sign a proposal");
  sign.add_option("--out", options->out, "The signature to write")->required();
  on_call(sign, [options](const Caller& caller) {
    return post_act(caller, "signatures", body_with_proposal(options->proposal), "Signed",
                    "signature", options->out);
  });

  CLI::App& enact = add_step(govern, *options, "enact", "Put a signed proposal on the ledger");
  enact.add_option("signatures", options->files, "Those of a majority of the banks")->required();
  on_call(enact, [options](const Caller& caller) {
    return post_act(caller, "acts",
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
            return post_act(caller, "agenda", body_with_proposal(options->proposal), "Posted");
          });
  on_call(*govern.add_subcommand("agenda", "List the posted proposals, and who has signed them"),
          [](const Caller& caller) {
            return caller.print(caller.api.get("/v1/governance/agenda"), [](const json& agenda) {
              for (const json& bank : agenda.value("later_posts_by", json::array())) {
                fmt::print("{} has a post that only a later release can read.\n",
                           bank.get<std::string>());
              }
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
    return post_act(caller, "agenda/" + *hash + "/signature", json::object(), "Signed");
  });
}

void print_standing(const json& standing) {
  for (const auto& [name, value] : standing.items()) {
    fmt::print("{:<15}{}\n", name,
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
  add_propose_verb(govern);
  add_steps(govern);
  add_agenda(govern);
}

}  // namespace pledger::cli
