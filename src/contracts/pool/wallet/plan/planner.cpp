#include "contracts/pool/wallet/plan/planner.h"

namespace pledger::pool::plan {
namespace {

constexpr size_t kCallsUntilDormant = 30;  // Of `tidy`, so about a minute.

bool commits(const std::optional<Job>& job, Ticket ticket) {
  return job && std::ranges::count(job->items, Job::Item{ticket, Outcome::committed}) > 0;
}

// The requests that may join any job, apart from the rows that go in the run, and those that would
// take its space out of turn.
Entries ready_in(const Backlog& line, const Run* run) {
  Entries ready;
  for (const Entry* entry : line.in_order()) {
    const bool goes_apart = (entry->want.note && entry->commits()) || entry->is_return() ||
                            (run && run->has_row(*entry));
    const bool is_due =
        !run || !entry->is_row || entry->precedence() <= run->first_row().precedence();
    if (entry->is_waiting() && entry->is_ready && !goes_apart && is_due) ready.push_back(entry);
  }
  return ready;
}

}  // namespace

void Planner::finish(JobId id) {
  on_committed(id);
  forget(id);
}

void Planner::on_committed(JobId id) {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return;
  found->second.state = Open::committed;
  for (auto& [other_id, other] : jobs_) other.follows.erase(id);
}

void Planner::forget(JobId id) {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return;
  doom_followers_of(id);
  backlog_.release(found->second.job);
  for (const Piece& input : found->second.job.inputs) {
    if (!set_aside_.contains(input.id)) till_.put_back(input);
  }
  jobs_.erase(found);
  is_judged_ = false;
}

void Planner::fail(JobId id) {
  doom_followers_of(id);
  failed_.push_back(id);
}

void Planner::doom_followers_of(JobId id) {
  for (auto& [other_id, other] : jobs_) {
    if (!other.follows.contains(id) || other.state == Open::doomed) continue;
    other.state = Open::doomed;
    backlog_.discount(other.job);
    doom_followers_of(other_id);
    is_judged_ = false;
  }
}

void Planner::add(const Piece& piece) {
  till_.add(piece);
  sealed_ += Sums::of(piece.balances);
  is_judged_ = false;
}

void Planner::remove(const Piece& piece) {
  const auto spender = std::ranges::find_if(
      jobs_, [&](const auto& job) { return std::ranges::count(job.second.job.inputs, piece); });
  if (spender != jobs_.end()) forget(spender->first);
  set_aside_.erase(piece.id);
  till_.remove(piece);
  sealed_ -= Sums::of(piece.balances);
  is_judged_ = false;
}

void Planner::settle(Ticket ticket) {
  const auto found = backlog_.entries().find(ticket);
  if (found != backlog_.entries().end() && found->second.job) forget(*found->second.job);
  gate_.erase(ticket, backlog_);
  unfund(ticket);
  std::erase_if(rulings_, [&](const Job::Item& ruling) { return ruling.ticket == ticket; });
  is_judged_ = false;
}

void Planner::set_reserve(const Balances& reserve, Amount set_aside) {
  room_set_aside_ = Sums::of({.room = set_aside});
  reserve_ = Sums::of(reserve) - room_set_aside_;
  is_judged_ = false;
}

void Planner::set_reserved(Ticket ticket, const Balances& reserved) {
  gate_.set_reserved(ticket, reserved, backlog_);
  is_judged_ = false;
}

void Planner::set_cash(Ticket draw, Cash cash, const std::optional<LedgerRequest>& payment) {
  gate_.set_cash(draw, cash, payment, backlog_);
  is_judged_ = false;
}

void Planner::set_aside(const Piece& piece) {
  till_.take(piece);
  set_aside_[piece.id];
}

void Planner::set_bar(Bar bar) {
  bar_ = std::move(bar);
  is_judged_ = false;
}

void Planner::enter(Want want) {
  if (want.note) set_aside_.at(want.note->id) = want.ticket;
  calls_until_dormant_ = kCallsUntilDormant;
  unfund(want.ticket);
  if (want.cash == Cash::funded) {
    funded_.emplace(want.ticket, want);
    funds_ -= want.earmark();
  }
  gate_.enter(std::move(want), backlog_);
  is_judged_ = false;
}

bool Planner::has_job(Ticket ticket) const {
  const auto found = backlog_.entries().find(ticket);
  return found != backlog_.entries().end() && found->second.job;
}

bool Planner::is_ending(Ticket ticket) const {
  const auto found = backlog_.entries().find(ticket);
  if (found == backlog_.entries().end()) return false;
  const Entry& entry = found->second;
  if (!entry.job) return entry.is_refused() && entry.is_ready;
  return std::ranges::all_of(jobs_.at(*entry.job).job.items, [this](const Job::Item& item) {
    return backlog_.entries().at(item.ticket).is_ready;
  });
}

void Planner::unfund(Ticket ticket) {
  if (const auto payment = funded_.extract(ticket)) funds_ += payment.mapped().earmark();
}

// The cash may be gone, to another copy of the wallet or to a request that started before the
// payment was approved. Payments are then judged like any others.
void Planner::check_funds() {
  if (!(unreserved() + backlog_.in_flight().change).losses().overlaps(funds_)) return;
  for (auto [ticket, payment] : std::map(funded_)) {
    if (has_job(ticket)) continue;
    payment.cash = Cash::common;
    enter(std::move(payment));
  }
}

Mark Planner::mark() {
  judge();
  return backlog_.mark();
}

void Planner::on_confirmed(Mark mark) {
  backlog_.on_confirmed(mark);
  is_judged_ = false;
}

Backlog::Totals Planner::totals() {
  judge();
  const auto& [change, amounts] = backlog_.totals();
  const Sums left = (unreserved() + change).gains();
  const Backlog::Totals& kept = gate_.totals();
  long double share = 1;
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (-kept.change[part] <= left[part]) continue;
    share = std::min(share, (long double)(left[part]) / (long double)(-kept.change[part]));
  }
  const auto shared = [share](Sums::Cents cents) {
    return Sums::Cents(share * (long double)(cents));
  };
  Backlog::Totals all{change - funds_, amounts + shared(kept.amounts)};
  for (size_t part = 0; part < Sums::kParts; ++part)
    all.change.parts[part] += shared(kept.change[part]);
  return all;
}

