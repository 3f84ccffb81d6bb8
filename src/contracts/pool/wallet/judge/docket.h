// The open requests, in the order in which the judge takes them up.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>

#include "contracts/pool/wallet/judge/rules.h"
#include "wallet/requests/numbers.h"

namespace pledger::pool::judging {

using wallet::Admission;
using wallet::Rank;
using wallet::Turn;
using JobId = Numbered<struct JobIdTag>;  // A transaction, from the start of its proof to its seal.

// A file, or one clerk's single requests. Each keeps its order.
struct LaneId {
  uint64_t name = 0;
  bool is_file = false;

  auto operator<=>(const LaneId&) const = default;
};

// The requests that a recovery has lost keep their old order, whoever entered them. They had their
// answers once, so none is ever withdrawn for being overtaken.
inline constexpr LaneId kLostRequests{wallet::kNoFile.value, /*is_file=*/true};

// A request that needs an outcome. A draw-and-pay is given as its payment.
struct Want {
  Rank rank{};  // Also its name.
  LedgerRequest request{};
  PayKind kind{};
  uint16_t round_of_draw = 0;  // Of a draw-and-pay.
  LaneId lane{};
  // It keeps its place in its lane, and may or may not commit, but that is not for the judge to say
  // yet. It awaits approval or its draw, or it stands for a request of another lane.
  bool is_blocked = false;
  bool awaits_a_person = false;      // So it may stay blocked for hours.
  std::optional<Rank> stands_for{};  // The request of another lane.
  // Of a payment, the open draw of its own lane that it is tied to. See judge_ties.cpp.
  std::optional<Rank> draw{};
  // It was to commit when a later request of its lane was taken up. See judge_binding.cpp.
  bool is_bound = false;
  std::optional<Outcome> kept_refusal{};  // It has left with this, and gets it again. Likewise.
  std::optional<Outcome> ruling{};        // An outcome that is already fixed. Never `committed`.
  // Set on entry if a transaction from before a restart may have it.
  std::optional<Admission> admission{};
  // It kept the rank of its entry through an approval, so later ones of its lane may have left.
  bool has_just_started = false;
  // Its place in the order of entry, which an approval does not change, as it may its rank.
  wallet::Ticket ticket{};

  bool is_pair() const { return kind == PayKind::with_draw || kind == PayKind::again; }
  bool is_stop() const { return request.operation == Operation::stop && !ruling; }
  bool may_keep_a_bar() const { return request.to && lane != kLostRequests; }
  bool keeps_a_bar() const { return kept_refusal && is_barred(uint8_t(*kept_refusal)); }
  bool keeps_a_lack() const { return kept_refusal && !keeps_a_bar(); }
  // Its amount and details are then provisional until it is in a job.
  bool is_completed_in_turn() const { return kind >= PayKind::in_turn; }
  // Whether it only moves the member's own balances, so that it does the same wherever it commits.
  bool is_plain() const;
  // Whether no later request of its lane may pass it and add to what it takes, once it is admitted.
  // A tied payment has its draw's cash, as a draw-and-pay has.
  bool bars_later_gifts(Values values) const {
    return !ruling &&
           (lane == kLostRequests || (!draw && can_be_forestalled(request, kind, values)));
  }
  // To the member's notes, if it commits. `redraws` is as in its Verdict.
  Sums change(bool redraws = false) const;
};

// What some requests add to the balances, and the sum of their amounts.
struct Totals {
  Sums change;
  Cents amounts = 0;
};

struct Lane;

struct Entry {
  Want want;
  Lane* lane = nullptr;
  std::optional<JobId> job{};
  uint8_t result = 0;       // Of its verdict in its job.
  bool is_row = false;      // It gives way to single requests. See Docket::bring_forward.
  bool is_resumed = false;  // It came with an admission.
  bool came_bound = false;  // So a transaction from before a restart may pass it at any time.
  bool has_fitted = false;  // A job has had it to commit, so later paybacks may count on that.
  bool is_early = false;    // It was admitted ahead of an earlier request of its lane.
  bool is_doomed = false;   // Its job will never be sent, but has yet to give it up.
  uint8_t tries_apart = 0;  // See judge_gains.cpp.
  uint64_t arrival = 0;     // These rise as requests are entered or approved.
  Rank last_ahead{};        // Of its lane's requests that had left before it was approved.

