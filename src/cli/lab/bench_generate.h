#pragma once

#include <CLI/CLI.hpp>

namespace pledger::cli {

// `pledger bench generate`.
void add_bench_generate(CLI::App& bench_verb);

}  // namespace pledger::cli
