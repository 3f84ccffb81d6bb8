#include "wallet/engine.h"

#include "crypto/random.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCongestionPause = 100ms;

plan::Policy policy_of(const Proving& proving, const Options& options) {
  return {.slots = proving.slots(),
          .spare_slots = spare_slots(proving.slots()),
          .share_transactions = options.share_transactions};
}

plan::Want want_of(const Record& record) {
  const pool::Request& request = record.request();
  const uint64_t file = record.saved.file;
  return {.ticket = record.saved.ticket,
          .operation = request.operation,
          .amount = request.amount,
          .to = request.to,
          .lane = file != 0 ? file : std::hash<std::string>{}(record.state().clerk),
          .in_file = file != 0};
}

}  // namespace

Engine::Engine(const Parts& parts, const Options& options)
    : parts_(parts), holdings_(parts.store), planner_(policy_of(parts.ports.proving, options)) {}

Result<> Engine::open(Follower& follower, const notes::SpendingKey& key) {
  follower_ = &follower;
  viewing_key_ = notes::viewing_key(key);
  outbox_.emplace(Outbox::Parts{parts_.ports, parts_.store, parts_.client, follower, holdings_,
                                parts_.counters},
                  key, static_cast<Outbox::Owner&>(*this));
  const auto pieces = holdings_.load();
  if (!pieces) return fail(pieces.error());
  for (const plan::Piece& piece : *pieces) planner_.add(piece);
  auto attempts = outbox_->load();
  if (!attempts) return fail(attempts.error());
  for (Attempt& attempt : *attempts) {
    attempt.job = planner_.resume(std::move(attempt.job));
    for (const pool::Decision& decision : attempt.decisions) {
      Record& record = *parts_.book.with_marker(decision.request);
      record.has_attempt = true;
      parts_.book.set_covered(record, !attempt.job.refuses);
    }
    outbox_->adopt(std::move(attempt));
  }
  return {};
}

void Engine::start() {
  outbox_->wake();
  has_started_ = true;
  dispatch();
}

void Engine::on_entered(Record& record) {
  if (judged_under_) {
    admit(record);
  } else {
    readmit_if_needed();
  }
  dispatch_soon();
}

std::optional<pool::Outcome> Engine::obstacle(const pool::Request& request,
                                              const pool::Balances& balances) const {
  const bool frozen = follower_->head()->pool->terms().frozen;
  if (const auto bar = pool::bar(frozen, *follower_->self(), request.operation)) return bar;
  return pool::shortfall(balances, request.operation, request.amount);
}

void Engine::admit(Record& record) {
  record.reason = obstacle(record.request(), planner_.projected());
  parts_.book.set_covered(record, !record.reason);
  record.reason ? planner_.refuse(want_of(record)) : planner_.admit(want_of(record));
}

void Engine::readmit_if_needed() {
  if (judged_under_) return;
  judged_under_ = follower_->head()->pool;
  planner_.withdraw_waiting();
  for (const auto& [ticket, record] : parts_.book.pending()) {
    if (!record->has_attempt) admit(*record);
  }
}

void Engine::dispatch_soon(Duration delay) {
  if (!has_started_ || std::exchange(will_dispatch_, true)) return;
  parts_.ports.loop.after(delay, lifetime_.guard([this] {
    will_dispatch_ = false;
    dispatch();
  }));
}

void Engine::dispatch() {
  outbox_->review_refusals();
  readmit_if_needed();
  if (outbox_->is_congested()) return dispatch_soon(kCongestionPause);
  const Duration gathering = planner_.time_to_gather(parts_.ports.loop.now());
  if (gathering > Duration{}) return dispatch_soon(gathering);
  start_attempts(planner_.plan(parts_.ports.loop.now()));
  tidy_later();
}

void Engine::start_attempts(std::vector<plan::Job> jobs) {
  for (plan::Job& job : jobs) {
    std::vector<pool::Decision> decisions;
    for (const plan::Ticket ticket : job.tickets) {
      Record& record = *parts_.book.pending().at(ticket);
      record.has_attempt = true;
      decisions.push_back({record.request(), record.reason.value_or(pool::Outcome::committed)});
    }
    outbox_->start(std::move(job), std::move(decisions));
  }
}

void Engine::tidy_later() {
  const auto about = planner_.time_to_tidy(follower_->head()->pool->registry().members().size());
  if (!about || std::exchange(will_tidy_, true)) return;
  // At random, so that a merge does not say when its pieces came.
  const Duration delay = *about / 2 + Duration(crypto::random_below(about->count()));
  parts_.ports.loop.after(delay, lifetime_.guard([this] {
    dispatch();
    will_tidy_ = false;
    if (!outbox_->is_congested()) start_attempts(planner_.tidy(parts_.ports.loop.now()));
    tidy_later();
  }));
}

void Engine::on_proved(bool can_wait) {
  if (planner_.on_proved(can_wait)) dispatch_soon();
}

// A refusal holds when the sealed balances lack the amount, and no earlier request that is still in
// flight could change that. Receipts do not count: they run ahead of the feed, and could add a draw
// but miss the grant before it. While only requests in flight stand in its way, it waits for them.
Outbox::Refusal Engine::review(const Attempt& refusal) {
  readmit_if_needed();
  Outbox::Refusal review = Outbox::Refusal::holds;
  for (const pool::Decision& decision : refusal.decisions) {
    const auto now = obstacle(decision.request, holdings_.total());
    const auto later = obstacle(decision.request, planner_.projected());
    const plan::Ticket ticket = parts_.book.with_marker(decision.request)->saved.ticket;
    if (now != decision.outcome && later != decision.outcome) return Outbox::Refusal::is_void;
    if (now != decision.outcome || (!later && parts_.book.has_covered_before(ticket))) {
      review = Outbox::Refusal::undecided;
    }
  }
  return review;
}

void Engine::on_committed(const Attempt& attempt, ledger::Position position) {
  ++parts_.counters.transactions;
  committed_end_ = std::max(committed_end_, position + 1);
  for (const pool::Decision& decision : attempt.decisions) parts_.book.decide(decision, position);
  if (attempt.stage == Attempt::Stage::sent && parts_.observers.on_commit) {
    parts_.observers.on_commit(parts_.ports.loop.now() - attempt.sent_at);
  }
}

void Engine::on_dropped(const Attempt& attempt) {
  planner_.abandon(attempt.job);
  if (!attempt.job.refuses) judged_under_ = nullptr;
  for (const pool::Decision& decision : attempt.decisions) {
    Record& record = *parts_.book.with_marker(decision.request);
    record.has_attempt = false;
    // A void refusal goes behind the requests that made it void.
    if (judged_under_) admit(record);
  }
  dispatch_soon();
}

}  // namespace pledger::wallet
