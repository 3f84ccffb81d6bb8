#include "contracts/pool/wallet/plan/backlog.h"

#include <absl/container/flat_hash_map.h>

#include "base/check.h"

namespace pledger::pool::plan {
namespace {

// The reason for lacking each part, in the order of pool::shortfall.
constexpr std::array<Outcome, Sums::kParts> kReasons{Outcome::no_room, Outcome::no_debt,
                                                     Outcome::no_cash};

// The part of the reserve that the entry may take: none if the whole balance lacks the amount.
// Other releases to its bank have `taken` some of the room that is kept for it.
Sums share_of_reserve(const Entry& entry, const Sums& balance, const Sums& reserve,
                      const Sums& taken = {}) {
  const Sums kept = (Sums::of(entry.want.reserved) - taken).gains();
  const Sums wanted = kept.room().min(Sums::of({.room = entry.want.request.amount})) + kept.money();
  const bool is_covered = (balance + reserve).can_take(entry.change_with_reserve());
  return is_covered ? wanted.min(reserve) : Sums{};
}

void draw_on_reserve(Entry& entry, const Sums& balance, const Sums& reserve, const Sums& taken) {
  const Sums change = entry.change_with_reserve();
  entry.from_reserve = share_of_reserve(entry, balance, reserve, taken);
  entry.change = change + entry.from_reserve;
}

// The entry is judged with its whole share of the reserve, which earlier requests have yet to take.
std::bitset<Sums::kParts> lacking(const Entry& entry, const Sums& balance, const Sums& reserve) {
  const Sums change = entry.change_with_reserve() + share_of_reserve(entry, balance, reserve);
  std::bitset<Sums::kParts> parts;
  for (size_t part = 0; part < Sums::kParts; ++part) {
    parts[part] = change[part] < 0 && balance[part] + change[part] < 0;
  }
  return parts;
}

Sums parts_with_reserve(Sums sums, const Sums& reserve) {
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (reserve[part] == 0) sums.parts[part] = 0;
  }
  return sums;
}

size_t part_of(Outcome refusal) { return std::ranges::find(kReasons, refusal) - kReasons.begin(); }

// Earlier requests of a lane that may commit or not, and what that leaves open for a later row.
class OpenRows {
 public:
  // Whether the row gets one outcome however these turn out, and leaves theirs alone.
  bool can_decide(const Entry& row, const Sums& balance) const {
    const Outcome at_worst = row.outcome_against(balance - may_lose_);
    return at_worst == row.outcome_against(balance + may_gain_) &&
           (at_worst != Outcome::committed || !row.change.overlaps(may_lack_));
  }
  bool empty() const { return may_gain_ == Sums{} && may_lose_ == Sums{}; }
  const Sums& may_lose() const { return may_lose_; }

  void add(const Entry& row, const Sums& balance) {
    if (row.outcome_against(balance - may_lose_) != Outcome::committed) {
      may_lack_ += row.change.losses();
    }
    may_gain_ += row.change.gains();
    may_lose_ += row.change.losses();
  }
  // `kept` includes the rows of earlier calls.
  void add_kept(const Undecided& kept, const Sums& balance) {
    if (kept == kept_) return;
    const auto [gains, losses] = kept - std::exchange(kept_, kept);
    may_gain_ += gains;
    may_lose_ += losses;
    for (const Sums& side : {losses.room(), losses.money()}) {
      if ((may_lose_ - balance).overlaps(side)) may_lack_ += side;
    }
  }

 private:
  // The most that they could add and take, and what they might lack.
  Sums may_gain_;
  Sums may_lose_;
  Sums may_lack_;
  Undecided kept_;  // Those of them that are at the gate.
};

}  // namespace

bool Entry::is_decided_by_balance() const {
  return !want.ruling && outcome && (commits() || part_of(*outcome) < Sums::kParts);
}

bool Entry::has_been_true() const { return has_lacked[part_of(*outcome)]; }

Outcome Entry::outcome_against(const Sums& balance) const {
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (change[part] < 0 && balance[part] + change[part] < 0) return kReasons[part];
  }
  return Outcome::committed;
}

void Backlog::enter(Entry entry) {
  const Ticket ticket = entry.want.ticket;
  entry.change = entry.want.change();
  entry.mark = ++entered_;
  if (entry.want.was_sent()) sent_.insert(ticket);
  PLEDGER_CHECK(entries_.emplace(ticket, std::move(entry)).second);
}

void Backlog::erase(Ticket ticket) {
  const auto found = entries_.find(ticket);
  if (found == entries_.end()) return;
  PLEDGER_CHECK(!found->second.job);
  entries_.erase(found);
  sent_.erase(ticket);
}

void Backlog::set_cash(Ticket draw, Cash cash, const std::optional<LedgerRequest>& payment) {
  Entry& entry = at(draw);
  if (entry.is_in_flight) count_in_flight(entry, false);
  entry.want.cash = cash;
  entry.want.payment = payment;
  entry.change = entry.want.change();
  if (entry.is_in_flight) count_in_flight(entry, true);
}

