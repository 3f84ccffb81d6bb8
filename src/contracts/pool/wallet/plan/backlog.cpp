#include "contracts/pool/wallet/plan/backlog.h"

#include <absl/container/flat_hash_map.h>

#include "base/check.h"

namespace pledger::pool::plan {
namespace {

// The reason for lacking each part, in the order of pool::shortfall.
constexpr std::array<Outcome, Sums::kParts> kReasons{Outcome::no_room, Outcome::no_debt,
                                                     Outcome::no_cash};

Outcome outcome_against(const Sums& balance, const Entry& entry) {
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (entry.change[part] < 0 && balance[part] + entry.change[part] < 0) return kReasons[part];
  }
  return Outcome::committed;
}

bool can_be_barred(Operation operation) { return bar(true, {}, operation).has_value(); }

// The part of the reserve that the entry may take: none if the whole balance lacks the amount.
Sums share_of_reserve(const Entry& entry, const Sums& balance, const Sums& reserve) {
  const Sums wanted = Sums::of(entry.want.reserved);
  const bool is_covered = (balance + reserve).can_take(entry.change_of_notes());
  return is_covered ? wanted - (wanted - reserve).gains() : Sums{};
}

void draw_on_reserve(Entry& entry, const Sums& balance, const Sums& reserve) {
  const Sums change = entry.change_of_notes();
  entry.from_reserve = share_of_reserve(entry, balance, reserve);
  entry.change = change + entry.from_reserve;
}

Sums parts_with_reserve(Sums sums, const Sums& reserve) {
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (reserve[part] == 0) sums.parts[part] = 0;
  }
  return sums;
}

size_t part_of(Outcome refusal) { return std::ranges::find(kReasons, refusal) - kReasons.begin(); }

// The first open rows of a file, for as long as they could all go in one transaction.
class Run {
 public:
  bool is_tied() const { return is_tied_; }
  // Whether the row must wait until a run that is tied has been sealed.
  bool holds_up() const { return is_tied_ && has_ended_; }
  bool can_carry(const Entry& refusal) const {
    return !has_ended_ && !refusal.job && refusal.has_lacked[part_of(*refusal.outcome)];
  }
  void tie(Entry& row) {
    row.tied_to = length_;
    is_tied_ = true;
  }
  // Call it for each row with no ruling, once that has been judged.
  void add(const Entry& row) {
    is_tied_ |= row.tied_to.has_value();
    const bool can_join = row.is_waiting() && row.is_ready && (row.commits() || row.tied_to);
    has_ended_ |= !can_join || ++length_ == kMaxRequestsPerTx;
  }
  void end() { has_ended_ = true; }

 private:
  size_t length_ = 0;
  bool is_tied_ = false;
  bool has_ended_ = false;
};

// What a file's earlier rows leave open for its later ones.
class OpenRows {
 public:
  // Whether the row gets one outcome however the rows with none turn out, and leaves theirs alone.
  bool can_decide(const Entry& row, const Sums& balance) const {
    const Outcome at_worst = outcome_against(balance - may_lose_, row);
    return at_worst == outcome_against(balance + may_gain_, row) &&
           (at_worst != Outcome::committed || !row.change.overlaps(may_lack_));
  }
  // Whether the row's outcome holds even if a freeze or a suspension stops earlier rows.
  bool survives_a_bar(const Entry& row, const Sums& balance) const {
    return outcome_against(balance - may_lose_ - stoppable_gains_ - tied_.losses, row) ==
           outcome_against(balance + may_gain_ + stoppable_losses_ + tied_.gains, row);
  }
  // Whether committing the row now could undo an earlier refusal, or change its reason.
  bool must_wait(const Entry& row) const {
    return row.change.overlaps(lacked_) || row.change.losses().overlaps(not_lacked_);
  }
  // A row overtakes those with no outcome, and must leave what they would need.
  const Sums& may_lose() const { return may_lose_; }

