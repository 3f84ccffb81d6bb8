#pragma once

#include <CLI/CLI.hpp>

namespace pledger::cli {

void add_sign_on_verbs(CLI::App& wallet);

}  // namespace pledger::cli
