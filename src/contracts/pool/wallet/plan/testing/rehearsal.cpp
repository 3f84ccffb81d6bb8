#include "contracts/pool/wallet/plan/testing/rehearsal.h"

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
    : loop_(loop), settings_(settings), random_(settings.seed), planner_(settings.most_requests) {
  set_terms();
  tidy_later();
}

void Rehearsal::set_terms() {
  planner_.set_reserve(settings_.reserve);
  planner_.set_bar(
      [is_frozen = seems_frozen_](Operation operation) { return bar(is_frozen, {}, operation); });
}

void Rehearsal::set_frozen(bool is_frozen) {
  is_frozen_ = is_frozen;
  at_next_seal([this, is_frozen] {
    seems_frozen_ = is_frozen;
    set_terms();
    wake();
  });
}

void Rehearsal::add_note(const Balances& note) {
  const Piece piece{{next_position_++}, note};
  sealed_.emplace(piece.id, note);
  balances_ += note;
  planner_.add(piece);
}

void Rehearsal::open(const Balances& note) {
  history_.back() += note;
  add_note(note);
}

void Rehearsal::receive(const Balances& note) {
  history_.push_back(history_.back() + note);
  at_next_seal([this, note] {
    add_note(note);
    wake();
  });
}

Ticket Rehearsal::enter(Want want, Done done) {
  want.ticket = next_ticket_++;
  if (want.is_held && want.in_file) kept_back_.insert(want.ticket);
  planner_.enter(want);
  pending_.emplace(want.ticket, Pending{want, std::move(done), history_.size() - 1, loop_.now()});
  wake();
  return want.ticket;
}

void Rehearsal::decide(Ticket ticket, std::optional<Outcome> ruling) {
  if (!ruling && !pending_.at(ticket).want.in_file) {
    planner_.settle(ticket);
    auto approved = pending_.extract(ticket);
    ticket = approved.key() = approved.mapped().want.ticket = next_ticket_++;
    pending_.insert(std::move(approved));
  }
  Want& want = pending_.at(ticket).want;
  want.is_held = false;
  want.ruling = ruling;
  planner_.enter(want);
  wake();
}

void Rehearsal::restart() {
  ++life_;
  planner_ = Planner(settings_.most_requests);
  for (const auto& [id, note] : sealed_) planner_.add({id, note});
  set_terms();
  planner_.resume(started_);
  for (const auto& [ticket, pending] : pending_) {
    Want want = pending.want;
    if (!want.is_held && !want.place) want.place = Place{ticket};
    if (want.ruling) want.lead = Lead::none;
    planner_.enter(std::move(want));
  }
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
  for (const Job& job : std::exchange(in_review_, {})) review(job);
  std::optional<Duration> wait;
  while ((wait = pacer_->wait(loop_.now(), {.records_out = records_out_}, false)) == Duration{}) {
    if (!start_next()) return;
  }
  if (!wait || std::exchange(has_alarm_, true)) return;
  loop_.after(*wait, [this] {
    has_alarm_ = false;
    dispatch();
  });
}

bool Rehearsal::start_next() {
  std::vector<JobId> young;
  for (const auto& [id, proof] : std::views::reverse(proofs_)) {
    if (pacer_->is_young(loop_.now(), proof.start, proof.oldest)) young.push_back(id);
  }
  std::optional<Job> job = planner_.next(*settings_.registry, settings_.cores, young);
  if (!job && std::exchange(may_tidy_, false)) job = planner_.tidy(random_());
  save(job);
  if (!job) return false;
  start(std::move(*job));
  return true;
}

// What the engine writes to its store at each start.
void Rehearsal::save(const std::optional<Job>& job) {
  for (const auto& [ticket, outcome] : planner_.take_rulings()) {
    pending_.at(ticket).want.ruling = outcome;
  }
  const auto [places, started] = planner_.take_places();
  for (const auto& [ticket, place] : places) {
    if (pending_.contains(ticket)) pending_.at(ticket).want.place = place;
  }
  started_ = started.value_or(started_);
  if (!job) return;
  const auto kept_back = kept_back_.empty() ? std::nullopt : std::optional(*kept_back_.begin());
  for (const auto& [ticket, lead] : planner_.leads_of(job->id, kept_back)) {
    Lead& saved = pending_.at(ticket).want.lead;
    saved = std::max(saved, lead);
  }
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
    proof.oldest = std::min(proof.oldest, pending_.at(item.ticket).since);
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
  started_mark_ = planner_.mark();
  const Instant due =
      std::max(loop_.now() + pacer_->silence(), last_call_ + wallet::Confirmer::kPauseBetweenCalls);
  loop_.after(due - loop_.now(), in_this_life([this, id, started = loop_.now()] {
                if (!proofs_.contains(id) || last_call_ > started) return;
                last_call_ = loop_.now();
                loop_.after(settings_.commit, in_this_life([this, mark = started_mark_] {
                              at_next_seal(in_this_life([this, mark] {
                                planner_.on_confirmed(mark);
                                wake();
                              }));
                            }));
              }));
}