  // `before` is the balance without the row, and without what anything in flight will yield.
  void add_commit(Entry& row, const Sums& before) {
    if (row.change.overlaps(reliant_needs_)) row.follows = oldest_reliant_job_;
    if (row.change.losses().overlaps(stoppable_gains_) &&
        outcome_against(before - stoppable_gains_, row) != Outcome::committed) {
      reliant_needs_ += row.change.losses();
      oldest_reliant_job_ = std::min(oldest_reliant_job_, row.is_in_flight ? *row.job : kNoJob);
    }
    if (!can_be_barred(row.want.request.operation) && stoppable_losses_ == Sums{}) return;
    stoppable_gains_ += row.change.gains();
    stoppable_losses_ += row.change.losses();
  }
  void add_undecided(const Entry& row, const Sums& balance) {
    if (outcome_against(balance - may_lose_, row) != Outcome::committed) {
      may_lack_ += row.change.losses();
    }
    may_gain_ += row.change.gains();
    may_lose_ += row.change.losses();
  }
  // `kept` includes the rows of earlier calls.
  void add_kept(const Undecided& kept, const Sums& balance) {
    const auto [gains, losses] = kept - std::exchange(kept_, kept);
    may_gain_ += gains;
    may_lose_ += losses;
    for (const Sums& side : {losses.room(), losses.money()}) {
      if ((may_lose_ - balance).overlaps(side)) may_lack_ += side;
    }
  }
  void add_tied_refusal(const Entry& row) { tied_ += {row.change.gains(), row.change.losses()}; }
  void add_doubtful_refusal(const Entry& row, const Sums& balance) {
    for (size_t part = 0; part < Sums::kParts; ++part) {
      const Sums::Cents needed = row.change.losses()[part];
      (balance[part] < needed ? lacked_ : not_lacked_).parts[part] += needed;
    }
  }

 private:
  // Of rows with no outcome: the most that they could add and take, and what they might lack.
  Sums may_gain_;
  Sums may_lose_;
  Sums may_lack_;
  Undecided kept_;  // Those of them that are at the gate.
  // Of the rows that are to commit, from the first that a bar could stop.
  Sums stoppable_gains_;
  Sums stoppable_losses_;
  Undecided tied_;  // The refusals of a run, which might commit if a bar stopped it.
  // Of rows that rely on those: what they need, and the oldest job that commits any of them.
  Sums reliant_needs_;
  JobId oldest_reliant_job_ = std::numeric_limits<JobId>::max();
  // Of refusals that are not certain yet: what they need and lack, and what they need and have.
  Sums lacked_;
  Sums not_lacked_;
};

}  // namespace

void Backlog::enter(Entry entry) {
  const Ticket ticket = entry.want.ticket;
  entry.change = entry.want.change();
  entry.mark = ++entered_;
  if (entry.want.was_sent) sent_.insert(ticket);
  PLEDGER_CHECK(entries_.emplace(ticket, std::move(entry)).second);
}

void Backlog::erase(Ticket ticket) {
  const auto found = entries_.find(ticket);
  if (found == entries_.end()) return;
  PLEDGER_CHECK(!found->second.job);
  entries_.erase(found);
  sent_.erase(ticket);
}

void Backlog::assign(const Job& job) {
  for (const auto& [ticket, outcome] : job.items) {
    Entry& entry = entries_.at(ticket);
    entry.job = job.id;
    set_in_flight(entry, outcome == Outcome::committed);
  }
}

void Backlog::release(const Job& job) {
  for (const Job::Item& item : job.items) {
    Entry& entry = entries_.at(item.ticket);
    entry.job.reset();
    set_in_flight(entry, false);
  }
}

