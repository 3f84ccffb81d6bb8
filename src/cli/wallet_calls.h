// What the verbs that call a running wallet share.
#pragma once

#include "cli/verbs.h"
#include "service/client/api_client.h"

namespace pledger::cli {

inline constexpr int kExitRefused = 2;
inline constexpr int kExitNotFinal = 3;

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

void add_clerk_verbs(CLI::App& wallet);
void add_request_verbs(CLI::App& wallet);
void add_report_verbs(CLI::App& wallet);

}  // namespace pledger::cli
