#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/result.h"
#include "notes/amount.h"

namespace pledger::bench {

// Gives `take` each line that is not blank. An error, also one that reading a member throws, comes
// back with the file and the line's number.
Result<> read_json_lines(const std::filesystem::path& file,
                         const std::function<Result<>(const nlohmann::json&)>& take);

Result<notes::Amount> amount_at(const nlohmann::json& line, const char* key);

// As a JSON string.
inline std::string quote(const std::string& text) { return nlohmann::json(text).dump(); }

}  // namespace pledger::bench
