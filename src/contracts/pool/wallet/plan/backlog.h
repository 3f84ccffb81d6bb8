// The line: requests that have passed the gate and are not sealed yet, and the outcome that each is
// to get.
#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <functional>
#include <set>

#include "contracts/pool/wallet/plan/job.h"
#include "contracts/pool/wallet/plan/sums.h"

namespace pledger::pool::plan {

// Which of the pool's terms stops an operation, if any.
using Bar = std::function<std::optional<Outcome>(Operation)>;

// A count of entries so far. Tickets do not serve, since an approval enters an old one again.
using Mark = uint64_t;

// The most that some rows with no outcome could add to the balance, and take from it.
struct Undecided {
  Sums gains;
  Sums losses;

  bool operator==(const Undecided&) const = default;
  Undecided operator-(const Undecided& other) const {
    return {gains - other.gains, losses - other.losses};
  }
  void operator+=(const Undecided& other) { *this = {gains + other.gains, losses + other.losses}; }
};

struct Entry {
  Want want;
  bool is_row = false;    // Of a file or a flood.
  Undecided kept_before;  // The earlier rows of its lane that are still at the gate.
  Mark mark = 0;
  Sums change;               // To the balance beyond the reserve, if it commits.
  Sums from_reserve;         // What it then takes from the reserve besides.
  std::optional<JobId> job;  // The one that carries it.
  // Its job fixes its outcome, because it commits there or is part of a run. Otherwise it is judged
  // afresh each time, and the job is dropped if the outcome changes.
  bool is_carried = false;
  bool is_in_flight = false;  // It is carried, and commits.

  // The rest is set by Backlog::judge.
  JobId last_served = 0;             // The newest job that had a request of its lane.
  bool was_refused = false;          // When it was last judged.
  std::optional<Outcome> outcome;    // None while that depends on an approval.
  bool is_ready = false;             // It may join any job.
  bool is_certain = false;           // Of a refusal: it may be sent.
  bool needs_run = false;            // Its outcome depends on earlier rows of its lane: see Run.
  bool is_behind_undecided = false;  // An earlier row of its lane has no outcome.
  bool may_join_run = false;         // It takes nothing that such a row could take from a reserve.
  Sums needs;                        // What later requests must leave for it, if they overtake it.
  Sums needed_before;                // The same for all earlier requests.
  // The parts that the sealed balance has lacked for it, at some time since it was confirmed.
  std::bitset<Sums::kParts> has_lacked;

  std::pair<Place, Ticket> rank() const { return {*want.place, want.ticket}; }
  // Single requests get space first, and then the files and floods in turn.
  std::pair<bool, JobId> precedence() const { return {is_row, last_served}; }
  Sums change_with_reserve() const { return change - from_reserve; }
  Sums change_of_notes() const {
    return change_with_reserve() + (want.payment ? Sums{} : want.earmark());
  }
  bool is_waiting() const { return outcome && !job; }
  bool commits() const { return outcome == Outcome::committed; }
  bool is_refused() const { return outcome && !commits(); }
  // Of a payment. It spends reserved cash, so it shares a transaction only with its like.
  bool is_return() const {
    return want.request.operation == Operation::return_payment && commits() && change == Sums{};
  }
  bool is_decided_by_balance() const;
  bool has_been_true() const;  // Of a refusal for want of money.
  Outcome outcome_against(const Sums& balance) const;
};

// Requests are judged in order of place, against the balance that the transactions in flight will
// leave. They are served in almost any order: see Basket.
//
// A refusal for want of money must have been true at some place in the ledger's order. So it is
// certain only once the sealed balance lacks the amount, and the wallet has read all that had
// committed when the request came. Receipts do not count: they could show a draw but miss the
// grant before it.
//
// A lane's requests, here called its rows, get exactly the outcomes of running them in order. A row
// may go in any order if it gets one outcome whichever of the earlier rows commit, and changes none
// of theirs. Any other needs a Run. One that depends on a row which awaits approval, or which a
// freeze or a suspension bars, has no outcome until that row has one.
//
// Where there is a reserve, no request takes what an earlier one lacks until that refusal is
// certain. A restart could otherwise commit the earlier one while the later is still in flight, and
// the reserve's notes would cover both. For the same reason, a request waits after a restart if it
// needs what a later one that `was_sent` takes. A row waits for a later row of its own lane only if
// that went alone. The balance covered both then, so it happens only if a colleague has taken some.
class Backlog {
 public:
  // What the requests that are to commit add up to.
  struct Totals {
    Sums change;
    Sums::Cents amounts = 0;
  };
  // The same for those in flight.
  struct InFlight {
    Sums change;
    Sums gains;
    Sums losses;
    Sums earmarked;  // By the draws.
  };
  using ByTicket = absl::btree_map<Ticket, Entry>;

  void enter(Entry entry);
  void erase(Ticket ticket);  // It must have no job.
  Entry& at(Ticket ticket) { return entries_.at(ticket); }
  // The draw may be in a job.
  void set_cash(Ticket draw, Cash cash, const std::optional<LedgerRequest>& payment);
  void assign(const Job& job);
  // The job will never be sent, but keeps its requests until it is released.
  void discount(const Job& job);
  void release(const Job& job);
  Mark mark() const { return entered_; }
  void on_confirmed(Mark mark) { confirmed_ = std::max(confirmed_, mark); }

  // Appends the refusals for want of money that have just become certain to `rulings`.
  // `sealed` is the balance beyond the reserve and the `funds` of payments. It is below zero if the
  // reserve is not met.
  void judge(const Sums& sealed, const Sums& reserve, const Sums& funds, const Bar& bar,
             std::vector<Job::Item>& rulings);

  const ByTicket& entries() const { return entries_; }
  const std::vector<Entry*>& in_order() const { return in_order_; }  // As of `judge`.
  const Totals& totals() const { return totals_; }                   // As of `judge`.
  const InFlight& in_flight() const { return in_flight_; }

 private:
  struct Ahead;
  struct Lane;

  void count_in_flight(const Entry& entry, bool is_added);
  void set_carried(Entry& entry, Outcome outcome, bool is_carried);
  void judge(Entry& entry, std::optional<Outcome> fixed, Ahead& ahead, Lane& lane) const;
  static void keep_refusal(Entry& entry, const Ahead& ahead);
  void judge_refusal(Entry& entry, Ahead& ahead) const;
  static void count_owed(const Entry& entry, bool is_added, Ahead& ahead, Lane& lane);

  ByTicket entries_;
  std::vector<Entry*> in_order_;
  std::set<Ticket> sent_;  // The entries that `was_sent`.
  absl::btree_map<LaneId, JobId> served_;
  Totals totals_;
  InFlight in_flight_;
  Mark entered_ = 0;
  Mark confirmed_ = 0;
};

}  // namespace pledger::pool::plan
