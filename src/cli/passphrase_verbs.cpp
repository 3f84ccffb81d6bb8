#include "cli/passphrase_verbs.h"

#include <fmt/format.h>

#include "cli/options.h"
#include "service/folder/passphrase_change.h"
#include "validator/server/config.h"
#include "validator/server/keys.h"

namespace pledger::cli {
namespace {

using ChangePassphrase =
    std::function<Result<>(const std::filesystem::path&, const passphrase::Source&)>;

CLI::App& add_passphrase_change(CLI::App& parent, const char* help, ChangePassphrase change) {
  auto old = std::make_shared<passphrase::Source>();
  CLI::App& verb = add_configured(
      parent, "change-passphrase", help,
      [old, change = std::move(change)](const auto& file) { return change(file, *old); });
  return add_passphrase_options(verb, "old-", old->file, old->command, "The passphrase so far");
}

void name_each(std::span<const std::filesystem::path> backups, std::string_view fate) {
  for (const std::filesystem::path& backup : backups) fmt::print("{}: {}\n", fate, backup.string());
}

}  // namespace

CLI::App& add_passphrase_options(CLI::App& verb, const std::string& prefix,
                                 std::filesystem::path& file, config::Command& command,
                                 const std::string& help) {
  CLI::App& group = *verb.add_option_group("Passphrase", help);
  add_path(group, ("--" + prefix + "passphrase-file").c_str(), file, "Holds it");
  group.add_option("--" + prefix + "passphrase-command", command.line,
                   "Prints it, as from a KMS or an HSM");
  return *group.require_option(0, 1);
}

void add_change_of_seeds_passphrase(
    CLI::App& parent, std::function<Result<service::Config>(const std::filesystem::path&)> load) {
  const auto change = [load = std::move(load)](const std::filesystem::path& file,
                                               const passphrase::Source& old) {
    return load(file)
        .and_then(
            [&](const service::Config& config) { return service::change_passphrase(config, old); })
        .map([](const service::PassphraseChange& done) {
          fmt::print("The new passphrase opens the seed. Backups changed: {}.\n",
                     done.changed.size() + done.changed_in_doubt.size());
          name_each(done.changed, "Changed");
          name_each(done.changed_in_doubt,
                    "Changed. If another copy of this wallet made it, that copy now needs the new "
                    "passphrase for it");
          name_each(done.of_other_copies,
                    "Left under the old passphrase, since another copy of this wallet made it");
          name_each(done.closed,
                    "Left alone, since this user cannot open it with either passphrase");
        });
  };
  add_passphrase_change(
      parent, "While it is stopped, move to the passphrase that its TOML file now names", change)
      .require_option(1);
}

void add_change_of_validators_passphrase(CLI::App& parent) {
  const auto change = [](const std::filesystem::path& file,
                         const passphrase::Source& old) -> Result<> {
    const auto config = config::load<validator::Config>(file);
    PLEDGER_TRY(config);
    PLEDGER_TRY(validator::change_passphrase(config->keys, old, config->passphrase));
    fmt::print("{}\n", config->passphrase.is_given() ? "The new passphrase opens the keys."
                                                     : "The keys have no passphrase.");
    return {};
  };
  add_passphrase_change(parent, "Put its keys under the passphrase that its TOML file now names",
                        change);
}

}  // namespace pledger::cli