void Planner::judge() {
  if (is_judged_) return;
  check_funds();
  is_judged_ = true;
  till_.reserve(reserve_.balances().cash);
  gate_.let_in(backlog_);
  backlog_.judge(unreserved(), reserve_, funds_, bar_, rulings_);
}

bool Planner::has_single(const Job& job) const {
  return std::ranges::any_of(
      job.items, [&](const Job::Item& item) { return !backlog_.entries().at(item.ticket).is_row; });
}

// A job that commits requests cannot wait for a refusal, which may be waiting for them. Nor can a
// run that only refuses, since the lane's next runs wait for it.
bool Planner::is_void(const Job& job) const {
  bool has_doubt = false;
  bool holds_others_up = !job.inputs.empty();
  for (const auto& [ticket, outcome] : job.items) {
    const Entry& entry = backlog_.entries().at(ticket);
    if (entry.outcome != outcome) return true;
    has_doubt |= !entry.is_ready;
    holds_others_up |= entry.commits() || entry.is_carried;
  }
  return has_doubt && holds_others_up;
}

bool Planner::is_certain(const Job& job) const {
  return std::ranges::all_of(job.items, [&](const Job::Item& item) {
    return item.outcome == Outcome::committed || backlog_.entries().at(item.ticket).is_certain;
  });
}

std::optional<Job> Planner::next(const notes::Registry& registry, size_t cores,
                                 std::span<const JobId> young) {
  while (!failed_.empty()) {
    const JobId id = failed_.front();
    failed_.pop_front();
    if (review(id) != Review::drop) return jobs_.at(id).job;
  }
  judge();
  // Other members decide how much has to go back, so that gets at most every other start.
  const Capacity capacity{registry, most_requests_};
  std::optional<Job> job = has_just_given_back_ ? choose_job(capacity, cores, young) : std::nullopt;
  const bool has_tried = std::exchange(has_just_given_back_, false);
  if (!job) {
    job = give_back(capacity, cores);
    has_just_given_back_ = job.has_value();
  }
  if (!job && !has_tried) job = choose_job(capacity, cores, young);
  if (!job) job = merge_reserve();
  return job ? std::optional(start(std::move(*job))) : std::nullopt;
}

// Of the returns of payments and of releases, the kind with the oldest goes first.
std::optional<Job> Planner::give_back(const Capacity& capacity, size_t cores) const {
  Entries returns;
  for (const Entry* entry : backlog_.in_order()) {
    if (entry->is_waiting() && entry->is_ready && entry->is_return()) returns.push_back(entry);
  }
  std::optional<Job> room = spend_note_set_aside();
  if (returns.empty() || (room && room->items[0].ticket < returns[0]->want.ticket)) return room;
  const Basket basket(backlog_, unreserved(), reserve_, capacity);
  Supply supply = supply_of(till_.free());
  supply.busy_cores = std::min(cores, jobs_.size());
  auto cash = choose(take_turns(returns, basket), nullptr, basket, supply, !has_just_merged_);
  return cash ? std::move(cash) : std::move(room);
}

