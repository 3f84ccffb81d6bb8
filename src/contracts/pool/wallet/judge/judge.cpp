#include "contracts/pool/wallet/judge/judge.h"

#include <ranges>

#include "base/check.h"

namespace pledger::pool::judging {
namespace {

constexpr JobId kNextJob{UINT64_MAX};

}  // namespace

void Judge::enter(Want want) {
  PLEDGER_CHECK(want.ruling != Outcome::committed && !(want.is_blocked && want.admission));
  const Rank rank = want.rank;
  const bool is_new = docket_.find(rank) == nullptr;
  erase(rank);
  docket_.add(std::move(want));
  Entry& entered = *docket_.find(rank);
  if (entered.want.draw) tie(entered);

  // The half that another copy leaves of a pair enters ahead of requests that were judged without
  // it, as can one that is approved. Those that have not been sent take their turns again.
  const Lane& lane = *entered.lane;
  if (!is_new || entered.want.ruling || rank == lane.newest) return;
  doom_unsent_from(lane, rank);
  if (!entered.want.has_just_started) return;
  entered.last_ahead = lane.last_committed;
  if (!lane.on_their_way.empty())
    entered.last_ahead = std::max(entered.last_ahead, *lane.on_their_way.rbegin());
  for (const auto& [later_rank, later] :
       std::ranges::subrange(lane.undecided.upper_bound(entered.place()), lane.undecided.end())) {
    if (!later->is_resumed) send_back(*later);
  }
}

void Judge::on_cash_returned(Rank repayment) {
  const Entry* entry = docket_.find(repayment);
  if (entry == nullptr) return;
  doom_unsent_from(*entry->lane, repayment.next());
  if (!entry->job || entry->is_doomed || outcome_in(entry->result) != Outcome::committed) return;
  Job& job = jobs_.at(*entry->job);
  count(job, -1);
  Stake& own = job.stakes[{Counter::returned_cash, number_of(entry->want.request.ref)}];
  own.taken = std::min<Cents>(sealed_(own.counter), entry->want.request.amount.cents);
  own.escrow = {.takes = own.taken, .is_ordered = true};
  count(job, 1);
}

void Judge::doom_unsent_from(const Lane& lane, Rank first) {
  const auto is_later = [&](const Entry* entry) { return entry->is_from(lane, first); };
  for (const auto& [id, job] : jobs_) {
    if (job.is_unsent() && std::ranges::any_of(job.entries, is_later)) doom(id);
  }
}

void Judge::erase(Rank rank) {
  Entry* entry = docket_.find(rank);
  if (entry == nullptr) return;
  PLEDGER_CHECK(!entry->job);
  docket_.take_off(*entry);
  docket_.erase(*entry);
  docket_.on_change();
}

std::optional<JobId> Judge::job_of(Rank rank) {
  const Entry* entry = docket_.find(rank);
  return entry != nullptr ? entry->job : std::nullopt;
}

void Judge::amend(Rank rank, LedgerRequest request, PayKind kind) {
  Entry& entry = *docket_.find(rank);
  PLEDGER_CHECK(!entry.job);
  docket_.take_off(entry);
  entry.want.request = std::move(request);
  entry.want.kind = kind;
  docket_.put_on(entry);
}

bool Judge::may_replace(std::span<const JobId> jobs) const {
  const auto is_loose = [this](JobId id) {
    const auto found = jobs_.find(id);
    return found != jobs_.end() && found->second.is_unsent() &&
           std::ranges::none_of(found->second.entries, &Entry::is_early);
  };
  return std::ranges::all_of(jobs, is_loose) && followers_of(jobs).empty();
}

Outlook Judge::outlook(Counter counter) const {
  const auto found = in_flight_.find(counter);
  const auto [expected, low, high] = found != in_flight_.end() ? found->second : Outlook{};
  const Cents sealed = sealed_(counter);
  return {sealed + expected, sealed + low, sealed + high};
}

Run Judge::begin(std::span<const JobId> without) {
  std::vector<Entry*> admitted;
  std::ranges::copy(std::views::values(docket_.admitted()), std::back_inserter(admitted));
  Stakes undone;
  for (const JobId id : without) {
    std::ranges::copy(jobs_.at(id).entries, std::back_inserter(admitted));
    for (const Stake& stake : jobs_.at(id).stakes) undone[stake.counter].append(stake);
  }
  if (!without.empty()) std::ranges::sort(admitted, {}, &Entry::turn);
  Run run(docket_, admitted, [this, undone](Counter counter) {
    Outlook rest = outlook(counter);
    if (const Stake* stake = undone.find(counter)) rest.add(*stake, -1);
    return rest;
  });
  run.waited_through_ = waited_through();
  return run;
}

bool Judge::must_wait(const Run& run) const {
  const auto waits = [this](const Stake& stake) { return review(kNextJob, stake) != Review::send; };
  return std::ranges::any_of(run.stakes(), waits) || follows_a_barred_one(run);
}

// A row is admitted only once it or a later one goes, so that single requests stay ahead of it. But
// no request that is admitted may count on a row that is not.
void Judge::start(JobId id, Run run, const Sums& inputs) {
  PLEDGER_CHECK(jobs_.empty() || jobs_.rbegin()->first < id);
  absl::flat_hash_map<const Lane*, Rank> last_taken;
  for (const auto& [entry, is_early, result] : run.admitted_) {
    if (!entry->is_row || !run.has_taken(*entry)) continue;
    Rank& last = last_taken[entry->lane];
    last = std::max(last, entry->want.rank);
  }
  for (const auto& [other_id, other] : jobs_) {  // Those can have passed a row while it was held.
    for (const Entry* entry : other.entries) {
      Rank& last = last_taken[entry->lane];
      if (other.is_open()) last = std::max(last, entry->want.rank);
    }
  }
  const auto gets_a_turn = [&](const Entry& entry) {
    return entry.want.admission || !entry.is_row || entry.want.rank <= last_taken[entry.lane];
  };
  bool is_counted_on = false;
  for (const auto& [entry, is_early, result] : std::views::reverse(run.admitted_)) {
    if (is_counted_on && !gets_a_turn(*entry)) last_taken[entry->lane] = entry->want.rank;
    is_counted_on |= run.counting_on_others_.contains(entry) && gets_a_turn(*entry);
  }
  Job& job = jobs_[id] = {{}, std::move(run.stakes_), run.amounts_, run.needs_confirming_};
  for (const auto& [entry, is_early, result] : run.admitted_) {
    if (!gets_a_turn(*entry)) continue;
    entry->result = result.value_or(entry->result);
    docket_.admit(*entry);
    if (is_early) docket_.mark_as_early(*entry);
    if (!run.has_taken(*entry)) continue;
    PLEDGER_CHECK(!std::exchange(entry->job, id));
    docket_.take_off(*entry);
    entry->has_fitted |= succeeds(entry->result);
    entry->lane->last_served = id;
    job.entries.push_back(entry);
  }
  for (const auto& [entry, is_early, result] : run.admitted_) {
    if (!entry->want.admission) continue;
    for (Entry* rival : docket_.rivals_of(*entry, Precedence::withdraws_it))
      withdraw(rival->want.rank);
    if (!is_early) continue;
    for (Entry* passed : docket_.passed_by_stop(*entry)) {
      if (passed->want.ruling) continue;
      passed->want.request.operation == Operation::accept ? overtake(*passed)
                                                          : withdraw(passed->want.rank);
    }
  }
  job.needs_confirming = job.needs_confirming || nets_in_a_lane(job, inputs);
  note_start(job);
  if (run.is_apart_ && !job.entries.empty()) set_apart(job);
  count(job, 1);

  for (const Entry* entry : job.entries)
    job.last_arrival = std::max(job.last_arrival, entry->arrival);
  job.is_second_try = run.is_second_try_;
  job.firm_refusals = std::move(run.firm_refusals_);
  job.escrows_once_kept = std::move(run.escrows_once_kept_);
  job.needs_of_firm_refusals = std::move(run.needs_of_firm_refusals_);
  unconfirmed_[id] = docket_.arrivals();
  bind(run, id);
  fix_lacks();
  docket_.bring_forward(!std::ranges::all_of(job.entries, &Entry::is_row));
}

void Judge::withdraw(Rank rank) {
  rule(*docket_.find(rank), Outcome::withdrawn);
  withdrawn_.push_back({rank});
}

void Judge::rule(Entry& entry, Outcome outcome) {
  const bool is_on_docket = !entry.job || entry.is_doomed;
  if (is_on_docket) docket_.take_off(entry);
  entry.want.ruling = outcome;
  if (is_on_docket) docket_.put_on(entry);
}

void Judge::count(const Job& job, int sign) {
  for (const Stake& stake : job.stakes) {
    Outlook& all = in_flight_[stake.counter];
    all.add(stake, sign);
    if (all == Outlook{}) in_flight_.erase(stake.counter);
  }
}

void Judge::on_confirmed(JobId id) {
  if (const auto found = jobs_.find(id); found != jobs_.end()) found->second.is_confirmed = true;
  if (const auto started = unconfirmed_.find(id); started != unconfirmed_.end()) {
    docket_.on_known_through(started->second);
    unconfirmed_.erase(unconfirmed_.begin(), std::next(started));
  }
  fix_lacks();
}

void Judge::confirm_if_known(JobId id) {
  if (const auto found = jobs_.find(id); found != jobs_.end())
    found->second.is_confirmed |= found->second.last_arrival <= docket_.known_through();
}

const Escrow& Judge::Job::escrow_once_kept(const Stake& stake) const {
  const auto found = escrows_once_kept.find(stake.counter);
  return found != escrows_once_kept.end() ? found->second : stake.escrow;
}

// A later job that has been sent cannot be called back, so it counts as an earlier one.
Review Judge::review(JobId id, Stake stake) const {
  stake.bounds.ceiling += gains_after(id, stake);
  Cents sure = sealed_(stake.counter);
  Cents to_come = 0;
  Cents unsealed_takes = 0;
  Escrow open;
  for (const auto& [other_id, other] : jobs_) {
    const Stake* theirs = other.stakes.find(stake.counter);
    if (theirs == nullptr || (other_id >= id && other.is_unsent())) continue;
    if (other.stage == Stage::committed ||
        (other.stage == Stage::claimed && stake.counter.only_orders_keys())) {
      sure += theirs->change();
      unsealed_takes += std::max<Cents>(0, -theirs->change());
      // A receipt gives the outcomes, and only a seal shows what a line took.
      if (theirs->may_take_more) open.takes += theirs->escrow.takes - theirs->taken;
    } else {
      to_come += theirs->change();
      // A job that has yet to start will be proved after the others have left.
      const bool are_kept = other.are_refusals_saved || id == kNextJob;
      open += are_kept ? other.escrow_once_kept(*theirs) : theirs->escrow;
    }
  }
  if (!stake.bounds.hold(sure + to_come)) return Review::drop;
  // One that pays only with what it draws leaves the cash as it finds it, whichever comes first.
  if (stake.counter.kind == Counter::cash && stake.change() == 0 && !stake.needs_notes &&
      stake.bounds.floor <= 0 && stake.bounds.ceiling >= kFar / 2 && sure >= 0) {
    return Review::send;
  }
  // A receipt could show a draw and miss the grant before it, so what makes a lack must be sealed.
  const Bounds bounds = stake.ahead_of(open);
  return bounds.hold(sure) && bounds.hold(sure + unsealed_takes) ? Review::send : Review::wait;
}

Review Judge::review(JobId id) const {
  const auto found = jobs_.find(id);
  if (found == jobs_.end() || found->second.is_doomed) return Review::drop;
  const Job& job = found->second;
  PLEDGER_CHECK(job.is_unsent());
  const auto is_overruled = [](const Entry* entry) {
    return entry->want.ruling && entry->want.ruling != outcome_in(entry->result);
  };
  if (std::ranges::any_of(job.entries, is_overruled)) return Review::drop;
  const Review of_bindings = review_bindings(job);
  if (of_bindings == Review::drop) return Review::drop;
  const bool passes = passes_in_a_lane(job);
  const bool knows_enough =
      job.is_confirmed || (!job.needs_confirming && (!passes || passes_safely(job)));
  Review worst = knows_enough ? of_bindings : Review::wait;
  for (const Stake& stake : job.stakes) worst = std::max(worst, review(id, stake));
  return worst == Review::send && passes ? review_in_lanes(id) : worst;
}

// A job that had committed fails if its receipt was false.
void Judge::set_stage(JobId id, Stage stage) {
  if (stage == Stage::sent) keep_refusals(id);
  Job& job = jobs_.at(id);
  const Stage before = std::exchange(job.stage, stage);
  PLEDGER_CHECK(has_left(before) || stage == Stage::sent || !has_left(stage));
  if (before == stage || (!has_left(before) && !has_left(stage))) return;
  for (Entry* entry : job.entries) {
    Lane& lane = *entry->lane;
    const Rank rank = entry->want.rank;
    if (stage == Stage::sent && entry->is_early) docket_.mark_as_early(*entry, /*was_sent=*/true);
    if (before == Stage::committed) lane.undecided.emplace(rank, entry);
    if (stage == Stage::committed) lane.undecided.erase(rank);
    if (job.is_apart) job.is_open() ? void(lane.apart.insert(rank)) : void(lane.apart.erase(rank));
    if (outcome_in(entry->result) != Outcome::committed) continue;
    if (stage == Stage::committed) lane.last_committed = std::max(lane.last_committed, rank);
    is_on_its_way(stage) ? void(lane.on_their_way.insert(rank))
                         : void(lane.on_their_way.erase(rank));
  }
}

std::vector<JobId> Judge::jobs_at(Stage stage) const {
  std::vector<JobId> ids;
  for (const auto& [id, job] : jobs_) {
    if (job.stage == stage) ids.push_back(id);
  }
  return ids;
}

void Judge::on_sealed(JobId id) {
  on_committed(id);
  const Job job = std::move(jobs_.extract(id).mapped());
  std::vector commits = job.entries;
  std::erase_if(commits, [](auto* one) {
    return outcome_in(one->result) != Outcome::committed && !is_barred(one->result);
  });
  keep_bars(commits);
  std::erase_if(commits, [](auto* one) { return outcome_in(one->result) != Outcome::committed; });
  overtake_those_fed_by(commits, docket_.bound());
  unfix_lacks_if_changed(job);
  count(job, -1);
  for (Entry* entry : job.entries) docket_.erase(*entry);
  docket_.on_change();
}

std::vector<JobId> Judge::followers_of(std::span<const JobId> jobs) const {
  absl::flat_hash_set<Counter> shaken;
  std::vector<Entry*> lost;
  std::vector<JobId> followers;
  for (const auto& [id, job] :
       std::ranges::subrange(jobs_.find(std::ranges::min(jobs)), jobs_.end())) {
    const auto waits = [&, id = id](const Stake& stake) {
      return shaken.contains(stake.counter) && review(id, stake) != Review::send;
    };
    if (std::ranges::count(jobs, id) == 0) {
      if (!job.is_unsent()) continue;
      const auto follows = [&, &job = job](const Entry* first) { return must_follow(job, first); };
      if (std::ranges::none_of(job.stakes, waits) && std::ranges::none_of(lost, follows)) continue;
      followers.push_back(id);
    }
    for (const Stake& stake : job.stakes) {
      if (!job.is_apart || stake.escrow != Escrow{}) shaken.insert(stake.counter);
    }
    lost.insert(lost.end(), job.entries.begin(), job.entries.end());
  }
  return followers;
}

void Judge::forget(JobId id, bool is_replaced) {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return;
  doom(id);
  for (Entry* entry : found->second.entries) {
    entry->job.reset();
    entry->is_doomed = false;
  }
  if (!is_replaced && !found->second.is_apart) docket_.on_setback();
  jobs_.erase(found);
  docket_.on_change();
}

void Judge::doom(JobId id) {
  if (jobs_.at(id).is_doomed) return;
  std::vector<JobId> lost = followers_of({&id, 1});
  lost.push_back(id);
  unfix_lacks(id);
  std::vector<const Entry*> early;
  for (const JobId each : lost) {
    Job& job = jobs_.at(each);
    PLEDGER_CHECK(job.is_open());
    if (has_left(job.stage)) set_stage(each, Stage::failed);
    job.is_doomed = true;
    count(job, -1);
    // The later jobs are now ahead of its requests, as if they had passed those on the docket.
    for (auto& [later_id, later] : std::ranges::subrange(jobs_.upper_bound(each), jobs_.end())) {
      for (Stake& stake : later.stakes) {
        if (const Stake* passed = job.stakes.find(stake.counter))
          stake.bounds = stake.ahead_of(passed->escrow);
      }
    }
    job.stakes = {};
    job.amounts = 0;
    for (Entry* entry : job.entries) {
      entry->is_doomed = true;
      entry->lane->apart.erase(entry->want.rank);
      docket_.put_on(*entry);
      if (entry->is_early || job.is_apart) early.push_back(entry);
    }
  }
  // These were admitted on the strength of their job's bounds, which are gone now.
  for (const Entry* entry : early) send_back(*entry);
}

// The later requests of its lane go back too, or they would be ahead of it. So do the later
// switches and acceptances on any line that those switch, whoever entered them.
void Judge::send_back(const Entry& first) {
  if (!first.want.admission) return;
  doom_unsent_from(*first.lane, first.want.rank);
  absl::btree_map<Rank, Entry*> own;
  absl::flat_hash_map<MemberId, Turn> switched;
  std::vector<const Entry*> others;
  for (Entry* entry : all_admitted()) {
    const std::optional<MemberId> line = line_switched_by(entry->want.request);
    const bool accepts = entry->want.request.operation == Operation::accept;
    const std::optional<MemberId> heeded = accepts ? entry->want.request.to : line;
    const bool is_later = entry->is_from(*first.lane, first.want.rank);
    if (entry->job && has_left(jobs_.at(*entry->job).stage)) {
      if (is_later && is_on_its_way(jobs_.at(*entry->job).stage)) docket_.mark_as_early(*entry);
    } else if (is_later && (first.is_resumed || !entry->is_resumed)) {
      own.emplace(entry->want.rank, entry);
      if (line) switched.emplace(*line, entry->turn());
    } else if (heeded && switched.contains(*heeded) && switched[*heeded] < entry->turn()) {
      others.push_back(entry);
    }
  }
  for (Entry* entry : std::views::values(own)) docket_.send_back(*entry);
  for (const Entry* entry : others) send_back(*entry);
}

void Judge::prepare() {
  for (const Rank rank : docket_.take_recalled()) {
    if (const Entry* entry = docket_.find(rank)) send_back(*entry);
  }
}

Totals Judge::totals() {
  constexpr size_t kMostJudged = 1024;
  constexpr std::array kParts{Counter::room, Counter::debt, Counter::cash};
  Totals rest = docket_.totals();
  size_t judged = 0;
  Run run = begin();
  run.offer(/*with_rows=*/true, [&](const Run::Offer& offer) {
    if (++judged > kMostJudged) return Run::Reply::stop;
    if (offer.want->ruling) return Run::Reply::take;
    rest = {rest.change - offer.want->change(), rest.amounts - offer.want->request.amount.cents};
    return Run::Reply::take;
  });

  Totals all{.amounts = run.amounts_};
  for (const auto& [id, job] : jobs_) all.amounts += job.amounts;
  long double share = judged > kMostJudged ? 1 : 0;
  for (size_t part = 0; part < Sums::kParts; ++part) {
    const Counter counter{kParts.at(part)};
    const Cents left = outlook(counter).expected + run.stakes_[counter].change();
    all.change.parts.at(part) = left - sealed_(counter);
    if (rest.change[part] >= 0) continue;
    share = std::clamp((long double)(left) / (long double)(-rest.change[part]), 0.0L, share);
  }
  const auto shared = [share](Cents cents) { return Cents(share * (long double)(cents)); };
  all.amounts += shared(rest.amounts);
  for (size_t part = 0; part < Sums::kParts; ++part) {
    all.change.parts.at(part) += shared(rest.change[part]);
  }
  return all;
}

}  // namespace pledger::pool::judging
