#include "cli/program.h"

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <filesystem>
#include <fstream>

#include "base/release.h"
#include "cli/arguments.h"
#include "cli/output.h"
#include "cli/output_files.h"
#include "cli/verbs.h"
#include "contracts/list.h"

namespace pledger::cli {
namespace {

// A validator holds thousands of connections, and the usual soft limit is 1,024 files.
void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// A core file would hold seeds, keys and requests in the clear. The kernel passes over a limit of 0
// if it pipes cores to a program, but takes 1 for a refusal. The filter leaves out all memory, for
// where the hard limit is 0 already.
void forbid_core_files() {
  const rlimit none{1, 1};
  setrlimit(RLIMIT_CORE, &none);
  std::ofstream("/proc/self/coredump_filter") << "0";
}

// Standard output is for results, so the log goes to standard error.
void add_logging(CLI::App& app) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("pledger"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);
  app.add_option_function<std::string>(
         "--log-level",
         [](const std::string& level) { spdlog::set_level(spdlog::level::from_str(level)); },
         "How much to log; info by default")
      ->envname("PLEDGER_LOG_LEVEL")
      ->check(CLI::IsMember({"trace", "debug", "info", "warning", "error", "off"}));
}

void add_verbs(CLI::App& app, BeforeWallet before_wallet) {
  // Keep these in order of name, one a line.
  add_archive_verb(app);
  add_audit_verb(app);
  add_certificate_verb(app);
  add_config_verb(app);
  add_disclose_verb(app);
  add_genesis_verb(app);
  add_govern_verb(app);
  add_host_verb(app, before_wallet);
  add_member_verb(app);
  add_prover_verb(app);
  add_recovery_verb(app);
  add_relay_verb(app);
  add_status_verb(app);
  add_total_verb(app);
  add_validator_verb(app);
  add_wallet_verb(app, std::move(before_wallet));
  contracts::add_verbs(app);
}

}  // namespace

int run_program(int argc, char** argv, const std::function<void(CLI::App&)>& add_lab_verbs,
                BeforeWallet before_wallet) {
  CLI::App app("A ledger for confidential shared contracts", "pledger");
  app.set_version_flag("--version", "pledger " + std::string(release()));
  app.require_subcommand(1);
  raise_open_file_limit();
  forbid_core_files();
  add_logging(app);
  add_verbs(app, std::move(before_wallet));
  add_lab_verbs(app);
  read_counts_as_decimals(app);
  guard_output_files(app);
  return with_output_checked([&] {
    try {
      refuse_empty_arguments({argv + 1, argv + argc});
      app.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app.exit(error);
    } catch (const std::filesystem::filesystem_error& error) {
      fmt::print(stderr, "pledger: {}: {}\n", error.path1().string(), error.code().message());
      return 1;
    }
    return 0;
  });
}

}  // namespace pledger::cli