void Backlog::assign(const Job& job) {
  for (const auto& [ticket, outcome] : job.items) {
    Entry& entry = entries_.at(ticket);
    entry.job = served_[entry.want.lane_id()] = job.id;
    const bool is_in_run = entry.want.lane_id() == job.run_of;
    set_carried(entry, outcome,
                outcome == Outcome::committed || (is_in_run && entry.is_decided_by_balance()));
  }
}

void Backlog::discount(const Job& job) {
  for (const auto& [ticket, outcome] : job.items) set_carried(entries_.at(ticket), outcome, false);
}

void Backlog::release(const Job& job) {
  discount(job);
  for (const Job::Item& item : job.items) entries_.at(item.ticket).job.reset();
}

void Backlog::set_carried(Entry& entry, Outcome outcome, bool is_carried) {
  entry.is_carried = is_carried;
  const bool is_in_flight = is_carried && outcome == Outcome::committed;
  if (std::exchange(entry.is_in_flight, is_in_flight) != is_in_flight)
    count_in_flight(entry, is_in_flight);
}

void Backlog::count_in_flight(const Entry& entry, bool is_added) {
  const auto count = [&](Sums& sum, const Sums& part) { is_added ? sum += part : sum -= part; };
  count(in_flight_.change, entry.change);
  count(in_flight_.gains, entry.change.gains());
  count(in_flight_.losses, entry.change.losses());
  count(in_flight_.earmarked, entry.want.earmark().gains());
}

// What the entries ahead leave for the next one in the line.
struct Backlog::Ahead {
  Sums sealed;
  Sums reserve;
  Sums funds;
  Sums balance;
  Sums reserve_left;
  Sums needed;                   // By those that may commit and are not in flight.
  Sums in_turn;                  // As `balance`, without the later entries that are in flight.
  Sums owed;                     // To the entries that were sent, of those that are still to come.
  bool waits_for_sent = false;   // Some entry does, so those that were sent must not wait for it.
  bool waits_for_funds = false;  // A refusal will be true once the funded payments are sealed.
  absl::flat_hash_map<MemberId, Sums> taken_of_cut;  // By the releases to each bank.

  void take_reserve(const Entry& entry) {
    if (entry.from_reserve == Sums{}) return;
    reserve_left = (reserve_left - entry.from_reserve).gains();
    taken_of_cut[entry.want.request.to.value()] += entry.from_reserve.room();
  }
};

// What the earlier rows of a lane leave for its next one.
struct Backlog::Lane {
  OpenRows undecided;        // Those with no outcome, or with one that a bar gives.
  OpenRows unsealed;         // All without a ruling, since a freeze or a restart may yet stop any.
  OpenRows undecided_sent;   // Those of `undecided` that were sent before a restart.
  Sums change;               // What `Ahead::in_turn` has counted for them.
  Sums owed_to_runs;         // The part of `Ahead::owed` that is for its own runs.
  bool has_decided = false;  // Some row has an outcome that the balance or its job gives.

  void add_undecided(const Entry& row, const Sums& balance) {
    undecided.add(row, balance);
    if (row.want.was_sent()) undecided_sent.add(row, balance);
  }
};

// What a transaction from before a restart may take for this entry, and no job of this run counts.
void Backlog::count_owed(const Entry& entry, bool is_added, Ahead& ahead, Lane& lane) {
  if (entry.is_in_flight) return;
  const Sums losses = parts_with_reserve(entry.change_with_reserve().losses(), ahead.reserve);
  const Sums owed = is_added ? losses : Sums{} - losses;
  ahead.owed += owed;
  if (entry.want.lead == Lead::in_run) lane.owed_to_runs += owed;
}

void Backlog::judge(const Sums& sealed, const Sums& reserve, const Sums& funds, const Bar& bar,
                    std::vector<Job::Item>& rulings) {
  in_order_.clear();
  for (auto& [ticket, entry] : entries_) in_order_.push_back(&entry);
  if (!std::ranges::is_sorted(in_order_, {}, &Entry::rank)) {
    std::ranges::stable_sort(in_order_, {}, &Entry::rank);
  }
  Ahead ahead{sealed, reserve, funds, sealed + in_flight_.change, reserve};
  for (const Entry* entry : in_order_) {
    if (entry->is_in_flight) ahead.take_reserve(*entry);
  }
  ahead.in_turn = sealed;
  absl::flat_hash_map<LaneId, Lane> lanes;
  for (const Ticket ticket : sent_) {
    count_owed(at(ticket), true, ahead, lanes[at(ticket).want.lane_id()]);
  }
  totals_ = {};
  auto served = std::exchange(served_, {});
  for (Entry* entry : in_order_) {
    const Want& want = entry->want;
    entry->last_served = served_[want.lane_id()] = served[want.lane_id()];
    Lane& lane = lanes[want.lane_id()];
    if (want.was_sent()) count_owed(*entry, false, ahead, lane);
    const Sums without_lane = ahead.in_turn - lane.change;
    lane.undecided.add_kept(entry->kept_before, ahead.balance);
    lane.unsealed.add_kept(entry->kept_before, without_lane);
    const bool had_ruling = want.ruling.has_value();
    judge(*entry, had_ruling ? want.ruling : bar(want.request.operation), ahead, lane);
    if (want.ruling && !had_ruling) rulings.push_back({want.ticket, *want.ruling});
    if (!want.ruling) lane.unsealed.add(*entry, without_lane);
    lane.has_decided |= entry->is_decided_by_balance() || entry->is_carried;
    ahead.needed += entry->needs;
    if (!entry->commits() && !entry->is_in_flight) continue;
    ahead.in_turn += entry->change;
    lane.change += entry->change;
    totals_.amounts += want.request.amount.cents;
  }
  totals_.change = ahead.balance - sealed;
}

