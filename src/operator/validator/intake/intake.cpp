#include "validator/intake/intake.h"

#include "base/check.h"

namespace pledger::validator {
namespace {

using protocol::Answer;

constexpr Duration kHold = 1500ms;
constexpr Duration kWaitForSeal = 300ms;
constexpr size_t kMaxEarly = 1024;
constexpr size_t kMaxCallersOfOneRecord = 16;
constexpr size_t kMaxPendingBytes = 32 << 20;

// By Little's law, holding as many records as were settled in this time keeps waits near it.
// Across regions a record is also on its way for up to two round trips, and both limits grow by
// that.
constexpr Duration kTargetWait = 500ms;
// The least that may be pending, so that a burst after a quiet spell is taken.
constexpr size_t kBurstForCluster = 2048;
constexpr size_t kBurstForValidator = 256;

ledger::SealNumber anchor_of(const ledger::Record& record) {
  const auto* transaction = std::get_if<ledger::Transaction>(&record);
  return transaction != nullptr ? transaction->statement.anchor.seal : 0;
}

}  // namespace

void Intake::Pending::answer(const Outcome& outcome) {
  for (Respond& respond : std::exchange(callers, {})) respond(outcome);
}

Intake::Intake(Context& context, std::function<Conditions()> conditions,
               Callback<Submission> pass_on)
    : context_(context),
      conditions_(std::move(conditions)),
      pass_on_(std::move(pass_on)),
      target_wait_(kTargetWait) {}

void Intake::submit(Submission submission, Respond respond) {
  consider(std::move(submission), std::move(respond), context_.now() + kWaitForSeal);
}

void Intake::consider(Submission submission, Respond respond, Instant give_up_at) {
  const Conditions conditions = conditions_();
  if (const auto found = pending_.find(submission.key); found != pending_.end()) {
    return conditions.ready ? hold(found->second, std::move(respond)) : respond({Answer::unknown});
  }
  if (!conditions.ready) return respond({Answer::unavailable});
  const bool has_room =
      conditions.has_room && (conditions.has_room_to_spare || !submission.is_from_afar);
  if (!has_room || is_full_for(submission)) return respond({Answer::busy});
  if (anchor_of(submission.record) > conditions.seal) {
    if (context_.now() >= give_up_at) return respond({Answer::unavailable});
    if (early_.size() >= kMaxEarly) return respond({Answer::busy});
    early_.push_back({std::move(submission), std::move(respond), give_up_at});
    return;
  }
  if (are_links_full()) {
    if (context_.now() >= give_up_at || waiting_for_links_.size() >= 2 * *window_.limit())
      return respond({Answer::busy});
    waiting_for_links_.push_back({std::move(submission), std::move(respond), give_up_at});
    return;
  }
  Pending& pending = pending_[submission.key] = {context_.now(), submission.bytes, submission.cost};
  pending_cost_ += submission.cost;
  pending_bytes_ += submission.bytes;
  hold(pending, std::move(respond));
  pass_on_(std::move(submission));
}

void Intake::hold(Pending& pending, Respond respond) const {
  if (pending.callers.size() >= kMaxCallersOfOneRecord) return respond({Answer::unknown});
  if (pending.callers.empty())
    pending.answer_by = context_.now() + kHold + 2 * context_.round_trip();
  pending.callers.push_back(std::move(respond));
}

bool Intake::is_full_for(const Submission& submission) const {
  const size_t burst = std::max(kBurstForValidator, kBurstForCluster / context_.size());
  const size_t limit = std::max<size_t>(burst * target_wait_ / kTargetWait, settled_lately_.size());
  const size_t kept_for_near = submission.is_from_afar ? burst / 2 : 0;
  return pending_cost_ + kept_for_near >= limit || pending_bytes_ >= kMaxPendingBytes;
}

void Intake::settle(const SubmissionKey& key, const Outcome& outcome) {
  auto entry = pending_.extract(key);
  PLEDGER_CHECK(!entry.empty());
  Pending& pending = entry.mapped();
  PLEDGER_CHECK(pending_cost_ >= pending.cost && pending_bytes_ >= pending.bytes);
  // The answers `busy` and `unavailable` promise that the record was not passed on.
  PLEDGER_CHECK(outcome.answer != Answer::busy && outcome.answer != Answer::unavailable);
  if (outcome.answer == Answer::judged) {
    window_.on_judged(context_.now(), pending.taken_at, pending.cost, load());
  }
  pending_cost_ -= pending.cost;
  pending_bytes_ -= pending.bytes;
  if (outcome.answer == Answer::judged) {
    settled_lately_.push_back(context_.now());
    context_.metrics.observe(Stage::total, context_.now() - pending.taken_at);
  }
  pending.answer(outcome);
  take_those_waiting();
}

void Intake::take_those_waiting() {
  while (!waiting_for_links_.empty() &&
         (!are_links_full() || waiting_for_links_.front().give_up_at <= context_.now())) {
    Early first = std::move(waiting_for_links_.front());
    waiting_for_links_.pop_front();
    consider(std::move(first.submission), std::move(first.respond), first.give_up_at);
  }
}

LinkWindow::Load Intake::load() const {
  return {context_.distances.queue(), context_.distances.is_queue_certain(), pending_cost_};
}

std::optional<double> Intake::use_of_links() const {
  const std::optional<size_t> limit = window_.limit();
  if (!limit) return std::nullopt;
  return std::min(static_cast<double>(pending_cost_ + waiting_for_links_.size()) / (2 * *limit + 2),
                  1.0);
}

void Intake::seal_reached() {
  for (Early& early : std::exchange(early_, {})) {
    consider(std::move(early.submission), std::move(early.respond), early.give_up_at);
  }
}

void Intake::tick() {
  const Instant now = context_.now();
  const bool ready = conditions_().ready;
  Instant oldest = now;
  for (auto& [key, pending] : pending_) {
    oldest = std::min(oldest, pending.taken_at);
    if (!ready || now >= pending.answer_by) pending.answer({Answer::unknown});
  }
  window_.tick(now, oldest, load());
  take_those_waiting();
  target_wait_ = kTargetWait + 2 * context_.round_trip();
  while (!settled_lately_.empty() && settled_lately_.front() < now - target_wait_) {
    settled_lately_.pop_front();
  }
  if (!early_.empty() && early_.front().give_up_at <= now) seal_reached();
  context_.metrics.pending_records.Set(pending_.size());
}

}  // namespace pledger::validator
