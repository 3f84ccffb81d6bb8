// Slips in a script must not pass for choices. Left alone, the parser takes an empty argument, such
// as an unset variable, for 0 or for no option at all, and 010 for eight.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace pledger::cli {

// Throws CLI::ValidationError for an empty argument, or for `--option=` with nothing after it.
void refuse_empty_arguments(std::span<char* const> arguments);

// For a count that may also be a word, and so is read as text.
CLI::Validator plain_decimal();

// Makes every number among the options of `verb`, and of the verbs below it, take only decimals.
void read_counts_as_decimals(CLI::App& verb);

}  // namespace pledger::cli
