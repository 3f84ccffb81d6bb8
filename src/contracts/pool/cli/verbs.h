// The pool's verbs that have a file of their own.
#pragma once

#include "service/cli/request_verbs.h"

namespace pledger::cli {

void add_account_verbs(CLI::App& wallet);
void add_bank_file_verbs(CLI::App& wallet);
void add_wire_verbs(CLI::App& wallet);
void add_import_verb(CLI::App& app);
void add_line_verbs(CLI::App& wallet);
void add_loan_verbs(CLI::App& wallet);

void print_import_policy(const nlohmann::json& policy);

// Prints a report as the wallet sends it.
Result<> print_reply(const Caller& caller, const char* path, const Query& query);
// Has `verb` print a list for people, as JSON or as CSV. Its query lives as long as it does.
Query& add_list(CLI::App& verb, const char* path, void (*for_people)(const nlohmann::json&));
void add_until(CLI::App& verb, Query& query);
// The options --loan and --invoice.
void add_loan_names(CLI::App& verb, Order& order);

}  // namespace pledger::cli
