// Every request that the member has made: in memory until its outcome is sealed, then on disk.
#pragma once

#include <map>
#include <set>

#include "contracts/pool/wallet/plan/job.h"
#include "wallet/request.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

struct Record {
  // What survives a restart.
  struct Saved {
    plan::Ticket ticket = 0;  // Rises in order of entry.
    uint64_t file = 0;        // The ticket of its file's first order, or 0.
    RequestState state;
  };

  Saved saved;
  bool is_covered = false;              // As last judged, until its outcome is sealed.
  std::optional<pool::Outcome> reason;  // Why it was last judged not to be.
  bool has_attempt = false;
  std::vector<Callback<const RequestState&>> waiters;

  const RequestState& state() const { return saved.state; }
  const pool::Request& request() const { return saved.state.request; }
};

using SharedRecord = std::shared_ptr<Record>;

class Book {
 public:
  // What the requests that are covered, and not yet sealed, add up to.
  struct InFlight {
    pool::Balances change;
    Amount amounts;
  };

  // `on_outcome` is told once of each request that gets one.
  Book(Store& store, Callback<SharedRecord> on_outcome)
      : store_(store), on_outcome_(std::move(on_outcome)) {}

  Result<> load();

  // The newest round of a request, or null. `ref` is normalised.
  Result<SharedRecord> find(Operation operation, const std::string& ref) const;
  SharedRecord find_unsealed(Operation operation, const std::string& ref) const;
  // The one with this request's marker, if it is in memory.
  SharedRecord with_marker(const pool::Request& request) const;
  // Those with no outcome.
  const std::map<plan::Ticket, SharedRecord>& pending() const { return pending_; }
  const InFlight& in_flight() const { return in_flight_; }
  bool has_covered_before(plan::Ticket ticket) const;
  plan::Ticket next_ticket() const { return next_ticket_; }

  SharedRecord add(RequestState state, uint64_t file);
  void set_covered(Record& record, bool is_covered);
  // The ledger committed this decision. Nothing is written: a restart reads it from the feed.
  void decide(const pool::Decision& decision, ledger::Position position);
  // The decision is in the seal at hand. Returns the clerk who entered it, if any.
  std::string archive(const pool::Decision& decision, ledger::Position position,
                      uint64_t unix_time_ms);

 private:
  SharedRecord remember(Record::Saved saved);

  Store& store_;
  Callback<SharedRecord> on_outcome_;
  std::map<pool::Request::Identity, SharedRecord, std::less<>> unsealed_;
  std::map<plan::Ticket, SharedRecord> pending_;
  std::set<plan::Ticket> covered_;
  InFlight in_flight_;
  plan::Ticket next_ticket_ = 1;
};

}  // namespace pledger::wallet
