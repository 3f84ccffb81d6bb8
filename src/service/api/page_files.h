#pragma once

#include <map>
#include <string_view>

namespace pledger::service {

// The contents of web/ by file name, which the build compiles in.
const std::map<std::string_view, std::string_view>& page_files();

}  // namespace pledger::service
