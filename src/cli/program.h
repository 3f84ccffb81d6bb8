// What the programs `pledger` and `pledger-lab` have in common.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "service/folder/config.h"

namespace pledger::cli {

// Sees a wallet's or a host's settings before it starts, and may change them or replace the
// process.
using BeforeWallet = std::function<void(service::Config&)>;

// Runs the command line and returns the exit code. `add_lab_verbs` adds age, bench, cluster and
// demo.
int run_program(int argc, char** argv, const std::function<void(CLI::App&)>& add_lab_verbs,
                BeforeWallet before_wallet);

}  // namespace pledger::cli
