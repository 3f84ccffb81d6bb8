#pragma once

#include "config/settings.h"

namespace pledger::passphrase {

// Runs it with /bin/sh and no input, and gives what it prints, which touches no disk. Its errors
// go where ours do. No message has the command or its output, since either may hold a secret.
Result<std::string> output_of(const config::Command& command,
                              std::chrono::milliseconds patience = std::chrono::minutes(1));

}  // namespace pledger::passphrase