  // Only the requests of its lane beyond this can pass it.
  Rank place() const { return std::max(want.rank, last_ahead); }

  Sums change() const { return want.change((result & kRedraws) != 0); }  // In its job.
  Turn turn() const { return want.admission.value().turn; }
  bool is_from(const Lane& of, Rank first) const { return lane == &of && want.rank >= first; }
  // Whether a later request of its lane has committed, as far as anyone can tell.
  bool is_overtaken() const;
  bool may_be_overtaken() const;  // One is on its way.
  // Only completing a payback shows that its loans do not take it, so it was never to commit.
  bool has_never_fitted() const {
    return want.kind == PayKind::unfit && !has_fitted && !came_bound;
  }
  bool follows_one_apart() const;
};

// The lanes of these entries, each with the highest rank among them.
using LastRanks = absl::flat_hash_map<const Lane*, Rank>;
inline LastRanks last_in_each_lane(std::span<Entry* const> entries) {
  LastRanks last;
  for (const Entry* entry : entries)
    last[entry->lane] = std::max(last[entry->lane], entry->want.rank);
  return last;
}

using Escrows = absl::flat_hash_map<Counter, Escrow>;

struct Lane {
  absl::btree_map<Rank, Entry*> rows;       // Those that are not admitted.
  absl::btree_map<Rank, Entry*> undecided;  // All that have no receipt.
  size_t entries = 0;
  size_t waiting_singles = 0;  // In no job.
  Rank newest;
  std::optional<Rank> last_single;  // That has waited as one. None up to it waits as a row.
  JobId last_served;
  // Of the requests that commit: the last that has, and those that are on their way.
  Rank last_committed;
  absl::btree_set<Rank> on_their_way;
  absl::btree_set<Rank> awaiting_persons;
  absl::btree_set<Rank> apart;  // Refusals in jobs of their own, with no receipt.
  // Its first row, and how many jobs with single requests have started since that was first.
  std::pair<Rank, size_t> passed_over;
  // For those that were admitted early before a restart, what they are still ahead of. It is worked
  // out when needed, and dropped when the lane changes.
  absl::flat_hash_map<const Entry*, Escrows> passed_by;

  // The rows before the cursor are blocked or depend on one that is. Only their sum is looked at.
  struct Cursor {
    Rank at;
    Escrows passed;
    bool has_passed_dependents = false;
    bool is_stale = false;  // Something has changed on which they might have depended.
  } cursor;
};

// First come the admitted requests that are in no job, then single ones, and then each lane's rows.
class Docket {
 public:
  void add(Want want);
  void erase(Entry& entry);
  Entry* find(Rank rank);

  // Gives it the next turn, unless it has one.
  void admit(Entry& entry);
  void mark_as_early(Entry& entry, bool was_sent = false);
  // An entry is off the docket while it is in a job that may commit.
  void take_off(Entry& entry);
  void put_on(Entry& entry);
  void send_back(Entry& entry);  // It loses its turn.
  // One that was admitted early would now get another result. It must take its turn again, with the
  // later ones of its lane. That has to wait until no run is being made.
  void recall(Rank rank) { recalled_.push_back(rank); }
  std::vector<Rank> take_recalled() { return std::exchange(recalled_, {}); }
  // The turns that were given or taken back since the last call.
  std::vector<std::pair<Rank, std::optional<Admission>>> take_admissions() {
    return std::exchange(changes_, {});
  }

  // Call it when a job has started. It makes single requests of the rows that have given way for
  // long enough: a clerk's first 64 at once, and a file's once many jobs have passed its first row.
  void bring_forward(bool has_singles);
  uint64_t arrivals() const { return arrivals_; }

  void set_bound(Entry& entry, bool is_bound);
  const absl::btree_map<Rank, Entry*>& bound() const { return bound_; }
  // The requests for which that has changed since the last call.
  std::vector<std::pair<Rank, bool>> take_bindings() { return std::exchange(bindings_, {}); }
  // The same three for Want::kept_refusal.
  void keep_refusal(Entry& entry, std::optional<Outcome> refusal);
  const absl::btree_map<Rank, Entry*>& kept() const { return kept_; }
  auto take_kept_refusals() { return std::exchange(kept_refusals_, {}); }

