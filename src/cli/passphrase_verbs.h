// `change-passphrase`, for a wallet, a host and a validator.
#pragma once

#include <CLI/CLI.hpp>

#include "passphrase/passphrase.h"
#include "service/folder/config.h"

namespace pledger::cli {

// Adds --PREFIXpassphrase-file and --PREFIXpassphrase-command, of which at most one may be given.
CLI::App& add_passphrase_options(CLI::App& verb, const std::string& prefix,
                                 std::filesystem::path& file, config::Command& command,
                                 const std::string& help);

// `load` reads the settings that a wallet and a host share.
void add_change_of_seeds_passphrase(
    CLI::App& parent, std::function<Result<service::Config>(const std::filesystem::path&)> load);
void add_change_of_validators_passphrase(CLI::App& parent);

}  // namespace pledger::cli
