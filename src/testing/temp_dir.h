#pragma once

#include "base/temp_dir.h"

namespace pledger::testing {

using pledger::TempDir;

}  // namespace pledger::testing
