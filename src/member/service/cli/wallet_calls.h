// What the verbs that call a running wallet share.
#pragma once

#include "service/cli/on_run.h"
#include "service/client/api_client.h"

namespace pledger::cli {

inline constexpr int kExitRefused = 2;
inline constexpr int kExitNotFinal = 3;
// Scripts wire an acceptance whose command exits 0, so one that the payment hub wires must not.
inline constexpr int kExitForHub = 4;

struct Caller {
  service::ApiClient api;
  bool wants_json = false;

  // Prints `value` as JSON, or through `for_people`.
  Result<> print(const Result<nlohmann::json>& value,
                 const std::function<void(const nlohmann::json&)>& for_people) const;
};

struct CallerOptions {
  std::string login_file;
  bool wants_json = false;

  void add_to(CLI::App& verb);
  Result<Caller> connect() const;
};

// Gives `verb` the options --login and --json, and runs `action` if it is chosen.
void on_call(CLI::App& verb, std::function<Result<>(const Caller&)> action);

// A member of an object as plain text, which is empty for a null.
std::string text_of(const nlohmann::json& object, const char* name);

// A request or a line of history, such as: draw INV-7 12.50: committed, receipt 41
std::string describe(const nlohmann::json& request);

// Options that become the parameters of a query.
using Query = std::map<std::string, std::string>;
void add_parameter(CLI::App& verb, Query& query, const std::string& name, const char* help);
void add_period(CLI::App& verb, Query& query);
std::string target(const char* path, const Query& query);

}  // namespace pledger::cli
