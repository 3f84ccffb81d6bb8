#pragma once

#include <string_view>

namespace pledger {

// This program's release, such as "0.3.0".
std::string_view release();

}  // namespace pledger
