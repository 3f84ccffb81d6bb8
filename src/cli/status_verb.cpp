#include <fmt/format.h>

#include <thread>

#include <ranges>
#include "base/files.h"
#include "cli/verbs.h"
#include "discovery/discovery.h"
#include "net/lookup.h"
#include "status/config.h"
#include "status/survey.h"

namespace pledger::cli {
namespace {

constexpr const char* kNeverThere = "never_a_validator";  // Waiting would not change that.

struct StatusOptions {
  std::filesystem::path config = "/etc/pledger/status.toml";
  uint32_t may_fail = 0;
  std::string ready;
  std::string gone;
  uint32_t wait_s = 0;
  bool settled = false;
  bool json = false;
};

std::optional<size_t> find_member(const ledger::ValidatorSet& set, const std::string& name) {
  // From the end, since a validator may take the name of one that is still leaving.
  for (const size_t id : set.members() | std::views::reverse) {
    if (set.ever()[id].info.name == name) return id;
  }
  return std::nullopt;
}

std::vector<net::Address> looked_up(const status::Config& config, const ledger::ValidatorSet& set) {
  std::vector<net::Address> addresses = config.validators;
  for (const size_t id : set.members()) {
    if (id >= config.validators.size()) addresses.push_back(discovery::address_of(set, {}, id));
  }
  net::await_first_lookups(addresses);
  return addresses;
}

// The survey of the validators that there are now.
Result<status::Survey> survey_newest(const status::Config& config, ledger::SharedSet& set) {
  set = discovery::ask_for_updates(set, looked_up(config, *set), {.first_version = 0});
  looked_up(config, *set);  // The updates may name joiners.
  return discovery::trust_members(*set, discovery::Expired::admitted).map([&](const net::Tls& tls) {
    return status::take_survey(set, config.validators, tls);
  });
}

Result<> judge(const status::Survey& survey, const StatusOptions& options) {
  const std::optional<size_t> awaited = find_member(*survey.set, options.ready);
  if (!options.ready.empty() && !awaited) {
    return fail("no_validator",
                fmt::format("the ledger has no validator named '{}'", options.ready));
  }
  if (!survey.can_commit()) return fail("no_quorum", "the cluster cannot commit");
  if (survey.may_fail() < options.may_fail) {
    return fail("no_margin",
                fmt::format("fewer than {} more validators may fail", options.may_fail));
  }
  if (awaited && !(survey.validators[*awaited] && survey.validators[*awaited]->ready)) {
    return fail("not_ready", fmt::format("{} is not ready", options.ready));
  }
  const auto is_leaver = [&](const ledger::Joiner& one) { return one.info.name == options.gone; };
  if (!options.gone.empty() && std::ranges::none_of(survey.set->ever(), is_leaver)) {
    return fail(kNeverThere,
                fmt::format("the ledger has never had a validator named '{}'", options.gone));
  }
  if (!options.gone.empty() && find_member(*survey.set, options.gone)) {
    return fail("not_gone", fmt::format("{} has not been removed yet", options.gone));
  }
  if (options.settled && !survey.leader()->change.empty()) {
    return fail("changing", "a change of the validators is not complete");
  }
  return {};
}

Result<> run_status(const StatusOptions& options) {
  const auto config = config::load<status::Config>(options.config);
  PLEDGER_TRY(config);
  const auto charter = read_file(config->charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  PLEDGER_TRY(discovery::check_count(*charter, config->validators));
  ledger::SharedSet set = ledger::ValidatorSet::of_founders(*charter);

  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(options.wait_s);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    const auto survey = survey_newest(*config, set);
    PLEDGER_TRY(survey);
    Result<> verdict = judge(*survey, options);
    const bool may_change = !verdict && verdict.error().code != kNeverThere;
    if (may_change && std::chrono::steady_clock::now() < deadline) continue;
    fmt::print("{}", options.json ? to_json(*survey).dump(2) + "\n" : to_text(*survey));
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
  verb->add_option("--gone", options->gone, "The validator of this name has been removed");
  verb->add_flag("--settled", options->settled, "No change of the validators is under way");
  verb->add_option("--wait", options->wait_s, "Wait up to this many seconds for it to hold");
  verb->add_flag("--json", options->json, "Print JSON");
  on_run(*verb, [options] { return run_status(*options); });
}

}  // namespace pledger::cli
