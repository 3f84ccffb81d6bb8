// TOML configuration files. A part lists its settings once, and that list reads a file, checks it,
// and writes a commented one:
//
//   config::Settings settings_of(Config& config) {
//     return {{"id", &config.id, "This validator's place in the charter.", config::kRequired},
//             {"data", &config.data, "The folder for the ledger."}};
//   }
#pragma once

#include <chrono>
#include <filesystem>
#include <variant>
#include <vector>

#include "base/result.h"
#include "net/address.h"

namespace pledger::config {

inline constexpr bool kRequired = true;
inline constexpr uint64_t kMostThreads = 1024;

// A line for the shell.
struct Command {
  std::string line;
  std::filesystem::path named_in{};  // The file that it was read from, if any.
};

struct Setting {
  std::string_view key;
  // A relative path, a default too, is taken from the file's folder. Milliseconds are a whole
  // number.
  std::variant<bool*, uint32_t*, uint64_t*, std::chrono::milliseconds*, std::string*,
               std::filesystem::path*, net::Address*, std::vector<std::string>*,
               std::vector<net::Address>*, Command*>
      value;
  std::string_view help;
  bool required = false;       // Otherwise the value stays as it was when the key is absent.
  uint64_t most = UINT64_MAX;  // For a number.
};
using Settings = std::vector<Setting>;

// The error names every unknown key, missing key and bad value, each with its line.
Result<> read_settings(const std::filesystem::path& file, const Settings& settings);
// Changes one setting from KEY=VALUE, in which text has no quotes and a list has only commas.
Result<> change_setting(std::string_view change, const Settings& settings);
std::string format_settings(const Settings& settings);

template <class Config>
Result<Config> load(const std::filesystem::path& file) {
  Config config;
  PLEDGER_TRY(read_settings(file, settings_of(config)));
  return config;
}

template <class Config>
std::string to_toml(Config config) {
  return format_settings(settings_of(config));
}

}  // namespace pledger::config
