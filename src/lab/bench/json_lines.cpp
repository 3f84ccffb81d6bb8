#include "bench/json_lines.h"

#include <fmt/format.h>

#include <fstream>

namespace pledger::bench {

Result<> read_json_lines(const std::filesystem::path& file,
                         const std::function<Result<>(const nlohmann::json&)>& take) {
  std::ifstream input(file);
  if (!input) return fail("io", fmt::format("cannot read {}", file.string()));
  size_t number = 0;
  for (std::string line; std::getline(input, line);) {
    ++number;
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    Result<> taken;
    try {
      taken = take(nlohmann::json::parse(line));
    } catch (const nlohmann::json::exception& error) {
      taken = fail("bad_line", error.what());
    }
    if (!taken) {
      return fail("bad_line",
                  fmt::format("{}, line {}: {}", file.string(), number, taken.error().message));
    }
  }
  return {};
}

Result<notes::Amount> amount_at(const nlohmann::json& line, const char* key) {
  return notes::parse_amount(line.at(key).get<std::string>());
}

}  // namespace pledger::bench
