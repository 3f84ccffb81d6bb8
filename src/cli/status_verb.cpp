#include <fmt/format.h>

#include <thread>

#include "base/files.h"
#include "cli/verbs.h"
#include "relay/config.h"
#include "status/config.h"
#include "status/survey.h"

namespace pledger::cli {
namespace {

struct StatusOptions {
  std::filesystem::path config = "/etc/pledger/status.toml";
  uint32_t may_fail = 0;
  std::string ready;
  uint32_t wait_s = 0;
  bool json = false;
};

Result<std::optional<size_t>> find_validator(const ledger::Charter& charter,
                                             const std::string& name) {
  if (name.empty()) return std::nullopt;
  const auto found = std::ranges::find(charter.validators, name, &ledger::ValidatorInfo::name);
  if (found != charter.validators.end()) return found - charter.validators.begin();
  return fail("no_validator", fmt::format("the charter has no validator named '{}'", name));
}

Result<> judge(const status::Survey& survey, const StatusOptions& options,
               std::optional<size_t> awaited) {
  if (survey.leader() == nullptr) return fail("no_quorum", "the cluster cannot commit");
  if (survey.may_fail() < options.may_fail) {
    return fail("no_margin",
                fmt::format("fewer than {} more validators may fail", options.may_fail));
  }
  if (awaited && !(survey.validators[*awaited] && survey.validators[*awaited]->ready)) {
    return fail("not_ready", fmt::format("{} is not ready", options.ready));
  }
  return {};
}

Result<> run_status(const StatusOptions& options) {
  const auto config = config::load<status::Config>(options.config);
  PLEDGER_TRY(config);
  const auto charter = read_file(config->charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  PLEDGER_TRY(relay::check_count(*charter, config->validators));
  const auto tls = status::trust_validators(*charter);
  PLEDGER_TRY(tls);
  const auto awaited = find_validator(*charter, options.ready);
  PLEDGER_TRY(awaited);

  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(options.wait_s);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    const status::Survey survey = status::take_survey(config->validators, *tls);
    Result<> verdict = judge(survey, options, *awaited);
    if (!verdict && std::chrono::steady_clock::now() < deadline) continue;
    fmt::print("{}", options.json ? to_json(survey).dump(2) + "\n" : to_text(survey));
    return verdict;
  }
}

}  // namespace

void add_status_verb(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App* verb = app.add_subcommand(
      "status", "Say whether the cluster can commit, and how many more validators may fail");
  verb->footer("Exits 0 if the cluster can commit and what the options ask for holds.");
  verb->add_option("--config", options->config, "Names the validators")->capture_default_str();
  verb->add_option("--may-fail", options->may_fail, "At least this many more may fail");
  verb->add_option("--ready", options->ready, "The validator of this name is ready");
  verb->add_option("--wait", options->wait_s, "Wait up to this many seconds for it to hold");
  verb->add_flag("--json", options->json, "Print JSON");
  on_run(*verb, [options] { return run_status(*options); });
}

}  // namespace pledger::cli
