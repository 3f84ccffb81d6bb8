#include "contracts/pool/wallet/plan/planner.h"

namespace pledger::pool::plan {

void Planner::finish(JobId id) {
  const auto found = jobs_.find(id);
  if (found == jobs_.end()) return;
  backlog_.release(found->second);
  for (const Piece& input : found->second.inputs) {
    if (!set_aside_.contains(input.id)) free_.add(input);
  }
  jobs_.erase(found);
  is_judged_ = false;
}

void Planner::add(const Piece& piece) {
  free_.add(piece);
  sealed_ += Sums::of(piece.balances);
  is_judged_ = false;
}

void Planner::remove(const Piece& piece) {
  const auto spender = std::ranges::find_if(
      jobs_, [&](const auto& job) { return std::ranges::count(job.second.inputs, piece); });
  if (spender != jobs_.end()) finish(spender->first);
  if (set_aside_.erase(piece.id) == 0) free_.remove(piece);
  sealed_ -= Sums::of(piece.balances);
  is_judged_ = false;
}

void Planner::settle(Ticket ticket) {
  const auto found = backlog_.entries().find(ticket);
  if (found != backlog_.entries().end() && found->second.job) finish(*found->second.job);
  gate_.erase(ticket, backlog_);
  std::erase_if(rulings_, [&](const Job::Item& ruling) { return ruling.ticket == ticket; });
  is_judged_ = false;
}

void Planner::set_reserve(const Balances& reserve) {
  reserve_ = Sums::of(reserve);
  is_judged_ = false;
}

void Planner::set_reserved(Ticket ticket, const Balances& reserved) {
  gate_.set_reserved(ticket, reserved, backlog_);
  is_judged_ = false;
}

void Planner::set_aside(const Piece& piece) {
  free_.remove(piece);
  set_aside_[piece.id];
}

void Planner::set_bar(Bar bar) {
  bar_ = std::move(bar);
  is_judged_ = false;
}

void Planner::enter(Want want) {
  if (want.note) set_aside_.at(want.note->id) = want.ticket;
  gate_.enter(std::move(want), backlog_);
  is_judged_ = false;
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
  Backlog::Totals all{change, amounts + shared(kept.amounts)};
  for (size_t part = 0; part < Sums::kParts; ++part)
    all.change.parts[part] += shared(kept.change[part]);
  return all;
}

void Planner::judge() {
  if (std::exchange(is_judged_, true)) return;
  gate_.let_in(backlog_);
  backlog_.judge(unreserved(), reserve_, bar_, rulings_);
}

// A job that commits requests cannot wait for a refusal, which may be waiting for them.
bool Planner::is_void(const Job& job) const {
  bool has_doubt = false;
  bool commits = false;
  for (const auto& [ticket, outcome] : job.items) {
    const Entry& entry = backlog_.entries().at(ticket);
    if (entry.outcome != outcome) return true;
    has_doubt |= !entry.is_ready;
    commits |= entry.commits();
  }
  return has_doubt && (commits || !job.inputs.empty());
}

bool Planner::is_certain(const Job& job) const {
  return std::ranges::all_of(job.items, [&](const Job::Item& item) {
    const Entry& entry = backlog_.entries().at(item.ticket);
    if (item.outcome != Outcome::committed) return entry.is_certain;
    return !entry.follows || entry.follows == kNoJob || entry.follows >= job.id;
  });
}

// The job with the rows that it follows may have been dropped since.
bool Planner::would_overtake(const Job& job) const {
  return std::ranges::any_of(job.items, [&](const Job::Item& item) {
    return backlog_.entries().at(item.ticket).follows == kNoJob;
  });
}

std::optional<Job> Planner::next(const notes::Registry& registry, size_t cores) {
  while (!failed_.empty()) {
    const JobId id = failed_.front();
    failed_.pop_front();
    if (review(id) == Review::drop) continue;
    if (!would_overtake(jobs_.at(id))) return jobs_.at(id);
    finish(id);
  }
  judge();
  auto job = spend_note_set_aside();
  if (!job) job = compose(registry, cores);
  return job ? std::optional(start(std::move(*job))) : std::nullopt;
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

std::optional<Job> Planner::compose(const notes::Registry& registry, size_t cores) const {
  const Basket basket(backlog_, unreserved(), reserve_);
  Supply supply{free_};
  for (const auto& [id, job] : jobs_) {
    for (const Output& output : job.outputs) supply.coming.push_back(output.balances);
  }
  const Capacity capacity{registry, most_requests_};
  if (const auto [batch, is_full, waiting] = fill(backlog_, basket, capacity, is_rows_turn_);
      !batch.empty()) {
    // Each proof needs a note of its own, so a party that can use many cores keeps as many.
    supply.kept = std::max(kNotesKept, std::min(cores, jobs_.size() + waiting / batch.size()));
    if (auto job = choose_notes(batch, basket, supply)) {
      job->is_full = is_full || (job->items.size() < batch.size() && job->inputs.size() == kInputs);
      return job;
    }
  }
  // With a start to spare, refusals are proved early, to be sent as soon as they are certain.
  Job job;
  for (const Entry* entry : fill_with_doubtful_refusals(backlog_, capacity)) {
    job.items.push_back({entry->want.ticket, *entry->outcome});
  }
  return job.items.empty() ? std::nullopt : std::optional(std::move(job));
}

std::optional<Job> Planner::tidy(uint64_t dice) {
  constexpr uint64_t kCallsForUnhurriedMerge = 10;
  // These take under 50 merges, so that thousands of wallets can hurry without loading the ledger.
  constexpr size_t kNotesSoonMerged = 256;
  const bool hurries =
      (is_merging_ && free_.size() <= kNotesSoonMerged) || free_.most_scattered(kNotesKept);
  if (dice % kCallsForUnhurriedMerge != 0 && !hurries) return std::nullopt;
  judge();
  const auto is_waiting = [](const auto& entry) { return entry.second.is_waiting(); };
  if (std::ranges::any_of(backlog_.entries(), is_waiting)) return std::nullopt;
  auto job = merge_surplus(free_);
  if (job || jobs_.empty()) is_merging_ = job.has_value();
  return job ? std::optional(start(std::move(*job))) : std::nullopt;
}

std::optional<Job> Planner::renew(std::span<const Piece> pieces) {
  Job job{.is_full = true};
  for (const Piece& piece : pieces) {
    if (job.inputs.size() == kInputs) break;
    if (!free_.contains(piece)) continue;
    if (job.outputs.size() < ledger::kNotesPerTx) job.outputs.emplace_back();
    job.outputs[job.inputs.size() % ledger::kNotesPerTx].balances += piece.balances;
    job.inputs.push_back(piece);
  }
  return job.inputs.empty() ? std::nullopt : std::optional(start(std::move(job)));
}

Job Planner::start(Job job) {
  job.id = next_job_++;
  for (const Piece& input : job.inputs) {
    if (!set_aside_.contains(input.id)) free_.remove(input);
  }
  backlog_.assign(job);
  is_rows_turn_ = std::ranges::none_of(
      job.items, [&](const Job::Item& item) { return backlog_.at(item.ticket).is_row; });
  for (const auto& [ticket, outcome] : job.items) {
    if (outcome == Outcome::committed) gate_.on_started(backlog_.at(ticket));
  }
  jobs_.emplace(job.id, job);
  is_judged_ = false;
  return job;
}

Planner::Review Planner::review(JobId id) {
  judge();
  const auto found = jobs_.find(id);
  if (found == jobs_.end() || is_void(found->second)) {
    finish(id);
    return Review::drop;
  }
  return is_certain(found->second) ? Review::send : Review::wait;
}

}  // namespace pledger::pool::plan
