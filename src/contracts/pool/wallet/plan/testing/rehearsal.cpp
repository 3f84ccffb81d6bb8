#include "contracts/pool/wallet/plan/testing/rehearsal.h"

#include <bit>
#include <ranges>

namespace pledger::pool::plan {

notes::Registry::Ptr registry_of(const std::vector<notes::Role>& roles) {
  std::vector<notes::Member> members;
  for (const notes::Role role : roles) {
    notes::Member& member = members.emplace_back();
    member.id = members.size() - 1;
    member.name = "member-" + std::to_string(member.id);
    member.role = role;
    member.keys = notes::public_keys(notes::viewing_key(notes::spending_key(notes::random_seed())));
  }
  return std::make_shared<const notes::Registry>(notes::Registry::of(std::move(members)).value());
}

Rehearsal::Rehearsal(testing::VirtualLoop& loop, const Settings& settings)
    : loop_(loop), settings_(settings), random_(settings.seed) {
  begin_life();
  tidy_later();
}

void Rehearsal::begin_life() {
  judge_.emplace(std::bind_front(&Rehearsal::sealed, this));
  planner_.emplace(*judge_, settings_.most_requests).set_reserve(settings_.reserve.cash);
}

// No line limits anything here.
judging::Cents Rehearsal::sealed(judging::Counter counter) const {
  using judging::Counter;
  if (counter.kind <= Counter::cash) return Sums::of(balances_ - settings_.reserve)[counter.kind];
  if (counter.kind == Counter::standing) {
    return judging::standing_under(bar(seems_frozen_, {}, Operation::draw));
  }
  if (counter.kind == Counter::refusal) return next_refusal_keys_.at(counter.of);
  const bool is_reserve =
      counter.kind <= Counter::kept_cash || counter.kind == Counter::called_back;
  return is_reserve || counter.kind >= Counter::returned_cash ? 0 : judging::kFar / 2;
}

void Rehearsal::set_frozen(bool is_frozen) {
  is_frozen_ = is_frozen;
  at_next_seal([this, is_frozen] {
    seems_frozen_ = is_frozen;
    judge_->on_books_changed();
    wake();
  });
}

void Rehearsal::add_note(const Balances& note) {
  const Piece piece{{next_position_++}, note};
  sealed_.emplace(piece.id, note);
  balances_ += note;
  planner_->add(piece);
}

void Rehearsal::open(const Balances& note) {
  history_.back() += note;
  add_note(note);
  judge_->on_books_changed();
}

void Rehearsal::receive(const Balances& note) {
  history_.push_back(history_.back() + note);
  at_next_seal([this, note] {
    add_note(note);
    judge_->on_books_changed();
    wake();
  });
}

Rank Rehearsal::enter(Want want, Done done) {
  want.rank = next_rank_.take();
  want.awaits_a_person = want.is_blocked;
  pending_.emplace(want.rank, Pending{want, std::move(done), history_.size() - 1, loop_.now()});
  pacer_->on_request(loop_.now());
  tell_judge(want);
  return want.rank;
}

void Rehearsal::tell_judge(const Want& want) {
  if (!want.is_blocked || want.lane.is_file) judge_->enter(want);
  wake();
}

void Rehearsal::decide(Rank rank, std::optional<Outcome> ruling) {
  if (!pending_.at(rank).want.lane.is_file) {
    auto approved = pending_.extract(rank);
    rank = approved.key() = approved.mapped().want.rank = next_rank_.take();
    pending_.insert(std::move(approved));
  }
  Want& want = pending_.at(rank).want;
  want.is_blocked = want.awaits_a_person = false;
  want.ruling = ruling;
  tell_judge(want);
}

void Rehearsal::restart() {
  ++life_;
  begin_life();
  for (const auto& [id, note] : sealed_) planner_->add({id, note});
  for (const auto& [rank, pending] : pending_) tell_judge(pending.want);
  unconfirmed_.clear();
  in_review_.clear();
  proofs_.clear();
  last_call_ = {};
  pacer_.emplace(machine_);
  wake();
}

Task Rehearsal::in_this_life(Task task) {
  return [this, life = life_, task = std::move(task)]() mutable {
    if (life == life_) task();
  };
}

void Rehearsal::wake() {
  if (std::exchange(will_dispatch_, true)) return;
  loop_.post([this] {
    will_dispatch_ = false;
    dispatch();
  });
}

void Rehearsal::dispatch() {
  pacer_->set_verdict_time(settings_.commit);
  for (const Job& job : std::exchange(in_review_, {})) review(job);
  std::optional<Duration> wait;
  while ((wait = pacer_->wait(loop_.now(),
                              {.validators_pace = settings_.pace,
                               .records_out = records_out_,
                               .backlog = planner_->backlog()},
                              false)) == Duration{}) {
    if (!start_next()) return;
  }
  if (wait) alarm_.ring_by(loop_.now() + *wait);
}

bool Rehearsal::start_next() {
  std::vector<JobId> young;
  for (const auto& [id, proof] : std::views::reverse(proofs_)) {
    if (pacer_->is_young(loop_.now(), proof.start, proof.oldest)) young.push_back(id);
  }
  int64_t newest = loop_.now().time_since_epoch() / settings_.seal_interval;
  while (newest > 0 && arrival_of(newest) > loop_.now()) --newest;
  planner_->set_anchor({{ledger::SealNumber(newest)}, settings_.format});
  std::optional<Job> job = planner_->next(*settings_.registry, settings_.cores, young);
  if (!job && std::exchange(may_tidy_, false)) job = planner_->tidy(random_());
  save();
  if (planner_->is_unfinished()) wake();
  if (!job) return false;
  start(std::move(*job));
  return true;
}

void Rehearsal::save() {
  for (const auto& [rank, admission] : judge_->take_admissions()) {
    if (pending_.contains(rank)) pending_.at(rank).want.admission = admission;
  }
  for (const auto& [rank, is_bound] : judge_->take_bindings()) {
    if (pending_.contains(rank)) pending_.at(rank).want.is_bound = is_bound;
  }
  for (const auto& [rank, refusal] : judge_->take_kept_refusals()) {
    if (pending_.contains(rank)) pending_.at(rank).want.kept_refusal = refusal;
  }
  for (const auto& [rank, is_overtaken] : judge_->take_withdrawn())
    pending_.at(rank).want.ruling = Outcome::withdrawn;
}

void Rehearsal::tidy_later() {
  loop_.after(Duration(random_() % (2 * kTidyPause.count())), [this] {
    may_tidy_ = true;
    wake();
    tidy_later();
  });
}

void Rehearsal::start(Job job) {
  on_start(job);
  ++counts_.proofs;
  for (const JobId id : job.replaces) proofs_.erase(id);
  Proof& proof = proofs_[job.id] = {loop_.now(), loop_.now()};
  for (const Job::Item& item : job.items) {
    proof.oldest = std::min(proof.oldest, pending_.at(item.rank).since);
  }
  pacer_->on_start(loop_.now(), job.is_full);
  confirm(job.id);
  loop_.after(settings_.proof, in_this_life([this, job = std::move(job)] {
                pacer_->on_end();
                if (proofs_.erase(job.id) > 0) review(job);
                wake();
              }));
  wake();
}

// As in a wallet, one call serves all the proofs that have started, and calls keep a pause.
void Rehearsal::confirm(JobId id) {
  unconfirmed_.push_back(id);
  const Instant due =
      std::max(loop_.now() + pacer_->silence(), last_call_ + wallet::Confirmer::kLeastGap);
  loop_.after(due - loop_.now(), in_this_life([this, id, started = loop_.now()] {
                if (!proofs_.contains(id) || last_call_ > started) return;
                last_call_ = loop_.now();
                loop_.after(settings_.commit,
                            in_this_life([this, jobs = std::exchange(unconfirmed_, {})] {
                              at_next_seal(in_this_life([this, jobs] {
                                for (const JobId job : jobs) judge_->on_confirmed(job);
                                wake();
                              }));
                            }));
              }));
}

void Rehearsal::review(const Job& job) {
  const Review review = planner_->review(job.id);
  if (review == Review::wait) in_review_.push_back(job);
  if (review != Review::send) return;
  if (judge_->has_kept_refusals(job.id)) {
    save();
    judge_->on_refusals_saved(job.id);
  }
  ++records_out_;
  loop_.after(about(settings_.commit, settings_.commit_spread), [this, job, life = life_] {
    --records_out_;
    pacer_->on_commit(loop_.now());
    judge(job, life);
  });
}

void Rehearsal::judge(const Job& job, uint32_t life) {
  const auto is_spent = [&](const Piece& input) {
    return spent_.contains(input.id) || !sealed_.contains(input.id);
  };
  const auto is_decided = [&](const Job::Item& item) {
    return !pending_.contains(item.rank) || !pending_.at(item.rank).done;
  };
  const auto is_taken = [&](const NumberedKey& key) {
    return taken_keys_.contains({key.line, key.number});
  };
  const bool has_lost = std::ranges::any_of(job.inputs, is_spent) ||
                        std::ranges::any_of(job.items, is_decided) ||
                        std::ranges::any_of(job.refusal_keys, is_taken);
  // Only a job from before a restart can have a rival.
  PLEDGER_CHECK(!has_lost || life_ > 0);
  if (has_lost || !fits_the_terms(job) || fails()) {
    if (life != life_) return;
    return at_next_seal(in_this_life([this, id = job.id] {
      planner_->fail(id);
      wake();
    }));
  }
  ++counts_.transactions;
  counts_.merges += job.items.empty() ? 1 : 0;
  history_.push_back(history_.back() + check(job));
  PLEDGER_CHECK(!Sums::of(history_.back() - settings_.reserve).is_short());
  for (const Piece& input : job.inputs) spent_.insert(input.id);
  for (const auto& [rank, outcome, only_pays] : job.items) {
    std::exchange(pending_.at(rank).done, nullptr)(outcome);
  }
  for (const NumberedKey& key : job.refusal_keys) taken_keys_.emplace(key.line, key.number);
  if (life == life_) judge_->on_committed(job.id);
  wake();
  at_next_seal([this, job, life] { seal(job, life); });
}

bool Rehearsal::fits_the_terms(const Job& job) const {
  return std::ranges::all_of(job.items, [&](const Job::Item& item) {
    if (item.outcome != Outcome::committed) return item.outcome != Outcome::frozen || is_frozen_;
    return !bar(is_frozen_, {}, pending_.at(item.rank).want.request.operation);
  });
}

// Returns what the job adds to the member's balances.
Balances Rehearsal::check(const Job& job) const {
  PLEDGER_CHECK(job.items.size() <= settings_.most_requests);
  PLEDGER_CHECK(job.inputs.size() <= ledger::kNullifiersPerTx);
  Balances held;
  for (const Piece& input : job.inputs) {
    PLEDGER_CHECK(sealed_.at(input.id) == input.balances);
    PLEDGER_CHECK(std::ranges::count(job.inputs, input) == 1);
    held += input.balances;
  }
  Sums takes;
  for (const auto& [rank, outcome, only_pays] : job.items) {
    if (outcome == Outcome::committed) takes += pending_.at(rank).want.change().losses();
  }

  Balances change;
  Batch batch(*settings_.registry);
  for (const NumberedKey& key : job.refusal_keys) PLEDGER_CHECK(batch.add(key));
  for (const auto& [rank, outcome, only_pays] : job.items) {
    const auto& [want, done, entered_at, since] = pending_.at(rank);
    const LedgerRequest& request = want.request;
    const auto lacks = [&](const Balances& balances) {
      return shortfall(balances, request.operation, request.amount).has_value();
    };
    PLEDGER_CHECK(!want.is_blocked);
    PLEDGER_CHECK(batch.add(Decision{request, outcome}));
    if (outcome == Outcome::committed) {
      PLEDGER_CHECK(!lacks(held + change));
      change += change_for_sender(request.operation, request.amount);
    } else if (outcome <= Outcome::no_cash) {
      PLEDGER_CHECK(std::ranges::any_of(std::span(history_).subspan(entered_at), lacks,
                                        [&](const Balances& held_then) {
                                          return held_then - settings_.reserve - takes.balances();
                                        }));
    }
  }
  PLEDGER_CHECK(job.outputs.size() + (batch.sends() ? 1 : 0) <= ledger::kNotesPerTx);
  for (const Output& output : job.outputs) {
    PLEDGER_CHECK(!Sums::of(output.balances).is_short());
    PLEDGER_CHECK(std::has_single_bit(output.pieces) &&
                  output.pieces <= (settings_.format < ledger::Format::v3 ? 1 : notes::kMaxPieces));
    held -= output.balances;
  }
  PLEDGER_CHECK(held + change == Balances{});
  return change;
}

void Rehearsal::seal(const Job& job, uint32_t life) {
  std::vector<Rank> commits;
  std::vector<Rank> refusals;
  for (const Job::Item& item : job.items) {
    (item.outcome == Outcome::committed ? commits : refusals).push_back(item.rank);
  }
  life == life_ ? planner_->finish(job.id) : judge_->on_earlier_commits(commits, refusals);
  for (const NumberedKey& key : job.refusal_keys) next_refusal_keys_.at(key.line) = key.number + 1;
  for (const Piece& input : job.inputs) {
    planner_->remove(input);
    balances_ -= input.balances;
    sealed_.erase(input.id);
    spent_.erase(input.id);
  }
  for (const Job::Item& item : job.items) {
    planner_->settle(item.rank);
    pending_.erase(item.rank);
  }
  for (const Output& output : job.outputs) {
    for (const Balances& piece : pieces_of(output)) add_note(piece);
  }
  judge_->on_books_changed();
  wake();
}

Duration Rehearsal::about(Duration median, double spread) {
  if (spread == 0) return median;
  return std::chrono::round<Duration>(median * std::lognormal_distribution(0.0, spread)(random_));
}

// A late seal holds up those behind it.
Instant Rehearsal::arrival_of(int64_t seal) {
  const auto alone = [this](int64_t number) {
    return Instant(number * settings_.seal_interval + about(settings_.feed, settings_.feed_spread));
  };
  if (settings_.feed_spread == 0) return alone(seal);
  while (std::ssize(arrivals_) <= seal) {
    arrivals_.push_back(std::max(arrivals_.back(), alone(std::ssize(arrivals_))));
  }
  return arrivals_[seal];
}

void Rehearsal::at_next_seal(Task task) {
  const int64_t next = loop_.now().time_since_epoch() / settings_.seal_interval + 1;
  loop_.after(arrival_of(next) - loop_.now(), std::move(task));
}

}  // namespace pledger::pool::plan
