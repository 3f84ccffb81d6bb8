// The end of the demo: what each party sees, beside what the ledger holds.
#pragma once

#include "cluster/cluster.h"
#include "demo/clerks.h"

namespace pledger::demo {

struct Expected {
  std::string party;
  std::string limit;
  std::string drawn;
};

Result<> show_balances(const Clerks& clerks, const std::vector<Expected>& expected);

// Each committed request, beside its transaction as a validator serves it.
Result<> show_ledger(const cluster::Cluster& cluster, std::vector<Committed> committed);

// Fails if a reference or an amount is in any file of a validator or a relay.
Result<> search_for_leaks(const cluster::Layout& layout, const std::vector<Committed>& committed);

// Waits for the party's newest payment to have this status, and returns its id.
Result<std::string> show_payment(const Clerks& clerks, const std::string& party,
                                 const std::string& status);
Result<> show_line(const Clerks& clerks, const std::string& bank, const std::string& borrower,
                   const std::string& paid_out);

}  // namespace pledger::demo
