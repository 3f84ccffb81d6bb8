#include "contracts/pool/wallet/plan/planner.h"

#include <ranges>

#include "base/check.h"
#include "wallet/outbox/proving.h"

namespace pledger::pool::plan {
namespace {

constexpr size_t kCallsUntilDormant = 30;  // Of `tidy`, so about a minute.
// Jobs that rest on each other, or take one series of keys, commit in turn. The last must do so
// while its root lasts.
constexpr size_t kLongestChain = 40;

bool commits(const Run::Offer& offer, Operation operation) {
  return offer.want->request.operation == operation && offer.outcome == Outcome::committed;
}

// A stop is too urgent to give way.
bool could_compete(const Run::Offer& offer) {
  return offer.needs_serial || offer.refusal_keys > 0 || offer.change().losses() != Sums{} ||
         (offer.stamp && !commits(offer, Operation::stop));
}

bool carries(const std::optional<Job>& job, Rank rank) {
  return job && std::ranges::count(job->items, rank, &Job::Item::rank) > 0;
}

}  // namespace

void Planner::finish(JobId id) {
  jobs_.insert(ahead_.extract(id));
  judge_.on_sealed(id);
  forget(id);
}

void Planner::remove(const Piece& piece) {
  const auto spender = std::ranges::find_if(
      jobs_, [&](const auto& job) { return std::ranges::count(job.second.inputs, piece); });
  if (spender != jobs_.end()) forget(spender->first);
  if (is_set_aside(piece)) set_aside_.erase(piece.id.position);
  till_.remove(piece);
}

void Planner::set_aside(const Piece& piece) {
  till_.take(piece);
  PLEDGER_CHECK(set_aside_.emplace(piece.id.position, piece).second);
}

bool Planner::is_set_aside(const Piece& piece) const {
  const auto found = set_aside_.find(piece.id.position);
  return found != set_aside_.end() && found->second == piece;
}

const Piece* Planner::note_for(const Run::Offer& offer) const {
  if (!commits(offer, Operation::return_release)) return nullptr;
  const auto found = set_aside_.find(parse_place(offer.want->request.ref).value().position);
  return found != set_aside_.end() ? &found->second : nullptr;
}

void Planner::settle(Rank rank) {
  forget_job_of(rank);
  judge_.erase(rank);
}

void Planner::forget_job_of(Rank rank) {
  if (const std::optional<JobId> job = judge_.job_of(rank)) forget(*job);
}

void Planner::forget(JobId id, bool is_replaced) {
  const auto job = jobs_.extract(id);
  if (!job) return;
  judge_.forget(id, is_replaced);
  for (const Piece& input : job.mapped().inputs) {
    if (!is_set_aside(input)) till_.put_back(input);
  }
}

void Planner::fail(JobId id) {
  given_up_.erase(id);
  if (jobs_.contains(id)) judge_.set_stage(id, Stage::failed);
}

Review Planner::judged(JobId id) {
  if (is_mail_unread()) judge_.confirm_if_known(id);
  Review review = judge_.review(id);
  if (review == Review::send && completer_ != nullptr)
    review = completer_->review(jobs_.at(id), jobs_);
  return review;
}

Review Planner::review(JobId id) {
  const Review review = judged(id);
  if (review == Review::drop) {
    given_up_.erase(id);
    forget(id);
    return review;
  }
  jobs_.at(id).awaits_others &= review == Review::wait;
  judge_.set_stage(id, review == Review::send ? Stage::sent : Stage::proved);
  return review;
}

// The first goes first, since the others may wait for it. While mail is unread, a proof that had to
// wait would only be dropped again.
std::optional<Job> Planner::failed_job() {
  for (const JobId id : judge_.jobs_at(Stage::failed)) {
    if (is_mail_unread() && judged(id) == Review::wait) continue;
    if (judge_.review(id) == Review::drop) {
      forget(id);
      continue;
    }
    judge_.set_stage(id, Stage::proving);
    jobs_.at(id).anchor = anchor_.seal;
    return jobs_.at(id);
  }
  return std::nullopt;
}

std::optional<Job> Planner::next(const notes::Registry& registry, size_t cores,
                                 std::span<const JobId> young) {
  if (std::optional<Job> again = failed_job()) return again;
  for (const JobId id : judge_.lost_proofs()) {
    forget(id);
    given_up_.insert(id);
  }
  has_stuck_ = is_unfinished_ = false;
  full_jobs_left_ = requests_stuck_ = 0;
  const bool has_just_opened = !std::exchange(cores_, cores);
  if (judge_.docket().waiting() == 0) {
    std::optional<Job> job = has_just_opened ? split() : std::nullopt;
    return job ? std::optional(start({judge_.begin(), std::move(job)})) : std::nullopt;
  }
  judge_.prepare();
  till_.reserve(reserved_cash_);
  const Capacity capacity{registry, most_requests_, anchor_.format, listeners_};

  // Other members decide how much has to go back, so that gets at most every other start.
  const bool is_turn_of_returns = !std::exchange(has_just_given_back_, false);
  std::optional<Choice> choice;
  if (!is_turn_of_returns) choice = choose_job(capacity, cores, young);
  if (!choice) {
    choice = give_back(capacity, cores);
    has_just_given_back_ = choice.has_value();
  }
  if (!choice && is_turn_of_returns) choice = choose_job(capacity, cores, young);
  if (choice) split_cash_beside_acceptances(*choice->job);
  // Jobs that start together and are sent in turn would show a relay that they depend on each
  // other.
  const bool may_hurry = choice && choice->job->is_full && !judge_.must_wait(choice->run);
  std::optional<Job> job = choice ? std::optional(start(std::move(*choice))) : std::nullopt;
  if (job && !job->is_merge) {
    most_busy_cores_ = std::max(most_busy_cores_, uint32_t(std::min(jobs_.size(), cores)));
  }
  full_jobs_left_ = may_hurry ? 0 : full_jobs_waiting();
  requests_stuck_ = may_hurry || !has_stuck_ ? 0 : judge_.docket().waiting();
  return job;
}

// A job is also full if another counterparty is waiting.
size_t Planner::full_jobs_waiting() const {
  const judging::Docket& docket = judge_.docket();
  return std::max(docket.waiting() / most_requests_,
                  std::max<size_t>(docket.counterparties(), 1) - 1);
}

Amount Planner::least_room() const {
  Amount room = till_.free().total().balances().room;
  for (const auto& [id, job] : jobs_) {
    Amount change;
    for (const Output& output : job.outputs) change += output.balances.room;
    room += std::min(change, sum_of(job.inputs).balances().room);
  }
  return room;
}

double Planner::backlog() const {
  if (has_just_merged_) return 0;
  const size_t may_go = std::max(judge_.docket().waiting(), requests_stuck_) - requests_stuck_;
  if (may_go < most_requests_ && (requests_stuck_ > 0 || full_jobs_waiting() == 0))
    return double(may_go) / double(most_requests_);
  return double(std::max(full_jobs_waiting(), full_jobs_left_) - full_jobs_left_);
}

// The jobs that have used up a counterparty's hints bring the next anchor, or else free them.
std::vector<MemberId> Planner::out_of_hints(std::span<const JobId> without) const {
  std::vector<MemberId> members;
  if (anchor_.format < ledger::Format::v3) return members;
  absl::flat_hash_map<MemberId, uint32_t> used;
  for (const auto& [id, job] : jobs_) {
    if (!job.receiver || job.anchor != anchor_.seal || std::ranges::count(without, id) > 0)
      continue;
    if (++used[*job.receiver] == notes::kPeerCounters) members.push_back(*job.receiver);
  }
  return members;
}

// A request that is in a job cannot be amended, so no job with one that may need it is replaced.
//
// A payback's form depends on what its job lists before it, and its place in the job on its form.
// So the choices need not settle, unless a job has only one request.
std::optional<Choice> Planner::choose_job(Capacity capacity, size_t cores,
                                          std::span<const JobId> young) {
  constexpr size_t kMostChoicesAtOnce = 8;
  constexpr size_t kMostChoicesInVain = 3 * kMostChoicesAtOnce;
  std::vector loose(young.begin(), young.end());
  std::erase_if(loose, [this](JobId id) {
    const auto job = jobs_.find(id);
    return job != jobs_.end() && job->second.serial &&
           std::ranges::any_of(job->second.items, [this](const Job::Item& item) {
             return judge_.entry_of(item.rank).want.is_completed_in_turn();
           });
  });
  for (size_t choices = 0; choices < kMostChoicesAtOnce; ++choices) {
    if (choices_in_vain_ >= kMostChoicesInVain) capacity.most_requests = 1;
    std::optional<Choice> choice = choose_once(capacity, cores, loose);
    if (choice) choice->job->serial = choice->run.serial();
    if (!choice || completer_ == nullptr || !completer_->amend(*choice->job, jobs_)) {
      choices_in_vain_ = 0;
      return choice;
    }
    ++choices_in_vain_;
  }
  is_unfinished_ = true;
  return std::nullopt;
}

std::optional<Choice> Planner::choose_once(const Capacity& capacity, size_t cores,
                                           std::span<const JobId> young) {
  Choice choice = compose(capacity, cores);
  has_stuck_ = !choice.stuck.empty();
  is_unfinished_ = choice.run.is_unfinished();
  if (choice.job && parts_lost_releases(*choice.job)) {
    if (!jobs_.empty()) return std::nullopt;
    if (auto merge = merge_for_gain(till_.free(), 0))
      return Choice{judge_.begin(), std::move(merge)};
  }
  if (auto both = supersede(choice, young, capacity, cores)) return both;
  // With no merge to make, it may only be waiting for its change.
  if (till_.reserved_notes() > (choice.job ? kInputs : kInputs * kInputs) &&
      !till_.can_spend(choice.cash_lacked)) {
    std::optional<Job> merge = till_.merge_towards(choice.cash_lacked);
    if (merge || !jobs_.empty()) choice = {judge_.begin(), std::move(merge)};
  }
  if (!choice.job || judge_.is_too_soon(choice.run)) return std::nullopt;
  // Where commits are slow, more jobs in a chain would only be thinner ones.
  const size_t most_held_back = choice.job->is_full ? cores : 2;
  if (!judge_.must_wait(choice.run)) return choice;
  choice.job->awaits_others = !choice.run.serial();  // Those have their own count.
  const auto chain =
      size_t(std::ranges::count(std::views::values(jobs_), true, &Job::awaits_others));
  if (judge_.jobs_at(Stage::proved).size() >= most_held_back ||
      (choice.job->awaits_others && chain >= kLongestChain))
    return std::nullopt;
  return choice;
}

// Those that a recovery has lost with one transaction come back in one, once the notes allow.
bool Planner::parts_lost_releases(const Job& job) const {
  const auto taken = size_t(std::ranges::count_if(job.items, [this](const Job::Item& item) {
    const Want& want = judge_.entry_of(item.rank).want;
    return want.lane == judging::kLostRequests && want.request.operation == Operation::release;
  }));
  return taken > 0 && taken < judge_.docket().waiting(Operation::release);
}

// Returns of payments spend reserved cash, so they share a transaction only with their like. The
// return of a release has one to itself. The kind that is offered first goes first.
std::optional<Choice> Planner::give_back(const Capacity& capacity, size_t cores) {
  const judging::Docket& docket = judge_.docket();
  std::optional<Choice> room;
  if (docket.waiting(Operation::return_release) > 0) room = spend_note_set_aside();
  if (docket.waiting(Operation::return_payment) == 0) return room;
  const auto is_return = [](const auto& offer) {
    return commits(offer, Operation::return_payment);
  };
  Choice cash = choose(judge_.begin(), {capacity, docket, is_return, cores, !has_just_merged_},
                       supply_of(till_.free()));
  if (!cash.job) return room;
  const auto is_older = [&](const Job::Item& item) { return item.rank < room->job->items[0].rank; };
  if (room && std::ranges::none_of(cash.job->items, is_older)) return room;
  return cash;
}

std::optional<Choice> Planner::spend_note_set_aside() {
  Choice choice{judge_.begin()};
  choice.run.offer(/*with_rows=*/true, [&](const Run::Offer& offer) {
    if (choice.job) return Run::Reply::stop;
    const Piece* note = note_for(offer);
    if (note == nullptr) return Run::Reply::skip;
    choice.job = {.items = {{offer.want->rank, offer.outcome}},
                  .inputs = {*note},
                  .outputs = {{note->balances + offer.want->change().balances()}},
                  .is_full = true};
    return Run::Reply::take;
  });
  return choice.job ? std::optional(std::move(choice)) : std::nullopt;
}

Supply Planner::supply_of(const Stock& stock, std::span<const JobId> without) const {
  Supply supply{.free = stock,
                .busy_cores = jobs_.size() - without.size(),
                .may_cut_pieces = anchor_.format >= ledger::Format::v3};
  for (const auto& [id, job] : jobs_) {
    if (std::ranges::count(without, id) > 0) continue;
    for (const Output& output : job.outputs) {
      std::ranges::copy(pieces_of(output), std::back_inserter(supply.coming));
    }
  }
  return supply;
}

// As if the jobs in `without` had never started.
Choice Planner::compose(const Capacity& capacity, size_t cores, std::span<const JobId> without) {
  Pieces inputs;
  for (const JobId id : without) std::ranges::copy(jobs_.at(id).inputs, std::back_inserter(inputs));
  for (const Piece& input : inputs) till_.put_back(input);
  const std::vector<MemberId> out_of_reach = out_of_hints(without);
  absl::flat_hash_map<MemberId, size_t> window_keys;  // A serial counts as a whole window.
  size_t refusal_keys = 0;
  for (const auto& [id, job] : jobs_) {
    if (std::ranges::count(without, id) > 0) continue;
    if (job.serial)
      window_keys[job.serial->borrower] += job.window_keys.size() == 1 ? 1 : kWindowChains;
    refusal_keys += job.refusal_keys.size();
  }
  const auto is_ordinary = [&](const Run::Offer& offer) {
    if (offer.needs_serial && window_keys[*offer.want->request.to] >= kLongestChain * kWindowChains)
      return false;
    if (offer.refusal_keys > 0 && refusal_keys >= kLongestChain * judging::kRefusalChains)
      return false;
    if (std::ranges::count(out_of_reach, offer.want->request.to) > 0) return false;
    if (mail_ != nullptr && mail_->holds_up(offer)) return false;
    if (gives_way_ && could_compete(offer)) return false;
    return !commits(offer, Operation::return_payment) && note_for(offer) == nullptr;
  };
  Choice choice =
      choose(judge_.begin(without),
             {capacity, judge_.docket(), is_ordinary, cores, !has_just_merged_, !without.empty()},
             supply_of(till_.spendable(), without));
  if (choice.job) till_.make_whole(*choice.job);
  for (const Piece& input : inputs) till_.take(input);
  return choice;
}

bool Planner::could_share_with_more(std::span<const JobId> ids) const {
  size_t requests = 0;
  std::set<MemberId> receivers;
  for (const JobId id : ids) {
    const auto job = jobs_.find(id);
    const auto is_aside = std::bind_front(&Planner::is_set_aside, this);
    if (job == jobs_.end() || std::ranges::any_of(job->second.inputs, is_aside)) return false;
    requests += job->second.items.size();
    if (job->second.receiver) receivers.insert(*job->second.receiver);
  }
  // A few more requests are not worth a wasted core.
  return 4 * requests < 3 * most_requests_ && receivers.size() <= 1 &&
         (receivers.empty() || judge_.docket().waiting_near(*receivers.begin()) > 0);
}

// If `choice` leaves a request waiting that could go with the notes of young jobs, this gives one
// job for it and all that those carry. It tries each young job alone, and then ever more of the
// newest.
std::optional<Choice> Planner::supersede(const Choice& choice, std::span<const JobId> young,
                                         const Capacity& capacity, size_t cores) {
  constexpr size_t kMostWaiting = 1000;  // Each try goes through the docket.
  constexpr size_t kMostYoung = 8;
  if (judge_.docket().waiting() > kMostWaiting) return std::nullopt;
  // With fewer notes than cores, a rush needs every note to carry a full transaction.
  const bool saves_a_note = choice.job && choice.job->items.size() == most_requests_ &&
                            till_.free().size() + jobs_.size() < cores;

  young =
      young.first(std::min(young.size(), choice.stuck.empty() ? size_t{saves_a_note} : kMostYoung));
  for (size_t next = 0, count = young.size(); next + 1 < 2 * count; ++next) {
    const auto ids = next < count ? young.subspan(next, 1) : young.first(next - count + 2);
    if (!could_share_with_more(ids) || !judge_.may_replace(ids)) continue;
    Choice both = compose(capacity, cores, ids);
    const auto is_carried = [&](Rank rank) { return carries(both.job, rank); };
    const auto is_replaced = [&](JobId id) {
      return std::ranges::all_of(jobs_.at(id).items, is_carried, &Job::Item::rank);
    };
    const auto is_gained = [&](Rank rank) {
      return is_carried(rank) && !carries(choice.job, rank);
    };
    const bool gains = saves_a_note || std::ranges::any_of(choice.stuck, is_gained);
    if (!both.job || !gains || !std::ranges::all_of(ids, is_replaced)) continue;
    both.job->replaces.assign(ids.begin(), ids.end());
    return both;
  }
  return std::nullopt;
}

// Provers without a limit say nothing of how busy the member can be.
size_t Planner::notes_at_rest() const {
  const size_t cores = cores_ < wallet::Proving::kUnlimited ? cores_.value_or(0) : 0;
  return notes_for_a_rush(std::max<size_t>(most_busy_cores_, cores));
}

std::optional<Job> Planner::split() {
  if (anchor_.format < ledger::Format::v3 || reserved_cash_ > Amount{}) return std::nullopt;
  return split_for_a_rush(till_.free(), notes_at_rest());
}

// The cash that they free is there for paybacks, and the first of a stream would keep the rest
// waiting for its change. Acceptances need no notes themselves. Their outputs are the newest cash,
// so they keep the reserve whole.
void Planner::split_cash_beside_acceptances(Job& job) const {
  const auto accepts = [this](const Job::Item& item) {
    return judge_.entry_of(item.rank).want.request.operation == Operation::accept;
  };
  const auto has_notes = [](const Job& other) { return !other.inputs.empty(); };
  if (anchor_.format < ledger::Format::v3 || !job.serial || has_notes(job) || has_stuck_ ||
      !std::ranges::all_of(job.items, accepts) ||
      std::ranges::any_of(std::views::values(jobs_), has_notes)) {
    return;
  }
  std::optional<Job> split = split_cash_for_a_rush(till_.free(), notes_at_rest());
  if (!split) return;
  job.inputs = std::move(split->inputs);
  job.outputs = std::move(split->outputs);
}

std::optional<Job> Planner::tidy(uint64_t dice) {
  constexpr uint64_t kCallsForUnhurriedMerge = 10;
  // These take under 50 merges, so that thousands of wallets can hurry without loading the ledger.
  constexpr size_t kNotesSoonMerged = 256;
  constexpr double kWorthwhileGain = 0.1;
  if (has_stuck_) return std::nullopt;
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
      job = merge_surplus(till_.free(), notes_at_rest());
    // The notes that are on their way may yet fill it.
    if (job && job->inputs.size() < kInputs && !jobs_.empty()) job.reset();
    if (job || jobs_.empty()) is_merging_ = job.has_value();
    if (!job && jobs_.empty()) job = split();
  }
  return job ? std::optional(start({judge_.begin(), std::move(job)})) : std::nullopt;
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
  return job.inputs.empty() ? std::nullopt : std::optional(start({judge_.begin(), std::move(job)}));
}

std::optional<Job> Planner::knock(std::optional<Knock> knock) {
  return knock ? std::optional(start({judge_.begin(), Job{.knock = knock}})) : std::nullopt;
}

Job Planner::start(Choice choice) {
  Job job = std::move(choice.job).value();
  std::ranges::sort(job.replaces, std::greater());  // So that none is left with a follower.
  for (const JobId id : job.replaces) forget(id, /*is_replaced=*/true);
  job.id = next_job_.take();
  job.anchor = anchor_.seal;
  job.refusal_keys = choice.run.refusal_keys();
  job.serial = choice.run.serial();
  job.window_keys = choice.run.window_keys();
  if (!has_just_given_back_ || job.is_merge) has_just_merged_ = job.is_merge;
  if (!job.items.empty()) calls_until_dormant_ = kCallsUntilDormant;
  for (const Piece& input : job.inputs) {
    if (!is_set_aside(input)) till_.take(input);
  }
  judge_.start(job.id, std::move(choice.run), sum_of(job.inputs));
  (jobs_[job.id] = job).replaces.clear();
  std::ranges::copy(std::exchange(given_up_, {}), std::back_inserter(job.replaces));
  return job;
}

}  // namespace pledger::pool::plan
