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
    return outcome_against(balance - may_lose_ - stoppable_gains_, row) ==
           outcome_against(balance + may_gain_ + stoppable_losses_, row);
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
  // Of the rows that are to commit, from the first that a bar could stop.
  Sums stoppable_gains_;
  Sums stoppable_losses_;
  // Of rows that rely on those: what they need, and the oldest job that commits any of them.
  Sums reliant_needs_;
  JobId oldest_reliant_job_ = std::numeric_limits<JobId>::max();
  // Of refusals that are not certain yet: what they need and lack, and what they need and have.
  Sums lacked_;
  Sums not_lacked_;
};

}  // namespace

void Backlog::enter(Want want) {
  Entry& entry = entries_[want.ticket];
  PLEDGER_CHECK(!entry.job);
  entry.change = Sums::of(change_for_sender(want.request.operation, want.request.amount));
  entry.from_reserve = {};
  entry.mark = ++entered_;
  want.was_sent ? void(sent_.insert(want.ticket)) : void(sent_.erase(want.ticket));
  entry.want = std::move(want);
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

void Backlog::judge(const Sums& sealed, const Sums& reserve, const Bar& bar,
                    std::vector<Job::Item>& rulings) {
  Sums balance = sealed + in_flight_.change;
  Sums reserve_left = (reserve - in_flight_.from_reserve).gains();
  Sums needed;
  Sums owed;  // To the entries that were sent, of those that the loop has yet to reach.
  for (const Ticket ticket : sent_) owed += parts_with_reserve(owed_to(ticket), reserve);
  absl::flat_hash_map<uint64_t, OpenRows> files;
  totals_ = {};
  for (auto& [ticket, entry] : entries_) {
    const Want& want = entry.want;
    const std::optional<Outcome> fixed = want.ruling ? want.ruling : bar(want.request.operation);
    if (want.was_sent) owed -= parts_with_reserve(owed_to(ticket), reserve);
    entry.is_ready = true;
    entry.is_certain = want.ruling || (fixed && entry.mark <= confirmed_);
    entry.needed_before = needed;
    entry.follows.reset();
    OpenRows single;
    OpenRows& earlier = want.in_file ? files[want.lane] : single;
    if (entry.is_in_flight) {
      entry.outcome = fixed.value_or(Outcome::committed);
      earlier.add_commit(entry, balance - entry.change - in_flight_.gains);
      totals_.amounts += want.request.amount.cents;
      continue;
    }
    if (want.reserved != Balances{} || entry.from_reserve != Sums{}) {
      draw_on_reserve(entry, balance, reserve_left);
    }
    const bool must_yield =
        !want.was_sent && owed != Sums{} &&
        outcome_against(balance - owed, entry) != outcome_against(balance, entry);
    if (want.is_held ||
        (!fixed && (must_yield || (want.in_file && !earlier.can_decide(entry, balance))))) {
      entry.outcome.reset();
      earlier.add_undecided(entry, balance);
      continue;
    }
    entry.outcome = fixed.value_or(outcome_against(balance, entry));
    if (entry.commits()) {
      entry.is_ready = !earlier.must_wait(entry);
      entry.needed_before += earlier.may_lose();
      earlier.add_commit(entry, balance - in_flight_.gains);
      balance += entry.change;
      reserve_left -= entry.from_reserve;
      needed += entry.change.losses();
      totals_.amounts += want.request.amount.cents;
    } else if (!fixed && !earlier.survives_a_bar(entry, balance)) {
      entry.is_ready = false;
      earlier.add_undecided(entry, balance);
      needed += parts_with_reserve(entry.change.losses(), reserve);
    } else if (!fixed) {
      judge_refusal(entry, sealed, reserve, rulings);
      if (entry.is_certain) continue;
      earlier.add_doubtful_refusal(entry, balance);
      needed += parts_with_reserve(entry.change.losses(), reserve);
    } else if (!want.ruling) {
      // The bar may be lifted before this refusal commits, and the row is then judged afresh.
      earlier.add_undecided(entry, balance);
    }
  }
  totals_.change = balance - sealed;
}

// A refusal that turns out false takes its whole job with it. So before it is certain, it joins
// other requests only if nothing but another member's payment can make it so.
void Backlog::judge_refusal(Entry& entry, const Sums& sealed, const Sums& reserve,
                            std::vector<Job::Item>& rulings) const {
  const size_t part = std::ranges::find(kReasons, *entry.outcome) - kReasons.begin();
  // It is judged with its whole share of the reserve, which earlier requests have yet to take.
  const auto is_true_of = [&](const Sums& balance) {
    const Sums change = entry.change_of_notes() + share_of_reserve(entry, balance, reserve);
    return change[part] < 0 && (balance + change)[part] < 0;
  };
  entry.is_certain = entry.mark <= confirmed_ && is_true_of(sealed);
  entry.is_ready = entry.is_certain || is_true_of(sealed + in_flight_.gains);
  if (!entry.is_certain) return;
  entry.want.ruling = entry.outcome;
  rulings.push_back({entry.want.ticket, *entry.outcome});
}

}  // namespace pledger::pool::plan
