// The JSON files that members pass to one another, for the verbs that read and write them.
#pragma once

#include <filesystem>

#include "base/files.h"
#include "document/reader.h"

namespace pledger::cli {

using Paths = std::vector<std::filesystem::path>;

Result<nlohmann::json> read_json(const std::filesystem::path& file);
Result<nlohmann::json> read_json_list(const Paths& files);
Result<> write_json(const std::filesystem::path& file, const nlohmann::json& document,
                    Access access = Access::everyone);

// Applies `read` to each file, and names the file in an error.
template <class Read>
auto read_each(const Paths& files, Read read)
    -> Result<std::vector<typename decltype(read(files[0]))::value_type>> {
  std::vector<typename decltype(read(files[0]))::value_type> values;
  for (const std::filesystem::path& file : files) {
    auto value = read(file);
    if (!value) {
      const Error& error = value.error();
      return fail(error.code, error.message.find(file) == std::string::npos
                                  ? file.string() + ": " + error.message
                                  : error.message);
    }
    values.push_back(std::move(*value));
  }
  return values;
}

}  // namespace pledger::cli
