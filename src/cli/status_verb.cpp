#include <fmt/format.h>

#include "base/files.h"
#include "cli/options.h"
#include "cli/verbs.h"
#include "relay/config.h"
#include "status/survey.h"

namespace pledger::cli {
namespace {

struct StatusOptions {
  std::filesystem::path relay_config;
  std::filesystem::path charter;
  std::vector<net::Address> validators;
  uint32_t may_fail = 0;
  bool json = false;
};

Result<> run_status(StatusOptions options) {
  if (!options.relay_config.empty()) {
    const auto relay = config::load<relay::Config>(options.relay_config);
    PLEDGER_TRY(relay);
    options.charter = relay->charter;
    options.validators = relay->validators;
  }
  if (options.charter.empty()) return fail("usage", "give --config, or --charter and --validators");
  const auto charter = read_file(options.charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  PLEDGER_TRY(relay::check_count(*charter, options.validators));
  const auto tls = status::trust_validators(*charter);
  PLEDGER_TRY(tls);

  const status::Survey survey = status::take_survey(options.validators, *tls);
  fmt::print("{}", options.json ? to_json(survey).dump(2) + "\n" : to_text(survey));
  if (survey.leader() == nullptr) return fail("no_quorum", "the cluster cannot commit");
  if (survey.may_fail() >= options.may_fail) return {};
  return fail("no_margin", fmt::format("fewer than {} more validators may fail", options.may_fail));
}

}  // namespace

void add_status_verb(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App* verb = app.add_subcommand(
      "status", "Say whether the cluster can commit, and how many more validators may fail");
  CLI::Option* config =
      verb->add_option("--config", options->relay_config, "A relay.toml, which gives the next two");
  verb->add_option("--charter", options->charter, "The ledger's charter")->excludes(config);
  add_addresses(*verb, "--validators", options->validators, "For HTTPS, in the charter's order")
      ->excludes(config);
  verb->add_option("--may-fail", options->may_fail, "Exit 1 unless this many more may fail");
  verb->add_flag("--json", options->json, "Print JSON");
  on_run(*verb, [options] { return run_status(*options); });
}

}  // namespace pledger::cli
