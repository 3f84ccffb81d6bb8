// What the verbs of `pledger govern` share.
#pragma once

#include <filesystem>

#include "service/cli/wallet_calls.h"

namespace pledger::cli {

void print_act(const char* lead, const nlohmann::json& act);

// Posts `body` to a route of governance, and prints what the act is. With `document`, it saves
// that member of the answer in `out`.
Result<> post_act(const Caller& caller, const std::string& route,
                  const Result<nlohmann::json>& body, const char* lead,
                  const char* document = nullptr, const std::filesystem::path& out = {});

}  // namespace pledger::cli
