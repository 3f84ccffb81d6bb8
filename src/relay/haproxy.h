// The relay is stock HAProxy. This writes its configuration.
#pragma once

#include "relay/config.h"

namespace pledger::relay {

// Fills the scratch folder, and returns the command that runs HAProxy on it in the foreground.
Result<std::vector<std::string>> prepare(const Config& config);

// Has HAProxy check what `prepare` would write, in a folder of its own. Then checks that each
// validator that answers is the one that the charter names.
Result<> check(Config config);

// Replaces this process with HAProxy, so it returns only an error.
Result<> run(const Config& config);

}  // namespace pledger::relay
