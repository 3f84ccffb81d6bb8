#pragma once

#include <chrono>
#include <filesystem>

#include "base/result.h"

namespace pledger::demo {

// Runs a small cluster in `folder`, plays a quarter-end on it, and tells what happens on standard
// output. Fails if any answer or balance is not the right one.
Result<> run(const std::filesystem::path& folder, std::chrono::milliseconds proving_time,
             bool has_archive);

}  // namespace pledger::demo
