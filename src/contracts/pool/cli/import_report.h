// What `pledger import` prints. The values are the API's, whether a wallet read the file or not.
#pragma once

#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/result.h"

namespace pledger::cli {

// Lists the refusal's bad rows, and adds to the error the options that would answer it, if any.
Error report_unread(Error error, const nlohmann::json& refusal);

// How the file was read, and what was left out.
void print_reading(std::FILE* out, const nlohmann::json& preview);
// The count and total of each operation.
nlohmann::json totals_in(const nlohmann::json& preview);
void print_totals(const nlohmann::json& preview);

// Such as: 58 of 60 committed, 2 refused
std::string progress_line(const nlohmann::json& import);

}  // namespace pledger::cli
