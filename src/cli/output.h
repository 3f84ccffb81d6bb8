// A command's result is its output, such as a seed or a statement, and not only its exit code.
#pragma once

#include <functional>

namespace pledger::cli {

// The exit code of `command`, or 1 with a message if any of its standard output was not written.
int with_output_checked(const std::function<int()>& command);

}  // namespace pledger::cli
