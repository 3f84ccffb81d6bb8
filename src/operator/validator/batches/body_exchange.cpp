#include "validator/batches/body_exchange.h"

#include "validator/batches/regions.h"

namespace pledger::validator {
namespace {

// Past these, bodies are dropped, and fetched again if an entry names them.
constexpr size_t kMaxLooseBytes = 128 << 20;
constexpr size_t kMaxQueuedBytes = 16 << 20;

constexpr Duration kRefusalGap = 200ms;

constexpr Duration kLateReportGap = 100ms;
constexpr size_t kMaxWaitingForCheck = 4;

constexpr size_t kAsksRemembered = 16 * kMaxIdsInMessage;
constexpr Duration kAskRememberedFor = 10s;
constexpr unsigned kMostQueuesWaited = 4;
constexpr Duration kLongestSurplusGap = 150ms;

// Unpacking this much takes less than waking a helper, and being woken by it.
constexpr size_t kMostBytesUnpackedAtOnce = 16 << 10;

Result<Admitted> checked_records(const Context& context, Bringer from, const BodyCopy& copy) {
  if (from.id != context.self()) PLEDGER_TRY(context.rules.check(copy, from, context.pair_keys));
  return context.rules.admitted_of(*copy.body);
}

// The records are prepared first, since the check needs their ids. An act's signatures may take
// long, so a body with an act is checked first.
Result<PreparedBatch> unpacked(const Context& context, Bringer from, const BodyCopy& copy) {
  const auto check = [&](std::span<const ledger::Prepared> prepared) {
    return from.id == context.self() ? Result<>{}
                                     : context.rules.check(copy, from, context.pair_keys, prepared);
  };
  Result<Admitted> admitted = context.rules.admitted_of(*copy.body);
  PLEDGER_TRY(admitted);
  const bool has_act = std::ranges::any_of(admitted->records, [](const ledger::Record& record) {
    return std::holds_alternative<ledger::Act>(record);
  });
  if (has_act) PLEDGER_TRY(check({}));
  PreparedBatch batch = context.rules.prepare(std::move(*admitted));
  if (!has_act) PLEDGER_TRY(check(batch.records));
  return batch;
}

}  // namespace

void BodyExchange::receive(Bringer from, BodyCopy copy) {
  if (store_.holds(copy.id)) return note_surplus(copy.id);
  if (store_.loose_bytes() + checking_bytes_ > kMaxLooseBytes) return;
  if (!checking_.try_emplace(copy.id).second) return;
  checking_bytes_ += copy.body->batch.size();
  if (context_.rules.everyone_verifies() && from.id != context_.self()) {
    verify_and_unpack(from, copy, context_.now());
  } else if (copy.body->batch.size() <= kMostBytesUnpackedAtOnce) {
    const Instant arrived = context_.now();
    take(from, copy, arrived, unpacked(context_, from, copy));
  } else {
    unpack(from, copy, context_.now());
  }
}

void BodyExchange::when_checked(const BodyId& id, Task task) {
  const auto check = checking_.find(id);
  if (check == checking_.end()) return task();
  if (check->second.size() < kMaxWaitingForCheck) check->second.push_back(std::move(task));
}

// An origin in this region sent it straight, and has no other way.
void BodyExchange::report_late(const BodyId& id) {
  const SharedBody body = store_.find(id);
  if (!body || !context_.transport.is_up_to_date(body->origin())) return;
  Instant& due = next_report_at_[body->origin()];
  if (context_.now() < due || context_.distances.to(body->origin()) <= width_of_region(context_))
    return;
  due = context_.now() + kLateReportGap;
  context_.send(body->origin(), BodyWasLate{id, context_.self()});
}

// On a link with room an answer comes at once, and so holds up the next ask for no time.
void BodyExchange::note_surplus(const BodyId& id) {
  const Instant now = context_.now();
  const auto ask = asks_.find(id);
  if (ask == asks_.end() || ask->second.copies == 0) return;
  --ask->second.copies;
  context_.bodies_came_at = now;
  const Duration waited = now - ask->second.at;
  if (waited <= kAskRememberedFor)
    surplus_until_ = std::max(surplus_until_, now + std::min(waited, kLongestSurplusGap));
}

// However many there are, since on a full link the answers to all of them are still on their way.
void BodyExchange::note_ask(const BodyId& id) {
  const Instant now = context_.now();
  while (!asked_.empty() &&
         (asked_.size() >= kAsksRemembered || asked_.front().first < now - kAskRememberedFor)) {
    const auto ask = asks_.find(asked_.front().second);
    if (ask != asks_.end() && ask->second.at == asked_.front().first) asks_.erase(ask);
    asked_.pop_front();
  }
  asked_.emplace_back(now, id);
  Ask& ask = asks_[id];
  ask = {now, ask.copies + 1};
}

void BodyExchange::serve(ValidatorId from, const BodiesWanted& wanted) {
  if (wanted.ids.empty()) refused_at_[from] = context_.now();
  for (const BodyId& id : wanted.ids) {
    if (context_.transport.queued_bytes(from) > kMaxQueuedBytes) return;
    if (SharedBody body = store_.find(id)) context_.send(from, BodyCopy{id, std::move(body)});
  }
}

bool BodyExchange::takes_bodies(ValidatorId peer) const {
  const auto refused = refused_at_.find(peer);
  return refused == refused_at_.end() || context_.now() - refused->second > 2 * kRefusalGap;
}

void BodyRefusal::renew() {
  if (context_.now() < due_at_) return;
  due_at_ = context_.now() + kRefusalGap;
  context_.broadcast(BodiesWanted{});
}

// Each copy that has been asked for lengthens the queues that the first is waiting in.
bool BodyExchange::may_be_queued(const BodyId& id) const {
  const auto ask = asks_.find(id);
  return ask != asks_.end() &&
         context_.now() - ask->second.at <
             std::min(ask->second.copies + 1, kMostQueuesWaited) * context_.distances.queue();
}

void BodyExchange::fetch(ValidatorId holder, std::vector<BodyId> ids) {
  const bool is_far = context_.distances.to(holder) > width_of_region(context_);
  std::erase_if(ids, [&](const BodyId& id) {
    return store_.holds(id) || checking_.contains(id) || (is_far && may_be_queued(id));
  });
  if (ids.empty()) return;
  ids.resize(std::min(ids.size(), kMaxIdsInMessage));
  context_.metrics.bodies_fetched.Increment(ids.size());
  for (const BodyId& id : ids) note_ask(id);
  context_.send(holder, BodiesWanted{std::move(ids)});
}

void BodyExchange::unpack(Bringer from, const BodyCopy& copy, Instant arrived) {
  offload(
      context_.threads.helpers, context_.threads.loop,
      [&context = context_, from, copy] { return unpacked(context, from, copy); },
      lifetime_.guard([this, from, copy, arrived](Result<PreparedBatch> records) {
        take(from, copy, arrived, std::move(records));
      }));
}

// A bad proof that its signer let through is left out, as on every other validator.
void BodyExchange::verify_and_unpack(Bringer from, const BodyCopy& copy, Instant arrived) {
  auto verified = lifetime_.guard([this, from, copy, arrived](Records records, const Places& bad) {
    finish(from, copy, arrived, context_.rules.prepare({without(std::move(records), bad)}));
  });
  offload(
      context_.threads.helpers, context_.threads.loop,
      [&context = context_, from, copy] { return checked_records(context, from, copy); },
      lifetime_.guard([this, from, copy, arrived, verified](Result<Admitted> admitted) {
        if (!admitted) return finish(from, copy, arrived, fail(admitted.error()));
        checks_.verify(std::move(admitted->records), verified);
      }));
}

// A co-signer takes its leader's word for the origin, and has only its own to give once it leads.
// Nothing could then commit, unless its followers do the origin's work. A co-signer that leads
// must do it too, for a body that its followers took on the origin's word and remind it of.
void BodyExchange::take(Bringer from, const BodyCopy& copy, Instant arrived,
                        Result<PreparedBatch> records) {
  if (records || records.error().code != kLacksOriginsWord ||
      (!from.leads && !asks_.contains(copy.id))) {
    return finish(from, copy, arrived, std::move(records));
  }
  Result<Admitted> admitted = context_.rules.admitted_of(*copy.body);
  if (!admitted || !context_.rules.has_true_sums(*admitted))
    return finish(from, copy, arrived, std::move(records));
  checks_.verify(std::move(admitted->records),
                 lifetime_.guard([this, from, copy, arrived, flaw = records.error()](
                                     Records all, const Places& bad) {
                   if (!bad.empty()) return finish(from, copy, arrived, fail(flaw));
                   finish(from, copy, arrived, context_.rules.prepare({std::move(all)}));
                 }));
}

void BodyExchange::finish(Bringer from, const BodyCopy& copy, Instant arrived,
                          Result<PreparedBatch> records) {
  PLEDGER_CHECK(checking_.contains(copy.id) && checking_bytes_ >= copy.body->batch.size());
  std::vector<Task> waiting = std::move(checking_.extract(copy.id).mapped());
  checking_bytes_ -= copy.body->batch.size();
  if (!records) return context_.refuse(from.id, records.error());
  if (asks_.contains(copy.id)) context_.bodies_came_at = context_.now();
  store_.add(copy, std::move(*records), context_.now());
  context_.metrics.observe(Stage::unpack, context_.now() - arrived);
  for (Task& task : waiting) task();
  on_held_(copy.id);
}

PreparedBatch prepare_again(const Context& context, const Body& body) {
  Admitted admitted = context.rules.admitted_of(body).value();
  if (context.rules.everyone_verifies()) {
    std::erase_if(admitted.records, [&](const ledger::Record& record) {
      return !context.verifier.verify_all(context.rules.ledger(), record);
    });
  }
  return context.rules.prepare(std::move(admitted));
}

}  // namespace pledger::validator
