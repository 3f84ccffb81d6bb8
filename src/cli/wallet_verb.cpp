// `pledger wallet`: the verbs that work on a wallet's folder.
#include <fmt/format.h>
#include <unistd.h>

#include "cli/group_verbs.h"
#include "cli/member_files.h"
#include "cli/options.h"
#include "cli/restore_options.h"
#include "cli/stop_signal.h"
#include "cli/wallet_security_verb.h"
#include "cli/wallet_sign_on_verb.h"
#include "group/folder/folders.h"
#include "group/server/server.h"
#include "plugins/plugins.h"
#include "service/approvals/approvals.h"
#include "service/check.h"
#include "service/clerks/audit_trail.h"
#include "service/cli/wallet_calls.h"
#include "service/folder/backup_folder.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"
#include "service/folder/store_file.h"
#include "service/server.h"
#include "wallet/marks.h"
#include "wallet/store/backup_checksum.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;
using service::Config;

constexpr const char* kBesideHelp =
    "Make it a further copy, which replaces none of the party's other wallets";

struct InitOptions {
  std::string folder;
  std::string seed_file;
  std::string listen = to_string(Config().listen);
  RestoreOptions restore;
  service::NewWallet wallet;
};

const char* effect_of(const RestoreOptions& restore) {
  if (restore.is_unsaid) {
    return "It will run beside those of the party's other wallets that are running at the first of "
           "those changes. The rest count as lost, and their tokens end. To choose, make it with "
           "--beside or --replace.";
  }
  if (restore.is_beside) return "It will run beside the party's other wallets.";
  return "From the first of those changes it replaces the party's other wallets, whose tokens end.";
}

Result<> init(InitOptions options) {
  Config& config = options.wallet.config;
  PLEDGER_TRY(net::parse_address(options.listen).map([&](auto at) { config.listen = at; }));
  const auto seed = options.seed_file.empty() ? notes::random_seed() : read_seed(options.seed_file);
  PLEDGER_TRY(seed);
  options.wallet.seed = *seed;
  options.wallet.is_seed_new = options.seed_file.empty();
  // A new seed has no past that could be later than its credentials.
  if (!options.seed_file.empty()) options.wallet.occasion = options.restore.occasion(config);
  const fs::path folder = options.folder;
  PLEDGER_TRY(service::create_folder(folder, options.wallet));
  fmt::print(
      "Made the wallet. Start it with: pledger wallet run --config {0}\n"
      "Its first administrator's password and token are in {1}.\n"
      "Keep a copy of the seed, which alone restores it: pledger wallet seed --config {0}\n",
      (folder / service::kConfigFile).string(), (folder / service::kAdminLoginFile).string());
  if (options.restore.is_restore) {
    fmt::print(
        "Once it runs, add its clerks and policy, and then: pledger wallet confirm-restore\n{}\n",
        effect_of(options.restore));
  }
  return {};
}

void add_init(CLI::App& wallet, const char* name, const char* help, bool is_restore) {
  auto options = std::make_shared<InitOptions>();
  options->restore = {.is_restore = is_restore, .is_beside = is_restore};
  Config& config = options->wallet.config;
  CLI::App& verb = *wallet.add_subcommand(name, help);
  verb.add_option("folder", options->folder, "Where to put it")->required();
  verb.add_option("--seed-file", options->seed_file, "Holds the party's seed")
      ->required(is_restore);
  add_ways_to_ledger(verb, config);
  verb.add_option("--listen", options->listen, "Where to serve clerks")->capture_default_str();
  verb.add_option("--host", options->wallet.hosts, "Each name by which clerks reach it");
  if (is_restore) {
    verb.add_flag("--beside,!--replace", options->restore.is_beside,
                  "Run beside the party's other wallets, or end their tokens. A script that gives "
                  "neither ends the tokens of those that are not running");
  }
  on_run(verb, [options, &verb]() -> Result<> {
    // Only the operator knows whether the other wallet is lost. A script cannot be asked.
    options->restore.is_unsaid = options->restore.is_restore && verb.count("--beside") == 0;
    if (options->restore.is_unsaid && ::isatty(STDOUT_FILENO) != 0) {
      return fail("bad_request",
                  "give --replace to take the place of a lost wallet, so that no image of it lets "
                  "its clerks in, or --beside to make a further copy");
    }
    return init(*options);
  });
}

Result<> check_wallet(const fs::path& file) {
  const auto warnings = config::load<Config>(file).and_then(service::check);
  PLEDGER_TRY(warnings);
  for (const std::string& warning : *warnings) fmt::print(stderr, "warning: {}\n", warning);
  fmt::print("{} is sound{}\n", file.string(),
             warnings->empty() ? "" : ", apart from the warnings");
  return {};
}

Result<> check_backup(const fs::path& file, const fs::path& backup, bool may_be_unverifiable) {
  const auto config = config::load<Config>(file);
  PLEDGER_TRY(config);
  PLEDGER_TRY(service::check_restorable(*config, backup));
  if (wallet::has_checksum(backup / service::kStoreFile)) {
    fmt::print("{} is whole, and this wallet can be restored from it\n", backup.string());
    return {};
  }
  const std::string doubt = backup.string() +
                            " is unverifiable: each page is sound, but a release before 0.4 made "
                            "it, so nothing shows that all its pages belong to one backup";
  if (!may_be_unverifiable) {
    return fail("unverifiable", doubt +
                                    ". Use a later backup, or the seed alone. If no other file "
                                    "was ever copied over this one, add --allow-unverifiable");
  }
  fmt::print("{}. This wallet can open it\n", doubt);
  return {};
}