void Backlog::set_in_flight(Entry& entry, bool is_in_flight) {
  if (std::exchange(entry.is_in_flight, is_in_flight) == is_in_flight) return;
  const auto count = [&](Sums& sum, const Sums& part) { is_in_flight ? sum += part : sum -= part; };
  count(in_flight_.change, entry.change);
  count(in_flight_.gains, entry.change.gains());
  count(in_flight_.losses, entry.change.losses());
  count(in_flight_.from_reserve, entry.from_reserve);
}

// What a transaction from before a restart may take for this entry, and no job of this run counts.
Sums Backlog::owed_to(Ticket ticket) const {
  const Entry& entry = entries_.at(ticket);
  return entry.is_in_flight ? Sums{} : entry.change_of_notes().losses();
}

// What the entries ahead leave for the next one in the line.
struct Backlog::Ahead {
  Sums sealed;
  Sums reserve;
  Sums balance;
  Sums reserve_left;
  Sums needed;                  // By those that may commit and are not in flight.
  Sums in_turn;                 // As `balance`, without the later entries that are in flight.
  Sums owed;                    // To the entries that were sent, of those that are still to come.
  bool waits_for_sent = false;  // Some entry does, so those that were sent must not wait for it.
};

struct Backlog::File {
  OpenRows earlier;
  Run run;
};

void Backlog::judge(const Sums& sealed, const Sums& reserve, const Bar& bar,
                    std::vector<Job::Item>& rulings) {
  in_order_.clear();
  for (auto& [ticket, entry] : entries_) in_order_.push_back(&entry);
  if (!std::ranges::is_sorted(in_order_, {}, &Entry::rank)) {
    std::ranges::stable_sort(in_order_, {}, &Entry::rank);
  }
  Ahead ahead{sealed, reserve, sealed + in_flight_.change,
              (reserve - in_flight_.from_reserve).gains()};
  ahead.in_turn = sealed;
  for (const Ticket ticket : sent_) ahead.owed += parts_with_reserve(owed_to(ticket), reserve);
  absl::flat_hash_map<uint64_t, File> files;
  File none;
  totals_ = {};
  for (Entry* entry : in_order_) {
    const Want& want = entry->want;
    if (want.was_sent) ahead.owed -= parts_with_reserve(owed_to(want.ticket), reserve);
    const bool in_file = want.in_file && !(want.was_sent && ahead.waits_for_sent);
    File& file = in_file ? files[want.lane] : none = {};
    if (in_file) file.earlier.add_kept(entry->kept_before, ahead.balance);
    if (!in_file || reserve != Sums{} || entry->kept_before != Undecided{}) file.run.end();
    const bool had_ruling = want.ruling.has_value();
    judge(*entry, had_ruling ? want.ruling : bar(want.request.operation), ahead, file);
    if (want.ruling && !had_ruling) rulings.push_back({want.ticket, *want.ruling});
    if (!want.ruling) file.run.add(*entry);
    if (!entry->commits() && !entry->is_in_flight) continue;
    ahead.in_turn += entry->change;
    totals_.amounts += want.request.amount.cents;
  }
  totals_.change = ahead.balance - sealed;
}

