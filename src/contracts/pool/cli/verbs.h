// The pool's verbs that have a file of their own.
#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json_fwd.hpp>

namespace pledger::cli {

void add_import_verb(CLI::App& app);
void add_line_verbs(CLI::App& wallet);

void print_import_policy(const nlohmann::json& policy);

}  // namespace pledger::cli