// `fixed` is the outcome that a ruling or a bar gives the entry.
void Backlog::judge(Entry& entry, std::optional<Outcome> fixed, Ahead& ahead, Lane& lane) const {
  const Want& want = entry.want;
  entry.is_ready = true;
  entry.is_certain = want.ruling || (fixed && entry.mark <= confirmed_);
  entry.needs_run = false;
  // A row that was sent had passed the others already, and they may now be waiting for it.
  const OpenRows& undecided =
      want.was_sent() && ahead.waits_for_sent ? lane.undecided_sent : lane.undecided;
  entry.is_behind_undecided = !undecided.empty();
  entry.needs = {};
  // A row that overtakes those with no outcome must leave what they would need.
  entry.needed_before = ahead.needed + undecided.may_lose();
  if (entry.is_carried) {
    if (entry.is_in_flight) entry.outcome = fixed.value_or(Outcome::committed);
    entry.is_certain |= !entry.is_in_flight;
    return;
  }
  if (want.reserved != Balances{} || entry.from_reserve != Sums{}) {
    draw_on_reserve(entry, ahead.balance, ahead.reserve_left,
                    ahead.taken_of_cut[want.request.to.value()]);
  }
  if (entry.mark <= confirmed_)
    entry.has_lacked |= lacking(entry, ahead.sealed + ahead.funds, ahead.reserve);
  entry.outcome = fixed.value_or(entry.outcome_against(ahead.balance));
  if (want.ruling) return;
  if (want.awaits_line) entry.outcome.reset();
  // A bar may be lifted before its refusal commits, and the row is then judged afresh.
  if (fixed || want.awaits_line) return lane.add_undecided(entry, ahead.balance);
  if (!want.in_file) keep_refusal(entry, ahead);
  const Sums owed = ahead.owed - lane.owed_to_runs;
  const bool must_yield = !want.was_sent() && owed != Sums{} &&
                          entry.outcome_against(ahead.balance - owed) != entry.outcome;
  ahead.waits_for_sent |= must_yield;
  if (must_yield || !undecided.can_decide(entry, ahead.balance)) {
    entry.outcome.reset();
    return lane.add_undecided(entry, ahead.balance);
  }
  entry.may_join_run =
      !parts_with_reserve(entry.change.losses(), ahead.reserve).overlaps(undecided.may_lose());
  // A run starts no merge, so the first that can go must not need one.
  entry.needs_run =
      lane.has_decided && !lane.unsealed.can_decide(entry, ahead.in_turn - lane.change);
  entry.is_ready = !entry.needs_run;
  if (!entry.commits()) return judge_refusal(entry, ahead);
  // A stream of pairs would otherwise keep that refusal from ever being true.
  if (ahead.waits_for_funds && want.cash == Cash::for_payment) {
    entry.is_ready = entry.may_join_run = false;
  }
  entry.needs = entry.change.losses();
  ahead.balance += entry.change;
  ahead.take_reserve(entry);
}

// Later requests that are in flight do not rescue a refusal, since it would then displace others
// that were to commit, and those in turn would wait to be refused. That does not hold while an
// earlier request that it competes with is waiting, because the refusal could not soon be certain.
void Backlog::keep_refusal(Entry& entry, const Ahead& ahead) {
  if (entry.was_refused && entry.commits() && !ahead.needed.overlaps(entry.change.losses())) {
    entry.outcome = entry.outcome_against(ahead.in_turn);
  }
  entry.was_refused = !entry.commits();
}

// A refusal that turns out false takes its whole job with it. So before it is certain, it joins
// other requests only if nothing but another member's payment can make it so.
void Backlog::judge_refusal(Entry& entry, Ahead& ahead) const {
  if (!entry.needs_run && entry.has_been_true()) {
    entry.is_certain = true;
    entry.want.ruling = entry.outcome;
    return;
  }
  const auto lacks = [&](const Sums& balance) {
    return bool(lacking(entry, balance, ahead.reserve)[part_of(*entry.outcome)]);
  };
  ahead.waits_for_funds |=
      !entry.has_been_true() && lacks(ahead.sealed) && !lacks(ahead.sealed + ahead.funds);
  entry.is_ready &= lacks(ahead.sealed + ahead.funds + in_flight_.gains + in_flight_.earmarked);
  entry.needs = parts_with_reserve(entry.change.losses(), ahead.reserve);
}

}  // namespace pledger::pool::plan
