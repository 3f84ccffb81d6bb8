#pragma once

#include <map>
#include <string_view>

#include "net/http.h"

namespace pledger::service {

// The contents of web/ by file name, which the build compiles in.
const std::map<std::string_view, std::string_view>& page_files();

// The page, or one of its files, if that is what the path names.
std::optional<net::HttpReply> page_at(std::string_view path);

}  // namespace pledger::service
