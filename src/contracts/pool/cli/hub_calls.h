// What the verbs for a bank's payment hub share.
#pragma once

#include "service/cli/request_verbs.h"

namespace pledger::cli {

// Every call of the hub's may be sent twice, so each waits out a restart or a takeover.
Result<nlohmann::json> send_for_hub(const Caller& caller, std::string method, std::string path,
                                    Bytes body, const char* type);
Result<nlohmann::json> ask_hub(const Caller& caller, std::string method, std::string path,
                               const nlohmann::json& body = {});
Result<nlohmann::json> look_up_in_hub(const Caller& caller, const std::string& path,
                                      const std::string& id);

// A change that the ledger has no mark of yet is in force, but an image could undo it unnoticed.
Result<> print_change(const Caller& caller, const Result<nlohmann::json>& reply,
                      void (*print)(const nlohmann::json&));
// Gives `verb` the options of a list, and prints all of its pages.
void list_by_status(CLI::App& verb, const char* path, const char* name, const char* statuses,
                    void (*print)(const nlohmann::json&));
// A bank's file may have characters that would steer a terminal.
std::string harmless(std::string text);

}  // namespace pledger::cli
