#pragma once

#include <map>
#include <string>

namespace pledger::service {

// Every code that the API gives, with its HTTP status.
const std::map<std::string, unsigned, std::less<>>& error_statuses();

}  // namespace pledger::service
