// How the planner's jobs become transactions.
#include "contracts/pool/rules/earlier/greeting.h"
#include "contracts/pool/rules/pair.h"
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/state_of.h"
#include "crypto/random.h"
#include "notes/earlier_keys.h"
#include "wallet/requests/authorship.h"
#include "wallet/requests/overtaken.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::pool {

using plan::Job;
using plan::Piece;
using wallet::Review;

std::optional<wallet::Draft> Engine::next_or_replace(const wallet::SealView& head,
                                                     std::span<const wallet::Draft::Id> young) {
  // The judge goes by the head's terms, and a proof by the tip's.
  if (host_->awaits_mail() &&
      state_of(*host_->follower().head())->terms() != state_of(head)->terms()) {
    return std::nullopt;
  }
  if (std::exchange(judged_under_, state_of(head)) != state_of(head)) judge_.on_books_changed();
  if (std::exchange(were_loans_behind_, lending_->are_loans_behind())) judge_.on_books_changed();
  const uint64_t corrections = host_->clock().corrections();
  if (std::exchange(clock_corrections_, corrections) != corrections) judge_.on_books_changed();
  judge_.set_has_other_copies(other_copies_->are_at_work(head.header.unix_time_ms));
  planner_.set_anchor(head.anchor());
  planner_.set_reserve(book().reserve().cash);
  planner_.give_way(giving_way_->is_giving_way());
  mail_->weigh(book(), planner_);
  std::vector<plan::JobId> young_jobs;
  for (const wallet::Draft::Id draft : young) young_jobs.push_back({draft});

  const notes::KeyNumber key_number = host_->follower().self()->key_number();
  std::optional<Job> job = planner_.renew(holdings_->under_keys_before(key_number));
  if (!job) job = planner_.knock(giving_way_->take_knock());
  const size_t notes_kept = plan::notes_for_a_rush(planner_.most_busy_cores());
  if (!job) job = planner_.next(head.registry(), host_->cores(), young_jobs);
  // Only one that has failed can be so old.
  if (job && job->needs_a_listener && !listening_->listeners().contains(*job->receiver)) {
    planner_.forget_job_of(std::exchange(job, {})->items.front().rank);
    host_->wake();
  }
  if (!job) job = planner_.knock(giving_way_->take_withdrawal());
  if (plan::notes_for_a_rush(planner_.most_busy_cores()) != notes_kept) {
    host_->store().put(kBusyCoresTable, {0}, encode(planner_.most_busy_cores()));
  }
  if (!job && std::exchange(is_time_to_tidy_, false) && !host_->is_ledger_busy() &&
      !host_->awaits_mail()) {
    job = planner_.tidy(crypto::random<uint64_t>());
  }
  if (!job && planner_.is_unfinished() && !std::exchange(will_go_on_, true)) {
    host_->store().in_next_slice(lifetime_.guard([this] {
      will_go_on_ = false;
      host_->wake();
    }));
  }
  if (job && mail_->may_change(*job)) judge_.demand_confirming(job->id);
  open_->save_admissions();  // Turns may have been taken back, though nothing starts.
  return job ? std::optional(begin(*job, head)) : std::nullopt;
}

// Its confirmed position serves the requests that it stands in for. One that they asked for after
// their wait would be behind all the mail of that wait.
std::optional<wallet::Draft> Engine::stand_in(const wallet::SealView& head) {
  planner_.set_anchor(head.anchor());
  return begin(planner_.stand_in(), head);
}

wallet::Draft Engine::begin(const Job& job, const wallet::SealView& head) {
  late_acceptances_->on_ready();
  host_->confirm(lifetime_.guard([this, id = job.id] {
    judge_.on_confirmed(id);
    host_->wake();
  }));
  return draft_of(job, head);
}

// A host reads every detail file anyway. A light wallet fetches whole rows, but would need all the
// details of any stretch that it must read in full, so it listens only on a busy line.
bool Engine::listens_to(MemberId bank) const {
  constexpr size_t kBusy = 64;
  const wallet::Progress progress = host_->follower().progress();
  if (progress.is_hosted || replay_->expects_a_long_payback_from(bank)) return true;
  if (!progress.is_light) return false;
  size_t open = book().count_awaiting(/*is_received=*/false) + judge_.docket().waiting();
  for (const auto& [id, job] : planner_.in_flight())
    open += job.receiver == bank ? job.items.size() : 0;
  if (const auto loans = lending_->loans()) {
    for (const auto& line : (*loans)->open().of_lines(/*is_lent=*/false, bank))
      open += line.second.size();
  }
  return open >= kBusy;
}

