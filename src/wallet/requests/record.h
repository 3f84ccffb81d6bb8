// A request from its entry until its outcome is in a seal.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "base/loop.h"
#include "wallet/requests/request.h"

namespace pledger::wallet {

using Ticket = uint64_t;  // Rises in order of entry.
using FileId = uint64_t;  // Zero for a request that was entered singly.

struct RequestRecord {
  // What survives a restart.
  struct Saved {
    Ticket ticket = 0;
    FileId file = 0;
    RequestState state;
    // The outcome that the wallet must ask the ledger for: a rejection, a withdrawal, or a refusal
    // that the contract has found certain.
    std::optional<Outcome> ruling;
  };

  Saved saved;
  Instant pending_since;  // Its entry, its approval or the wallet's start, whichever was last.
  bool has_attempt = false;
  bool is_from_earlier_run = false;  // So a transaction that this run did not make may be its own.
  bool was_beaten = false;           // Another store may have got the outcome for it.
  // The leaves of the attempts that release 0.3 saved. Only where its clerk acts on it.
  std::vector<ledger::TreeHash> earlier_attempts;
  // The seal at which the ledger first called its key spent, though the member had not used it.
  std::optional<ledger::SealNumber> blocked_since;
  absl::btree_map<uint64_t, Task> waiters;  // Each runs once there is an outcome.

  Ticket ticket() const { return saved.ticket; }
  const RequestState& state() const { return saved.state; }
  // If another copy of the wallet wins the reference, this becomes that copy's request.
  const Request& request() const { return saved.state.request; }
};

using SharedRecord = std::shared_ptr<RequestRecord>;
using RecordsByTicket = absl::btree_map<Ticket, SharedRecord>;
using RecordView = std::shared_ptr<const RequestRecord>;

}  // namespace pledger::wallet