std::optional<Job> Planner::merge_reserve() const {
  const auto waits_for_cash = [](const Entry* entry) {
    return entry->is_waiting() && entry->is_ready && entry->commits() &&
           entry->change_of_notes().balances().cash < Amount{};
  };
  if (std::ranges::none_of(backlog_.in_order(), waits_for_cash)) return std::nullopt;
  const std::optional<Pieces> notes = till_.scattered();
  if (!notes) return std::nullopt;
  Job job{.inputs = *notes, .is_full = true};
  cut(job, {});
  return job;
}

Supply Planner::supply_of(const Stock& stock, std::span<const JobId> without) const {
  Supply supply{stock};
  for (const auto& [id, open] : jobs_) {
    if (std::ranges::count(without, id) > 0) continue;
    for (const Output& output : open.job.outputs) supply.coming.push_back(output.balances);
  }
  return supply;
}

std::optional<Job> Planner::choose_job(const Capacity& capacity, size_t cores,
                                       std::span<const JobId> young) {
  std::optional<Job> job = compose(backlog_, capacity, cores);
  if (auto both = supersede(job, young, capacity, cores)) job = std::move(both);
  if (!job || (!has_single(*job) && !job->is_merge)) {
    if (auto refusals = prove_refusals(capacity, !job)) job = std::move(refusals);
  }
  return job;
}

std::optional<Job> Planner::spend_note_set_aside() const {
  for (const auto& [id, ticket] : set_aside_) {
    const auto found = ticket ? backlog_.entries().find(*ticket) : backlog_.entries().end();
    if (found == backlog_.entries().end()) continue;
    const Entry& entry = found->second;
    if (!entry.is_waiting() || !entry.commits()) continue;
    const Piece& note = *entry.want.note;
    return Job{.items = {{*ticket, Outcome::committed}},
               .inputs = {note},
               .outputs = {{note.balances + entry.change_of_notes().balances()}},
               .is_full = true};
  }
  return std::nullopt;
}

// As if the jobs in `without` had never started.
std::optional<Job> Planner::compose(const Backlog& line, const Capacity& capacity, size_t cores,
                                    std::span<const JobId> without) const {
  Supply supply = supply_of(till_.spendable(), without);
  const size_t followers = std::ranges::count_if(jobs_, [&](const auto& job) {
    return job.second.job.run_of && !job.second.follows.empty() &&
           std::ranges::count(without, job.first) == 0;
  });
  const Basket basket(line, unreserved(), reserve_, capacity);
  const auto choose_with = [&](const Run* run) {
    const Turns turns = take_turns(ready_in(line, run), basket);
    const size_t later_jobs = turns.batch.empty() ? 0 : (turns.waiting - 1) / turns.batch.size();
    supply.busy_cores = std::min(cores, jobs_.size() - without.size() + later_jobs);
    std::optional<Job> job = choose(turns, run, basket, supply, !has_just_merged_);
    if (job) till_.make_whole(*job);
    return job;
  };
  // Where commits are slow, more runs would only make single requests wait behind them.
  if (const auto run = followers < cores ? Run::first_in(line, basket) : std::nullopt) {
    if (auto job = choose_with(&*run); job && job->run_of) return job;
  }
  return choose_with(nullptr);
}

// Doubtful refusals are proved early, to be sent as soon as they are certain. Those of single
// requests may take a start from rows, and others only one that is spare.
std::optional<Job> Planner::prove_refusals(const Capacity& capacity, bool with_rows) const {
  Basket basket(backlog_, unreserved(), reserve_, capacity);
  Job job;
  for (const Entry* entry : backlog_.in_order()) {
    // A run carries the others for nothing, but has no space for a second counterparty.
    const bool needs_a_start = !entry->needs_run || entry->want.request.to.has_value();
    if (!entry->is_waiting() || !entry->is_refused() || entry->is_ready || !needs_a_start) continue;
    if ((entry->is_row && !with_rows) || !basket.allows(*entry)) continue;
    basket.add(*entry);
    job.items.push_back({entry->want.ticket, *entry->outcome});
  }
  return job.items.empty() ? std::nullopt : std::optional(std::move(job));
}

