// The open requests that are bound to their outcomes, as the store has them. See
// judge/judge_binding.cpp.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>

#include "contracts/pool/rules/request.h"
#include "wallet/requests/record.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class Bindings {
 public:
  explicit Bindings(wallet::Store& store) : store_(store) {}
  Result<> load();

  // Call it when the pool first hears of the request in this run.
  void on_listed(const wallet::RequestRecord& record);
  bool has(wallet::Ticket ticket) const { return bound_.contains(ticket.value); }
  void set(wallet::Ticket ticket, bool is_bound);
  std::optional<Outcome> refusal_of(wallet::Ticket ticket) const;
  void keep_refusal(wallet::Ticket ticket, std::optional<Outcome> refusal);
  void forget(wallet::Ticket ticket);

 private:
  wallet::Store& store_;
  absl::flat_hash_set<uint64_t> bound_;
  absl::flat_hash_map<uint64_t, Outcome> refusals_;
  bool is_store_older_ = false;  // Release 0.5 or 0.6 wrote it last.
};

}  // namespace pledger::pool
