// How a verb of the `pledger` program ends.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace pledger::cli {

// Runs `action` if `verb` is chosen. Its error goes to standard error, and the program exits 1.
void on_run(CLI::App& verb, std::function<Result<>()> action);

}  // namespace pledger::cli