// If `job` leaves a request waiting that could go with the notes of young jobs, this gives one job
// for it and all that those commit. It tries each young job alone, and then ever more of the
// newest.
std::optional<Job> Planner::supersede(const std::optional<Job>& job, std::span<const JobId> young,
                                      const Capacity& capacity, size_t cores) {
  // Each try copies the line and judges it.
  constexpr size_t kLongestLine = 1000;
  constexpr size_t kMostYoung = 8;
  if (young.empty() || line_length() > kLongestLine) return std::nullopt;
  std::vector<Ticket> stuck;
  for (const Entry* entry : backlog_.in_order()) {
    const bool could_go = entry->is_waiting() && entry->is_ready && entry->commits();
    if (could_go && !commits(job, entry->want.ticket)) stuck.push_back(entry->want.ticket);
  }
  if (stuck.empty()) return std::nullopt;
  young = young.first(std::min(young.size(), kMostYoung));
  std::vector<std::span<const JobId>> tries;
  tries.reserve(2 * young.size());
  for (size_t index = 0; index < young.size(); ++index) tries.push_back(young.subspan(index, 1));
  for (size_t count = 2; count <= young.size(); ++count) tries.push_back(young.first(count));
  for (const std::span<const JobId> ids : tries) {
    std::optional<Job> both = compose_without(ids, capacity, cores);
    if (std::ranges::any_of(stuck, [&](Ticket ticket) { return commits(both, ticket); }))
      return both;
  }
  return std::nullopt;
}

// The job that could replace these, if it commits all that they do.
std::optional<Job> Planner::compose_without(std::span<const JobId> ids, const Capacity& capacity,
                                            size_t cores) {
  Pieces inputs;
  std::vector<Job::Item> items;
  for (const JobId id : ids) {
    const auto follows_it = [&](const auto& other) {
      return other.second.follows.contains(id) && std::ranges::count(ids, other.first) == 0;
    };
    if (!jobs_.contains(id) || std::ranges::any_of(jobs_, follows_it)) return std::nullopt;
    std::ranges::copy(jobs_.at(id).job.inputs, std::back_inserter(inputs));
    std::ranges::copy(jobs_.at(id).job.items, std::back_inserter(items));
  }
  if (std::ranges::any_of(inputs,
                          [&](const Piece& input) { return set_aside_.contains(input.id); }))
    return std::nullopt;
  Backlog line = backlog_;
  line.release({.items = items});
  std::vector<Job::Item> rulings;
  line.judge(unreserved(), reserve_, funds_, bar_, rulings);
  for (const Piece& input : inputs) till_.put_back(input);
  std::optional<Job> job = compose(line, capacity, cores, ids);
  for (const Piece& input : inputs) till_.take(input);
  const auto is_kept = [&](const Job::Item& item) {
    return item.outcome != Outcome::committed || commits(job, item.ticket);
  };
  if (!job || !std::ranges::all_of(items, is_kept)) return std::nullopt;
  job->replaces.assign(ids.begin(), ids.end());
  return job;
}

std::optional<Job> Planner::tidy(uint64_t dice) {
  constexpr uint64_t kCallsForUnhurriedMerge = 10;
  // These take under 50 merges, so that thousands of wallets can hurry without loading the ledger.
  constexpr size_t kNotesSoonMerged = 256;
  constexpr double kWorthwhileGain = 0.1;
  judge();
  if (std::ranges::any_of(backlog_.in_order(), &Entry::is_waiting)) return std::nullopt;
  // The gaps between chosen calls are random, but bounded, so that merging has a latest start.
  if (!calls_until_chosen_) calls_until_chosen_ = dice % kCallsForUnhurriedMerge;
  const bool is_chosen = (*calls_until_chosen_)-- == 0;
  if (is_chosen) calls_until_chosen_ = dice % (2 * kCallsForUnhurriedMerge - 1);
  const bool is_dormant = calls_until_dormant_ == 0;
  if (!is_dormant) --calls_until_dormant_;
  std::optional<Job> job;
  if (till_.free().size() > kNotesSoonMerged) {
    job = merge_for_gain(till_.free(), is_dormant && is_chosen ? 0 : kWorthwhileGain);
  } else if (is_chosen || is_merging_) {
    if (is_dormant || till_.free().size() >= kNotesKept + kInputs)
      job = merge_surplus(till_.free());
    // The notes that are on their way may yet fill it.
    if (job && job->inputs.size() < kInputs && !jobs_.empty()) job.reset();
    if (job || jobs_.empty()) is_merging_ = job.has_value();
  }
  return job ? std::optional(start(std::move(*job))) : std::nullopt;
}