// `fixed` is the outcome that a ruling or a bar gives the entry.
void Backlog::judge(Entry& entry, std::optional<Outcome> fixed, Ahead& ahead, File& file) const {
  const Want& want = entry.want;
  entry.is_ready = true;
  entry.is_certain = want.ruling || (fixed && entry.mark <= confirmed_);
  entry.needed_before = ahead.needed;
  entry.follows.reset();
  if (entry.is_in_flight) {
    entry.outcome = fixed.value_or(Outcome::committed);
    return file.earlier.add_commit(entry, ahead.balance - entry.change - in_flight_.gains);
  }
  if (entry.job && entry.tied_to) {
    entry.is_certain = true;
    return;
  }
  entry.tied_to.reset();
  if (want.reserved != Balances{} || entry.from_reserve != Sums{}) {
    draw_on_reserve(entry, ahead.balance, ahead.reserve_left);
  }
  for (size_t part = 0; part < Sums::kParts && entry.mark <= confirmed_ && ahead.reserve == Sums{};
       ++part) {
    if (entry.change[part] < 0 && ahead.sealed[part] + entry.change[part] < 0)
      entry.has_lacked.set(part);
  }
  entry.outcome = fixed.value_or(outcome_against(ahead.balance, entry));
  if (want.ruling) return;
  // A bar may be lifted before its refusal commits, and the row is then judged afresh.
  if (fixed) return file.earlier.add_undecided(entry, ahead.balance);
  if (!want.in_file) keep_refusal(entry, ahead);
  const bool must_yield = !want.was_sent && ahead.owed != Sums{} &&
                          outcome_against(ahead.balance - ahead.owed, entry) != entry.outcome;
  ahead.waits_for_sent |= must_yield;
  if (must_yield || entry.refusal == Refusal::rescued || file.run.holds_up() ||
      (want.in_file && !file.earlier.can_decide(entry, ahead.balance))) {
    entry.outcome.reset();
    return file.earlier.add_undecided(entry, ahead.balance);
  }
  entry.commits() ? judge_commit(entry, ahead, file) : judge_refusal(entry, ahead, file);
}

// Later requests that are in flight do not rescue a refusal, since it would then displace others
// that were to commit, and those in turn would wait to be refused. That does not hold while an
// earlier request that it competes with is waiting, because the refusal could not soon be certain.
void Backlog::keep_refusal(Entry& entry, const Ahead& ahead) {
  if (entry.refusal > Refusal::stands) return;
  if (entry.refusal == Refusal::stands && entry.commits()) {
    if (!ahead.needed.overlaps(entry.change.losses()))
      entry.outcome = outcome_against(ahead.in_turn, entry);
    if (entry.commits() && !entry.is_row && !entry.want.was_sent) {
      entry.refusal = Refusal::rescued;
      return;
    }
  }
  entry.refusal = entry.commits() ? Refusal::none : Refusal::stands;
}

void Backlog::judge_commit(Entry& entry, Ahead& ahead, File& file) const {
  entry.is_ready = !file.earlier.must_wait(entry);
  entry.needed_before += file.earlier.may_lose();
  if (file.run.is_tied()) file.run.tie(entry);
  file.earlier.add_commit(entry, ahead.balance - in_flight_.gains);
  ahead.balance += entry.change;
  ahead.reserve_left -= entry.from_reserve;
  ahead.needed += entry.change.losses();
}

// A refusal that turns out false takes its whole job with it. So before it is certain, it joins
// other requests only if nothing but another member's payment can make it so.
void Backlog::judge_refusal(Entry& entry, Ahead& ahead, File& file) const {
  const size_t part = part_of(*entry.outcome);
  // It is judged with its whole share of the reserve, which earlier requests have yet to take.
  const auto is_true_of = [&](const Sums& balance) {
    const Sums change = entry.change_of_notes() + share_of_reserve(entry, balance, ahead.reserve);
    return change[part] < 0 && (balance + change)[part] < 0;
  };
  const bool stands_alone = file.earlier.survives_a_bar(entry, ahead.balance);
  if (stands_alone && entry.mark <= confirmed_ && is_true_of(ahead.sealed)) {
    entry.is_certain = true;
    entry.want.ruling = entry.outcome;
    return;
  }
  if (file.run.can_carry(entry)) {
    file.run.tie(entry);
    return file.earlier.add_tied_refusal(entry);
  }
  entry.is_ready =
      stands_alone && !file.run.is_tied() && is_true_of(ahead.sealed + in_flight_.gains);
  stands_alone ? file.earlier.add_doubtful_refusal(entry, ahead.balance)
               : file.earlier.add_undecided(entry, ahead.balance);
  ahead.needed += parts_with_reserve(entry.change.losses(), ahead.reserve);
}

}  // namespace pledger::pool::plan
