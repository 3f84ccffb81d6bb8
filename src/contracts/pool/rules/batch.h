// Tells a planner, in constant time, whether one more request fits a transaction.
#pragma once

#include <set>

#include "contracts/pool/rules/numbered_key.h"
#include "contracts/pool/rules/request.h"

namespace pledger::pool {

inline constexpr size_t kMaxRequestsPerTx = ledger::kRequestKeysPerTx;

// Collects decisions that are sure to fit in one transaction, in any order and beside any inputs
// and outputs. It does not look at balances.
class Batch {
 public:
  // The exporters that read this bank's attachments.
  using Listeners = std::set<MemberId>;

  // The registry and the listeners must outlive it.
  explicit Batch(const notes::Registry& registry, ledger::Format format = ledger::kCurrentFormat,
                 const Listeners* listeners = nullptr)
      : registry_(&registry), format_(format), listeners_(listeners) {}

  // Adds it, unless no request key is left, a box would overflow, or the decision names a second
  // counterparty. Its request must pass check_request, and then always fits an empty batch.
  bool add(const Decision& decision);
  // The same for a key, which takes the place of one request. Before format 4 only a serial, a
  // stamp or a knock fits, and its line is then the counterparty.
  bool add(const NumberedKey& key);

  std::optional<MemberId> counterparty() const { return counterparty_; }
  // Whether a note goes to the counterparty, which leaves room for one output fewer.
  bool sends() const { return addressed_bytes_ > 0; }
  // Whether it fits only because its counterparty listens.
  bool needs_a_listener() const { return needs_a_listener_; }

 private:
  bool take(std::optional<MemberId> to, size_t own_bytes, size_t addressed_bytes,
            const Balances& sent);

  const notes::Registry* registry_;
  ledger::Format format_;
  const Listeners* listeners_;
  bool needs_a_listener_ = false;
  std::optional<MemberId> counterparty_;
  size_t size_ = 0;
  size_t own_bytes_ = 0;
  size_t addressed_bytes_ = 0;
  Balances sent_;  // One cent for each request that sends that part.
};

// Whether an exporter that does not listen could get this payback in format 4.
bool fits_a_scan_row(const LedgerRequest& payback);

}  // namespace pledger::pool