std::optional<Job> Planner::renew(std::span<const Piece> pieces) {
  Job job{.is_full = true};
  for (const Piece& piece : pieces) {
    if (job.inputs.size() == kInputs) break;
    if (!till_.free().contains(piece)) continue;
    if (job.outputs.size() < ledger::kNotesPerTx) job.outputs.emplace_back();
    job.outputs[job.inputs.size() % ledger::kNotesPerTx].balances += piece.balances;
    job.inputs.push_back(piece);
  }
  return job.inputs.empty() ? std::nullopt : std::optional(start(std::move(job)));
}

// Of those that have yet to commit.
std::set<JobId> Planner::jobs_with_rows_of(LaneId lane) const {
  std::set<JobId> ids;
  for (const Entry* row : backlog_.in_order()) {
    const bool is_of_lane = row->is_carried && row->want.lane_id() == lane;
    if (is_of_lane && jobs_.at(*row->job).state == Open::pending) ids.insert(*row->job);
  }
  return ids;
}

// The jobs in flight without whose gains this one could leave too little for an earlier request.
// Netting lets a job commit requests without holding their notes, so that includes those in flight.
std::set<JobId> Planner::relied_on(const Job& job) const {
  Sums takes;
  Sums overtaken;
  for (const auto& [ticket, outcome] : job.items) {
    const Entry& entry = backlog_.entries().at(ticket);
    if (outcome != Outcome::committed) continue;
    takes += entry.change.losses();
    overtaken = overtaken.max(entry.needed_before + entry.change.losses());
  }
  const Sums least = unreserved() - backlog_.in_flight().losses;
  const Sums lack = (overtaken - least).gains().min(takes);
  std::set<JobId> ids;
  if (lack == Sums{}) return ids;
  for (const Entry* other : backlog_.in_order()) {
    const bool is_open = other->is_in_flight && jobs_.at(*other->job).state == Open::pending;
    if (is_open && other->change.overlaps(lack)) ids.insert(*other->job);
  }
  return ids;
}

Job Planner::start(Job job) {
  for (const JobId id : job.replaces) forget(id);
  if (!job.replaces.empty()) judge();
  job.id = next_job_++;
  if (!has_just_given_back_ || job.is_merge) has_just_merged_ = job.is_merge;
  for (const Piece& input : job.inputs) {
    if (!set_aside_.contains(input.id)) till_.take(input);
  }
  Open open{job, job.run_of ? jobs_with_rows_of(*job.run_of) : std::set<JobId>{}};
  open.follows.merge(relied_on(job));
  open.job.replaces.clear();
  jobs_.emplace(job.id, std::move(open));
  backlog_.assign(job);
  for (const auto& [ticket, outcome] : job.items) {
    if (outcome == Outcome::committed) gate_.on_started(backlog_.at(ticket));
  }
  is_judged_ = false;
  return job;
}

std::vector<std::pair<Ticket, Lead>> Planner::leads_of(JobId id,
                                                       std::optional<Ticket> kept_back) const {
  const Job& job = jobs_.at(id).job;
  const auto is_in_run = [&job](const Want& want) { return want.lane_id() == job.run_of; };
  std::vector<std::pair<Ticket, Lead>> leads;
  bool has_run_overtaken = false;
  for (const auto& [ticket, outcome] : job.items) {
    const Entry& entry = backlog_.entries().at(ticket);
    const bool overtakes = kept_back.value_or(ticket) < ticket || gate_.keeps_earlier_row(entry);
    if (outcome != Outcome::committed || !overtakes) continue;
    is_in_run(entry.want) ? void(has_run_overtaken = true)
                          : void(leads.emplace_back(ticket, Lead::alone));
  }
  if (!has_run_overtaken) return leads;
  // The run may count on any row of its lane that is in flight, so none of those may yield.
  for (const auto& [ticket, entry] : backlog_.entries()) {
    if (entry.is_in_flight && is_in_run(entry.want)) leads.emplace_back(ticket, Lead::in_run);
  }
  return leads;
}

Review Planner::review(JobId id) {
  judge();
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return Review::drop;
  const auto& [job, follows, state] = found->second;
  if (state == Open::doomed || is_void(job)) {
    forget(id);
    return Review::drop;
  }
  return follows.empty() && is_certain(job) ? Review::send : Review::wait;
}

}  // namespace pledger::pool::plan