  bool has_a_payment_tied_to(Rank draw) const { return tied_draws_.contains(draw); }
  void untie(Entry& payment);
  // Its own, or else that of the payment which is tied to it and had better go with it.
  std::optional<MemberId> counterparty_of(const Want& want) const;

  // Whether it, or an earlier one of a lane that it is in, awaits a person.
  bool is_behind_a_person(const Entry& entry) const;

  // Whether the ledger's format has Series::refusal.
  bool has_refusal_keys() const { return has_refusal_keys_; }
  void set_has_refusal_keys(bool has) { has_refusal_keys_ = has; }
  bool has_other_copies() const { return has_other_copies_; }
  void set_has_other_copies(bool has) { has_other_copies_ = has; }

  // The counters have changed, or a request has gone.
  void on_change();
  // The lanes that have rows, the one that was served longest ago first. One whose cursor is stale
  // and at its end starts again.
  std::vector<Lane*> lanes_in_turn();

  const absl::btree_map<Turn, Entry*>& admitted() const { return admitted_; }
  const absl::btree_map<Rank, Entry*>& singles() const { return singles_; }
  // The earlier requests over which this one has that precedence, unless their lane orders the two.
  std::vector<Entry*> rivals_of(const Entry& later, Precedence precedence) const;
  // If it is a stop, the earlier acceptances and resumptions of its lane and line that have no
  // turn. Once it has passed them, they can no longer get their outcomes.
  std::vector<Entry*> passed_by_stop(const Entry& later);
  // Of the requests on it that are not blocked.
  size_t waiting() const { return waiting_; }
  size_t waiting_rows() const { return waiting_rows_; }
  size_t waiting(Operation operation) const { return waiting_by_operation_.at(size_t(operation)); }
  size_t lanes_with_rows() const { return with_rows_.size(); }
  size_t counterparties() const { return by_counterparty_.size(); }
  // How many could share a transaction with this counterparty, or a few more. It leaves out the
  // rows that are far down their files.
  size_t waiting_near(MemberId counterparty) const;
  const Totals& totals() const { return totals_; }  // If all without a ruling were to commit.

  // The books have all that had committed when the requests up to this arrival came.
  uint64_t known_through() const { return known_through_; }
  void on_known_through(uint64_t arrival) { known_through_ = std::max(known_through_, arrival); }
  // The requests up to this arrival were open when a proof was last dropped.
  uint64_t set_back_through() const { return set_back_through_; }
  void on_setback() { set_back_through_ = arrivals_; }

 private:
  void count(Entry& entry, int sign);

  std::map<Rank, Entry> entries_;
  std::map<LaneId, Lane> lanes_;
  absl::btree_map<Turn, Entry*> admitted_;
  absl::btree_map<Rank, Entry*> singles_;
  absl::btree_map<Rank, Entry*> bound_;
  absl::btree_map<Rank, Entry*> kept_;
  absl::btree_map<LaneId, Lane*> with_rows_;
  absl::btree_multimap<Rank, const Entry*> tied_draws_;  // With their payments.
  // Those that switch a line, and have neither a turn nor a ruling.
  absl::btree_map<std::tuple<MemberId, wallet::Ticket, Rank>, Entry*> switches_;
  bool has_other_copies_ = false;
  bool has_refusal_keys_ = false;
  Turn next_turn_;
  uint64_t arrivals_ = 0;
  uint64_t set_back_through_ = 0;
  uint64_t known_through_ = 0;
  std::vector<std::pair<Rank, std::optional<Admission>>> changes_;
  std::vector<std::pair<Rank, bool>> bindings_;
  std::vector<std::pair<Rank, std::optional<Outcome>>> kept_refusals_;
  std::vector<Rank> recalled_;
  size_t waiting_ = 0;
  size_t waiting_rows_ = 0;
  std::array<size_t, size_t(last_value(Operation{})) + 1> waiting_by_operation_{};
  size_t waiting_with_counterparty_ = 0;
  absl::flat_hash_map<MemberId, absl::btree_set<Rank>> by_counterparty_;
  Totals totals_;
};

}  // namespace pledger::pool::judging
