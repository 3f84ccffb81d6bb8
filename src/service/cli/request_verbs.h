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

  nlohmann::json content() const;
};

// Gives `verb` the arguments REF and AMOUNT.
void add_content(CLI::App& verb, Order& order);

// Prints a request. Unless it has committed, the program exits with a code that says why.
Result<> report(const Caller& caller, const Result<nlohmann::json>& request);

// Adds the verb `operation` to `parent`. It enters a request, and waits for its answer.
void add_entry(CLI::App& parent, const char* operation, const char* help, bool has_counterparty);

}  // namespace pledger::cli
