// The verbs that enter a request, in any contract.
#pragma once

#include "service/cli/wallet_calls.h"

namespace pledger::cli {

// A request as it was typed.
struct Order {
  std::string operation;
  std::string ref;
  std::string amount;
  std::string counterparty;
  bool try_again = false;
  bool is_different = false;
  nlohmann::json details = nlohmann::json::object();

  nlohmann::json content() const;
  nlohmann::json entry() const;  // The body of the call that enters it.
};

// Gives `verb` the arguments REF and AMOUNT.
void add_content(CLI::App& verb, Order& order);

// Gives `verb` an option for one of the details. Its name has a hyphen for each underscore.
CLI::Option* add_detail(CLI::App& verb, Order& order, const std::string& name, const char* help);

void add_try_again(CLI::App& verb, bool& try_again);
void add_different(CLI::App& verb, bool& is_different);
// That, and the other flag of a verb that enters `order`.
void add_entry_flags(CLI::App& verb, Order& order);

// Enters what `body` asks for, and waits for as long as it is pending.
Result<nlohmann::json> post_and_wait(const Caller& caller, const std::string& path,
                                     const nlohmann::json& body);

// Prints a request. Unless it has committed and has not been undone, the program exits with a code
// that says why. An acceptance that is not the caller's to wire is an error.
Result<> report(const Caller& caller, const Result<nlohmann::json>& request);
// The same for the requests that one `reply` holds.
Result<> report_all(const Caller& caller, const nlohmann::json& reply,
                    const std::vector<nlohmann::json>& requests);

// Both live as long as the verb's parent.
struct EntryVerb {
  CLI::App& verb;
  Order& order;
};
// Adds the verb `operation` to `parent`. It enters a request, and waits for its answer.
EntryVerb add_entry(CLI::App& parent, const char* operation, const char* help,
                    bool has_counterparty, bool has_amount = true);

}  // namespace pledger::cli
