// A request from its entry until its outcome is in a seal.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "base/loop.h"
#include "wallet/requests/numbers.h"
#include "wallet/requests/request.h"

namespace pledger::wallet {

// Two requests that were entered as a pair have one ticket, one approval and one outcome. The first
// stands for both wherever open requests are listed, saved or handed to their contract. Where an
// earlier round of the first half stands, the contract may commit the second alone. The first is
// then forgotten, and never gets an outcome.
struct RequestRecord {
  // The place of a later file's row that asks for the same.
  struct Seat {
    FileId file;
    Rank rank;
  };

  // The same for a clerk who repeats a row, or a colleague's request.
  struct ClerksSeat {
    std::string clerk;
    Rank rank;
  };

  // What survives a restart.
  struct Saved {
    Ticket ticket{};
    FileId file{};
    RequestState state;
    // The outcome that the wallet must ask the ledger for: a rejection, a withdrawal, or a refusal
    // that the contract has found certain.
    std::optional<Outcome> ruling;
    // None for a single request that awaits approval, or waits for one that does.
    std::optional<Rank> rank{};
    std::optional<Admission> admission{};
    // It waits for this request's seal. That is its first half, and it is withdrawn if that fails.
    // For a whole pair, it is the try before.
    std::optional<Ticket> after{};
    // Set if it was entered as a pair, whose first half had been entered before: that one's round.
    std::optional<uint16_t> round_of_first{};
    bool repeats_second = false;  // Only release 0.5 set it. See upgrade/old_retries.h.
    std::vector<Seat> seats{};
  };

  Saved saved;
  // Each half of a pair has the other, until one of them is in a seal.
  std::shared_ptr<RequestRecord> second;
  std::weak_ptr<RequestRecord> first;
  Instant pending_since;  // Its entry, its approval or the wallet's start, whichever was last.
  // The end of the tip at that moment. It must heed the rows up to there.
  ledger::Position mail_end = 0;
  bool has_attempt = false;
  bool is_from_earlier_run = false;  // So a transaction that this run did not make may be its own.
  bool was_beaten = false;           // Another store may have got the outcome for it.
  // An old store took it, so it may be in no draft until its clerk is confirmed. See Outage.
  bool is_unconfirmed = false;
  // A recovery lost it. Such requests keep the order of their ranks, whoever entered them.
  bool is_asked_again = false;
  // What it said before the replay gave it new ids, and just after. A repeat may wait across that.
  std::shared_ptr<const std::pair<Request, Request>> restating;
  std::optional<Outcome> drafted_refusal;  // In its newest transaction. It survives a restart.
  std::vector<ClerksSeat> clerks_seats;    // So do these.
  // And this: how far the ledger's time at its entry was after `entered_ms`.
  int64_t clock_correction_ms = 0;
  // The leaves of the attempts that release 0.3 saved. Only where its clerk acts on it.
  std::vector<ledger::TreeHash> earlier_attempts;
  // The seal at which the ledger first called its key spent, though the member had not used it.
  std::optional<ledger::SealNumber> blocked_since;
  absl::btree_map<uint64_t, Task> waiters;  // Each runs once there is an outcome.

  Ticket ticket() const { return saved.ticket; }
  bool is_row() const { return saved.file != kNoFile; }
  bool is_decided() const { return state().outcome || (second && second->state().outcome); }
  bool awaits_confirmation() const { return is_unconfirmed && !saved.ruling; }
  // The ledger's time at its entry, by which all goes that decides money or an outcome.
  uint64_t ledger_entered_ms() const { return state().entered_ms + clock_correction_ms; }
  const RequestState& state() const { return saved.state; }
  // What the clerk said, until it has an outcome. From then on it is what the ledger has, which may
  // be another copy's request.
  const Request& request() const { return saved.state.request; }
};

// Whether the first half of a pair stands, and a try of the second has ended since. What the first
// yielded may then be gone, so the next try brings a new first half for its contract to choose.
inline bool has_served(const RequestState& first, const RequestState& second) {
  return first.outcome == Outcome::committed && second.outcome && first.position <= second.position;
}

// As the store has it.
struct OpenRequest {
  RequestRecord::Saved saved;
  std::optional<RequestState> second{};
};

using SharedRecord = std::shared_ptr<RequestRecord>;
using RecordsByTicket = absl::btree_map<Ticket, SharedRecord>;
using RecordView = std::shared_ptr<const RequestRecord>;

}  // namespace pledger::wallet
