#include "cli/govern_calls.h"

#include <fmt/format.h>

#include "service/cli/document_files.h"

namespace pledger::cli {

using nlohmann::json;

void print_act(const char* lead, const json& act) {
  fmt::print("{} act {}: {}\n", lead, text_of(act, "act"), text_of(act, "description"));
  for (const json& member : act.value("newcomers", json::array())) {
    fmt::print("  {}  {}\n", text_of(member, "fingerprint"), text_of(member, "name"));
  }
  if (act.contains("own_share")) fmt::print("Your share is {}.\n", text_of(act, "own_share"));
  if (act.contains("effect")) fmt::print("{}\n", text_of(act, "effect"));
  if (act.contains("problem")) fmt::print("It cannot be signed: {}.\n", text_of(act, "problem"));
  fmt::print("The proposal holds until {}.\n", text_of(act, "expires"));
  if (!act.contains("hash")) return;
  const auto signers = act["signed"].get<std::vector<std::string>>();
  fmt::print("Signatures: {} of the {} needed. {}\nIts hash is {}\n", signers.size(),
             text_of(act, "needed"), fmt::join(signers, ", "), text_of(act, "hash"));
  if (act.value("enacted", false)) fmt::print("It has been enacted.\n");
}

Result<> post_act(const Caller& caller, const std::string& route, const Result<json>& body,
                  const char* lead, const char* document, const std::filesystem::path& out) {
  PLEDGER_TRY(body);
  const Result<json> answer = caller.api.call("POST", "/v1/governance/" + route, *body);
  PLEDGER_TRY(answer);
  if (document != nullptr) PLEDGER_TRY(write_json(out, answer->at(document)));
  return caller.print(answer, [&](const json& act) { print_act(lead, act); });
}

}  // namespace pledger::cli
