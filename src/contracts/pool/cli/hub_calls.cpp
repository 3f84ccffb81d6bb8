#include "contracts/pool/cli/hub_calls.h"

#include <fmt/format.h>

namespace pledger::cli {

using nlohmann::json;

Result<json> send_for_hub(const Caller& caller, std::string method, std::string path, Bytes body,
                          const char* type) {
  const net::HttpRequest request{.method = std::move(method),
                                 .target = std::move(path),
                                 .headers = {{"Content-Type", type}},
                                 .body = std::move(body)};
  const auto say_why = [](std::string_view why) { fmt::print(stderr, "{}\n", why); };
  return caller.api.send_patiently(request, say_why, /*was_reached=*/false)
      .and_then(service::read_response);
}

Result<json> ask_hub(const Caller& caller, std::string method, std::string path, const json& body) {
  const std::string text =
      body.is_null() ? "" : body.dump(-1, ' ', false, json::error_handler_t::replace);
  return send_for_hub(caller, std::move(method), std::move(path), to_bytes(as_bytes(text)),
                      "application/json");
}

Result<json> look_up_in_hub(const Caller& caller, const std::string& path, const std::string& id) {
  return ask_hub(caller, "GET", path + "/" + net::percent_encode(id));
}

Result<> print_change(const Caller& caller, const Result<json>& reply, void (*print)(const json&)) {
  PLEDGER_TRY(caller.print(reply, print));
  if (reply->value("recorded", true)) return {};
  fmt::print(stderr, "It is in force, but the ledger has no mark of it yet.\n");
  throw CLI::RuntimeError(kExitNotFinal);
}

void list_by_status(CLI::App& verb, const char* path, const char* name, const char* statuses,
                    void (*print)(const json&)) {
  auto query = std::make_shared<Query>(Query{{"limit", "1000"}});
  add_parameter(verb, *query, "status", statuses);
  on_call(verb, [=](const Caller& caller) -> Result<> {
    json all = json::array();
    while (true) {
      Result<json> page = ask_hub(caller, "GET", target(path, *query));
      PLEDGER_TRY(page);
      std::ranges::move((*page)[name], std::back_inserter(all));
      (*query)["before"] = text_of(*page, "next_before");
      if (!query->at("before").empty()) continue;
      (*page)[name] = std::move(all);
      return caller.print(page, print);
    }
  });
}

std::string harmless(std::string text) {
  for (size_t at = 0; at < text.size(); ++at) {
    const bool is_c1 = text[at] == '\xc2' && static_cast<uint8_t>(text[at + 1]) < 0xa0;
    if (is_c1 || static_cast<uint8_t>(text[at]) < ' ') text.replace(at, is_c1 ? 2 : 1, "?");
  }
  return text;
}

}  // namespace pledger::cli