void Rehearsal::review(const Job& job) {
  const Review review = planner_.review(job.id);
  if (review == Review::wait) in_review_.push_back(job);
  if (review != Review::send) return;
  ++records_out_;
  loop_.after(settings_.commit, [this, job, life = life_] {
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
    return !pending_.contains(item.ticket) || !pending_.at(item.ticket).done;
  };
  const bool has_lost =
      std::ranges::any_of(job.inputs, is_spent) || std::ranges::any_of(job.items, is_decided);
  // Only a job from before a restart can have a rival.
  PLEDGER_CHECK(!has_lost || life_ > 0);
  if (has_lost || !fits_the_terms(job) || fails()) {
    if (life != life_) return;
    return at_next_seal(in_this_life([this, id = job.id] {
      planner_.fail(id);
      wake();
    }));
  }
  ++counts_.transactions;
  counts_.merges += job.items.empty() ? 1 : 0;
  history_.push_back(history_.back() + check(job));
  PLEDGER_CHECK(!Sums::of(history_.back() - settings_.reserve).is_short());
  for (const Piece& input : job.inputs) spent_.insert(input.id);
  for (const auto& [ticket, outcome] : job.items) {
    std::exchange(pending_.at(ticket).done, nullptr)(outcome);
  }
  if (life == life_) planner_.on_committed(job.id);
  wake();
  at_next_seal([this, job, life] { seal(job, life); });
}

bool Rehearsal::fits_the_terms(const Job& job) const {
  return std::ranges::all_of(job.items, [&](const Job::Item& item) {
    if (item.outcome != Outcome::committed) return item.outcome != Outcome::frozen || is_frozen_;
    return !bar(is_frozen_, {}, pending_.at(item.ticket).want.request.operation);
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
  Balances change;
  Batch batch(*settings_.registry);
  for (const auto& [ticket, outcome] : job.items) {
    const auto& [want, done, entered_at, since] = pending_.at(ticket);
    const LedgerRequest& request = want.request;
    const auto lacks = [&](const Balances& balances) {
      return shortfall(balances, request.operation, request.amount).has_value();
    };
    PLEDGER_CHECK(!want.is_held);
    PLEDGER_CHECK(batch.add({request, outcome}));
    if (outcome == Outcome::committed) {
      PLEDGER_CHECK(!lacks(held + change));
      change += change_for_sender(request.operation, request.amount);
    } else if (outcome <= Outcome::no_cash) {
      PLEDGER_CHECK(std::ranges::any_of(
          std::span(history_).subspan(entered_at), lacks,
          [&](const Balances& held_then) { return held_then - settings_.reserve; }));
    }
  }
  PLEDGER_CHECK(job.outputs.size() + (batch.sends() ? 1 : 0) <= ledger::kNotesPerTx);
  for (const Output& output : job.outputs) {
    PLEDGER_CHECK(!Sums::of(output.balances).is_short());
    held -= output.balances;
  }
  PLEDGER_CHECK(held + change == Balances{});
  return change;
}

void Rehearsal::seal(const Job& job, uint32_t life) {
  if (life == life_) planner_.finish(job.id);
  for (const Piece& input : job.inputs) {
    planner_.remove(input);
    balances_ -= input.balances;
    sealed_.erase(input.id);
    spent_.erase(input.id);
  }
  for (const Job::Item& item : job.items) {
    planner_.settle(item.ticket);
    pending_.erase(item.ticket);
    kept_back_.erase(item.ticket);
  }
  for (const Output& output : job.outputs) add_note(output.balances);
  wake();
}

void Rehearsal::at_next_seal(Task task) {
  const Duration since_seal = loop_.now().time_since_epoch() % settings_.seal_interval;
  loop_.after(settings_.seal_interval - since_seal + settings_.feed, std::move(task));
}

}  // namespace pledger::pool::plan
