// Which of the waiting requests go into the next transaction.
#pragma once

#include "contracts/pool/wallet/plan/backlog.h"

namespace pledger::pool::plan {

using Entries = std::vector<const Entry*>;

// Requests that go ahead together, in the order in which they will run.
//
// One may overtake others only if the balance covers it and all of them, without counting what
// they yield. So the first in line is always covered, and nothing waits for ever. A file's row must
// also not count on what transactions in flight will yield, since a restart may lose those, and
// its earlier rows would then be judged against less than they had.
//
// Where there is a reserve, no request counts on that either. Its notes would cover the request at
// once, and the reserve would be short if what was in flight then failed.
class Basket {
 public:
  Basket(const Backlog& backlog, const Sums& sealed, const Sums& reserve)
      : expected_(sealed + backlog.in_flight().change),
        least_(sealed - backlog.in_flight().losses),
        least_before_(least_),
        reserve_(reserve) {}

  bool has(const Entry& entry) const;
  bool allows(const Entry& entry) const;
  void add(const Entry& entry);

  const Entries& entries() const { return entries_; }
  Sums change_of_notes() const { return change_ - from_reserve_; }

 private:
  Sums expected_;      // The balance once the transactions in flight commit.
  Sums least_;         // The balance if they only take, and the same for `entries_`.
  Sums least_before_;  // Without `entries_`.
  Sums reserve_;
  Sums change_;
  Sums from_reserve_;
  Entries entries_;
};

// What limits the requests of one transaction.
struct Capacity {
  const notes::Registry& registry;
  size_t most_requests = kMaxRequestsPerTx;
};

struct Filled {
  Entries entries;
  bool is_full = false;
  size_t waiting = 0;  // The ready requests that it chose from.
};

// As many ready requests as fit, in order of entry. Clerks with the fewest waiting go first, and a
// file counts as a clerk of its own.
Filled fill(const Backlog& backlog, Basket basket, const Capacity& capacity, bool is_rows_turn);
// As many refusals as fit, of those that are not ready.
Entries fill_with_doubtful_refusals(const Backlog& backlog, const Capacity& capacity);

}  // namespace pledger::pool::plan