Result<> run(const fs::path& file, const BeforeWallet& before_wallet) {
  auto config = config::load<Config>(file);
  PLEDGER_TRY(config);
  before_wallet(*config);
  const StopSignal stop;
  const auto server = service::is_in_group(config->data)
                          ? group::start_member(*config, make_plugins)
                          : service::Server::start(*config, make_plugins);
  PLEDGER_TRY(server);
  stop.wait();
  return {};
}

Result<> reset_admin(const fs::path& file, const RestoreOptions& options) {
  PLEDGER_TRY(service::check_user_owns_wallet(file));
  const auto config = config::load<Config>(file);
  PLEDGER_TRY(config);
  const service::Repair occasion = options.occasion(*config);
  if (!service::is_in_group(config->data)) return service::reset_administrator(file, occasion);
  return group::reset_administrator(file, occasion).map(report_repair);
}

// For when no approver can sign in to consent. Whoever can do this has the seed anyway.
Result<> end_approvals(const fs::path& file) {
  PLEDGER_TRY(service::check_user_owns_wallet(file));
  const auto config = config::load<Config>(file);
  PLEDGER_TRY(config);
  if (service::is_in_group(config->data)) return group::end_approvals(file).map(report_repair);
  const auto storage = service::load_seed(*config).and_then(
      [&](const notes::Seed& seed) { return service::open_storage(config->data, seed); });
  PLEDGER_TRY(storage);
  PLEDGER_TRY(wallet::Marks::want(**storage));
  PLEDGER_TRY(service::AuditTrail::add(**storage, {service::EventType::approvals_ended},
                                       service::AuditTrail::kEndedApprovals));
  return service::Approvals::remove_threshold(**storage);
}

Result<> renew(const fs::path& file) {
  PLEDGER_TRY(service::check_user_owns_wallet(file));
  return service::renew_certificate(file);
}

Result<> print_seed(const fs::path& file) {
  return config::load<Config>(file).and_then(service::load_seed).map([](const auto& seed) {
    fmt::print("{}\n", notes::export_seed(seed));
  });
}

Result<> back_up(const Caller& caller) {
  return caller.print(caller.api.call("POST", "/v1/backups", {}),
                      [](const auto& backup) { fmt::print("{}\n", text_of(backup, "folder")); });
}

}  // namespace

void add_wallet_verb(CLI::App& app, BeforeWallet before_wallet) {
  CLI::App& wallet = *app.add_subcommand("wallet", "Run a party's wallet, or call it as a clerk");
  wallet.require_subcommand(1);
  add_init(wallet, "init", "Make a wallet's folder", false);
  add_init(wallet, "restore",
           "Make a further copy of a wallet, or replace a lost one, from its seed", true);
  auto only_check = std::make_shared<bool>();
  add_configured(wallet, "run", "Serve the party's clerks",
                 [only_check, before_wallet = std::move(before_wallet)](const fs::path& file) {
                   return *only_check ? check_wallet(file) : run(file, before_wallet);
                 })
      .add_flag("--check", *only_check, "The same as `wallet check`");
  auto backup = std::make_shared<fs::path>();
  auto may_be_unverifiable = std::make_shared<bool>();
  CLI::App& check = add_configured(
      wallet, "check", "Check the configuration, its files and the way to the ledger",
      [backup, may_be_unverifiable](const fs::path& file) {
        return backup->empty() ? check_wallet(file)
                               : check_backup(file, *backup, *may_be_unverifiable);
      });
  check.add_option("--backup", *backup, "Check instead that it can be restored from this folder");
  check
      .add_flag("--allow-unverifiable", *may_be_unverifiable,
                "Accept a backup from before release 0.4, which has no checksum")
      ->needs("--backup");
  add_configured(wallet, "seed", "Print the seed. Whoever has it can act as the party", print_seed);
  auto restore = std::make_shared<RestoreOptions>();
  CLI::App& reset = add_configured(
      wallet, "reset-admin",
      "While it is stopped, or on a running member of a group, write new credentials to admin.toml",
      [restore](const fs::path& file) { return reset_admin(file, *restore); });
  reset.add_flag("--restored", restore->is_restore,
                 "The data is an older copy, such as a machine's snapshot");
  reset.add_flag("--beside", restore->is_beside, kBesideHelp);
  add_configured(
      wallet, "end-approvals",
      "While it is stopped, or on a running member of a group, remove the approval amount",
      end_approvals);
  add_change_of_seeds_passphrase(wallet, config::load<Config>);
  add_configured(wallet, "renew", "Renew the certificate that clerks see", renew);
  on_call(*wallet.add_subcommand("backup", "Copy the running wallet's data, and print where to"),
          back_up);
  add_approval_verbs(wallet);
  add_group_verbs(wallet);
  add_history_verb(wallet);
  add_members_verb(wallet);
  add_clerk_verbs(wallet);
  add_security_log_verb(wallet);
  add_sign_on_verbs(wallet);
  add_wallet_recovery_verbs(wallet);
}

}  // namespace pledger::cli
