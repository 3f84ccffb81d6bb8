// The verbs of the `pledger` program. Each is a file <verb>_verb.cpp:
//
//   void add_example_verb(CLI::App& app) {
//     auto file = std::make_shared<std::string>();
//     CLI::App* verb = app.add_subcommand("example", "What it does");
//     verb->add_option("--config", *file, "The configuration")->required();
//     on_run(*verb, [file] { return run_example(*file); });
//   }
#pragma once

#include "cli/program.h"
#include "service/cli/on_run.h"

namespace pledger::host {
struct Config;
}

namespace pledger::cli {

// Keep these in order of name, one a line.
void add_archive_verb(CLI::App& app);
void add_audit_verb(CLI::App& app);
void add_certificate_verb(CLI::App& app);
void add_config_verb(CLI::App& app);
void add_disclose_verb(CLI::App& app);
void add_genesis_verb(CLI::App& app);
void add_govern_verb(CLI::App& app);
void add_host_verb(CLI::App& app, BeforeWallet before_wallet);
// Until a signal stops it.
Result<> run_host(const host::Config& config);
void add_member_verb(CLI::App& app);
void add_prover_verb(CLI::App& app);
void add_recovery_verb(CLI::App& app);
void add_relay_verb(CLI::App& app);
void add_status_verb(CLI::App& app);
void add_total_verb(CLI::App& app);
void add_validator_verb(CLI::App& app);
void add_wallet_verb(CLI::App& app, BeforeWallet before_wallet);

// The verbs of `pledger-lab` alone, which `pledger` lists too.
struct LabVerb {
  const char* name;
  const char* help;
};
inline constexpr LabVerb kAge{"age", "Give a new test ledger a long history of filler"};
inline constexpr LabVerb kBench{"bench", "Play a workload on a cluster, and check it"};
inline constexpr LabVerb kCluster{"cluster", "Run a test cluster on this machine"};
inline constexpr LabVerb kDemo{"demo", "Show the ledger at work on a local cluster"};
inline constexpr std::array kLabVerbs{kAge, kBench, kCluster, kDemo};

// A part of `pledger govern`.
void add_propose_verb(CLI::App& govern);

// The parts of `pledger wallet`.
void add_approval_verbs(CLI::App& wallet);
void add_clerk_verbs(CLI::App& wallet);
void add_group_verbs(CLI::App& wallet);
void add_history_verb(CLI::App& wallet);
void add_members_verb(CLI::App& wallet);
void add_wallet_recovery_verbs(CLI::App& wallet);

}  // namespace pledger::cli
