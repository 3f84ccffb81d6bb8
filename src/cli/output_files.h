// A mistyped `--out` must destroy nothing, though any step may be run again. So a command replaces
// only a file that has the form of its own output.
#pragma once

#include <CLI/CLI.hpp>

namespace pledger::cli {

// An option names its form as its type. Without one, `--out` is for JSON and `--result` for a
// sheet.
inline constexpr const char* kSheetOutput = "SHEET";
inline constexpr const char* kRequestOutput = "CSR";
inline constexpr const char* kViewingKeyOutput = "KEY";
inline constexpr const char* kActOutput = "ACT";

// Holds every `--out` and `--result` of `verb`, and of the verbs below it, to that rule.
void guard_output_files(CLI::App& verb);

}  // namespace pledger::cli
