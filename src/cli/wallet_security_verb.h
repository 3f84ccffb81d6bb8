#pragma once

#include <CLI/CLI.hpp>

namespace pledger::cli {

void add_security_log_verb(CLI::App& wallet);

}  // namespace pledger::cli
