// Which of the waiting requests go into the next transaction.
#pragma once

#include "contracts/pool/wallet/plan/backlog.h"

namespace pledger::pool::plan {

using Entries = std::vector<const Entry*>;

// What limits the requests of one transaction.
struct Capacity {
  const notes::Registry& registry;
  size_t most_requests = kMaxRequestsPerTx;
};

// Requests that go ahead together, in the order in which they will run.
//
// One may overtake others only if the balance covers it and all of them, without counting what
// they yield. So the first in line is always covered, and nothing waits for ever. Transactions in
// flight may fail or be lost in a restart, so a file's row does not count on what they will yield.
// A single request may, and is then sent only after they have committed: see Planner::relied_on.
//
// Where there is a reserve, even the first in line does not count on that. Its notes would cover
// the request at once, and the reserve would be short if what was in flight then failed.
class Basket {
 public:
  Basket(const Backlog& backlog, const Sums& sealed, const Sums& reserve, const Capacity& capacity)
      : expected_(sealed + backlog.in_flight().change),
        least_(sealed - backlog.in_flight().losses),
        least_before_(least_),
        reserve_(reserve),
        space_(capacity.registry),
        most_requests_(capacity.most_requests) {}

  bool has(const Entry& entry) const;
  bool has_space_for(const Entry& entry) const;
  bool allows(const Entry& entry) const;
  void add(const Entry& entry);
  // As `allows`, for the rows of a run, taken together. They are the last that were added.
  bool leaves_enough(const Entries& run) const;

  const Entries& entries() const { return entries_; }
  Sums balance() const { return expected_ + change_; }  // Once it and those in flight commit.
  Sums change_of_notes() const { return change_of_notes_; }
  bool is_full() const { return entries_.size() == most_requests_; }
  // How many notes the transaction can make for the member.
  size_t outputs() const { return ledger::kNotesPerTx - (space_.sends() ? 1 : 0); }

 private:
  Sums overtaken_by(const Entry& entry) const;

  Sums expected_;      // The balance once the transactions in flight commit.
  Sums least_;         // The balance if they only take, and the same for `entries_`.
  Sums least_before_;  // Without `entries_`.
  Sums reserve_;
  Batch space_;
  size_t most_requests_;
  Sums change_;
  Sums change_of_notes_;
  Entries entries_;
};

// The ready requests that the next transaction looks at, each list in the order of the line.
struct Turns {
  Entries batch;   // As many as go together, if the notes cover them.
  Entries others;  // Some that may take the space of those that they do not cover.
  bool is_full = false;
  size_t waiting = 0;  // All the ready requests.
};

// Single requests get space before rows, and clerks with the fewest waiting before others. Files
// and floods take turns.
Turns take_turns(const Entries& ready, Basket basket);

}  // namespace pledger::pool::plan