wallet::Draft Engine::draft_of(const Job& job, const wallet::SealView& head) {
  wallet::Draft draft{.id = job.id.value, .is_full = job.is_full};
  for (const plan::JobId replaced : job.replaces) draft.replaces.push_back(replaced.value);
  Plan plan{.anchor = head.anchor(), .outputs = job.outputs};
  for (const auto& [rank, outcome, only_pays] : job.items) {
    const wallet::RecordView record = only_pays ? open_->at(rank)->second : open_->at(rank);
    // Before format 4 only this store knows why it was withdrawn.
    const bool is_overtaken = wallet::means_overtaken(record->state().declined_by) &&
                              plan.anchor.format >= ledger::Format::v4;
    plan.decisions.push_back(
        {only_pays ? from_wallet(record->request()) : completing_->request_of(job, {rank, outcome}),
         is_overtaken ? Outcome::overtaken : outcome});
    draft.items.push_back({record, to_wallet(outcome)});
    const LedgerRequest& booked = plan.decisions.back().request;
    if (outcome == Outcome::committed && booked.details != record->request().details)
      draft.items.back().completed = to_wallet(booked);
    if (const auto stamp = job.stamps.find(rank); stamp != job.stamps.end())
      plan.keys.push_back(key_of(open_->stamp_for(*record, stamp->second, plan.anchor.format)));
    if (!record->second) continue;
    plan.decisions.push_back({from_wallet(record->second->request()), outcome_of_payment(outcome)});
    draft.items.push_back({record->second, to_wallet(outcome)});
  }
  std::vector<wallet::RecordView> entries(draft.items.size());
  std::ranges::transform(draft.items, entries.begin(), &wallet::Draft::Item::record);
  std::ranges::copy(job.window_keys, std::back_inserter(plan.keys));
  if (job.window_keys.size() == 1) plan.keys.back().value = job.id.value;
  if (std::optional<Serial> serial = job.serial; serial && job.window_keys.empty()) {
    lending_->stated_principal().mark(*serial, plan.decisions, entries);
    plan.keys.push_back(key_of(*serial));
  }
  std::ranges::copy(job.refusal_keys, std::back_inserter(plan.keys));
  if (job.knock) plan.keys.push_back(key_of(*job.knock));
  const auto addressed =
      std::ranges::find_if(plan.decisions, [](const Decision& one) { return is_addressed(one); });
  draft.turn =
      host_->take_turn(addressed == plan.decisions.end() ? std::nullopt : addressed->request.to,
                       most_cut_by(plan.decisions));
  plan.counters = draft.turn.counters;
  plan.listens = addressed != plan.decisions.end() && listens_to(*addressed->request.to);
  for (const Piece& piece : job.inputs) {
    plan.inputs.push_back(holdings_->input(piece.id, host_->follower()));
  }
  // The follower stops at a seal whose keys it cannot read, so it never becomes the head.
  plan.earlier_keys = earlier_keys_of(head.fields, head.registry(), viewing_key_).value();
  const SaltStart nonce = with_greeting(crypto::random<SaltStart>(), *state_of(head), viewing_key_,
                                        host_->follower().self()->id, plan.decisions);
  draft.build = [state = state_of(head), key = host_->key(), plan = std::move(plan),
                 salt = wallet::salt_for(host_->key(), host_->store_id(), head.header.number,
                                         entries, nonce)] {
    return build(state, key, plan, salt).map([](Unproved&& built) {
      return wallet::Built{std::move(built.statement), std::move(built.witness)};
    });
  };
  return draft;
}

Review Engine::review(wallet::Draft::Id draft) {
  const Review review = planner_.review({draft});
  if (review != Review::send) return review;
  // Later paybacks, whose proofs ended sooner, may be waiting for it to leave.
  if (planner_.in_flight().at({draft}).serial && !judge_.jobs_at(wallet::Stage::proved).empty())
    host_->wake();
  if (open_->save_admissions()) host_->store().when_durable([] {});
  if (!judge_.has_kept_refusals({draft})) return review;
  host_->store().when_durable(lifetime_.guard([this, draft] {
    judge_.on_refusals_saved({draft});
    host_->wake();
  }));
  return review;
}

void Engine::on_dropped(wallet::Draft::Id draft) { planner_.fail({draft}); }

}  // namespace pledger::pool
