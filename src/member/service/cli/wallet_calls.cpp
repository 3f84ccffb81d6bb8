#include "service/cli/wallet_calls.h"

#include <fmt/format.h>

namespace pledger::cli {

using nlohmann::json;

Result<> Caller::print(const Result<json>& value,
                       const std::function<void(const json&)>& for_people) const {
  PLEDGER_TRY(value);
  if (wants_json) {
    fmt::print("{}\n", value->dump());
  } else {
    for_people(*value);
  }
  return {};
}

void CallerOptions::add_to(CLI::App& verb) {
  verb.add_option("--login", login_file, "The file with the wallet's address and your token")
      ->envname("PLEDGER_LOGIN");
  verb.add_flag("--json", wants_json, "Print JSON");
}

Result<Caller> CallerOptions::connect() const {
  if (login_file.empty()) {
    return fail("no_login", "name a login file, such as admin.toml, with --login or PLEDGER_LOGIN");
  }
  return service::ApiClient::open(login_file).map([&](service::ApiClient api) {
    return Caller{std::move(api), wants_json};
  });
}

void on_call(CLI::App& verb, std::function<Result<>(const Caller&)> action) {
  auto options = std::make_shared<CallerOptions>();
  options->add_to(verb);
  on_run(verb, [options, action = std::move(action)]() -> Result<> {
    const Result<> done = options->connect().and_then(action);
    if (done) return {};
    std::string message = done.error().message;
    if (done.error().code == "lookalike") message += " (--different)";
    if (options->wants_json)
      message += " [" + done.error().code + "]";  // As docs/errors.md has it.
    return fail(done.error().code, message);
  });
}

std::string text_of(const json& object, const char* name) {
  const json value = object.value(name, json());
  if (value.is_null()) return "";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string describe(const json& request) {
  const auto has = [&](const char* name) { return !request.value(name, json()).is_null(); };
  std::string line = text_of(request, "operation");
  if (has("ref")) line += " " + text_of(request, "ref");
  if (text_of(request, "amount") != "0.00") line += " " + text_of(request, "amount");
  if (has("counterparty")) {
    line += request.value("received", false) ? " from " : " to ";
    line += text_of(request, "counterparty");
  }
  if (has("details") && !request.at("details").empty()) line += " " + text_of(request, "details");
  if (has("status")) line += ": " + text_of(request, "status");
  if (has("receipt")) line += ", receipt " + text_of(request["receipt"], "position");
  if (request.value("repeat", false)) line += " (entered before)";
  if (has("reason")) line += ". " + text_of(request["reason"], "message");
  if (has("waits")) return line + ". " + text_of(request, "waits");
  // A command that fails gives no order to wire.
  if (request.value("conflict", false) && request.value("/wire/by"_json_pointer, "") == "you")
    return line + ". To see who wires it, repeat the acceptance with no value date.";
  if (has("wire") && !has("reason")) return line + ". " + text_of(request["wire"], "message");
  if (has("reversal")) return line + ". " + text_of(request["reversal"], "message");
  if (has("undone")) return line + ". UNDONE: " + text_of(request["undone"], "message");
  if (has("payment") && request["operation"] == "pay") {
    const std::string status = text_of(request["payment"], "status");
    line += ". The payment " +
            (status == "awaiting" ? "awaits the bank's answer" : "is " + status) + ".";
  }
  return line;
}

void add_parameter(CLI::App& verb, Query& query, const std::string& name, const char* help) {
  verb.add_option("--" + name, query[name], help);
}

void add_period(CLI::App& verb, Query& query) {
  add_parameter(verb, query, "from",
                "The start: 2027-01-01 (in UTC), or 2027-01-01T09:00:00+01:00");
  add_parameter(verb, query, "until", "The end, which is not included");
}

std::string target(const char* path, const Query& query) {
  return service::with_query(path, {query.begin(), query.end()});
}

}  // namespace pledger::cli
