#include "wallet/outbox.h"

#include <spdlog/spdlog.h>

namespace pledger::wallet {
namespace {

using Stage = Attempt::Stage;
using namespace std::chrono_literals;

// Early enough to be on disk when the proof is done, and late enough to share a sync.
constexpr Duration kSaveWhileProving = 600ms;
// Most verdicts come sooner, and then the proof is never written.
constexpr Duration kSaveProofAfter = 1s;
constexpr Duration kPauseAfterFault = 10s;
constexpr Duration kCongestedWait = 1s;
constexpr Duration kLookForRoom = 20ms;
constexpr size_t kMostAttempts = 32'768;

}  // namespace

Outbox::Outbox(const Parts& parts, const notes::SpendingKey& key, Owner& owner)
    : parts_(parts),
      key_(key),
      owner_(owner),
      confirmer_(parts.ports.loop, parts.client, parts.follower) {}

Attempt* Outbox::find(Id id) {
  const auto found = attempts_.find(id);
  return found != attempts_.end() ? &found->second : nullptr;
}

template <class Step>
auto Outbox::with_attempt(Id id, Step step) {
  return lifetime_.guard([this, id, step = std::move(step)](auto&&... arguments) mutable {
    if (Attempt* attempt = find(id))
      step(*attempt, std::forward<decltype(arguments)>(arguments)...);
  });
}

void Outbox::start(plan::Job job, std::vector<pool::Decision> decisions) {
  const Id id = job.id;
  held_back_.push_back({id, job.can_wait, parts_.follower.head()->pool});
  attempts_[id] = {.job = std::move(job), .decisions = std::move(decisions)};
  if (held_back_.size() == 1) prepare_held_back();
}

// A proof names a root that soon expires, so it is made only when the link will soon carry it.
void Outbox::prepare_held_back() {
  while (!held_back_.empty() && proving_ < parts_.client.room()) {
    const HeldBack held = std::move(held_back_.front());
    held_back_.pop_front();
    Attempt* attempt = find(held.id);
    if (attempt != nullptr && held.judged_under == parts_.follower.head()->pool) {
      prepare(*attempt, true);
      continue;
    }
    // Under new terms, as after a freeze, its requests must be judged again.
    if (attempt != nullptr) owner_.on_dropped(remove(held.id));
    owner_.on_proved(held.can_wait);
  }
  if (held_back_.empty()) return;
  parts_.ports.loop.after(kLookForRoom, lifetime_.guard([this] { prepare_held_back(); }));
}

void Outbox::prepare(Attempt& attempt, bool in_slot) {
  const Id id = attempt.job.id;
  attempt.stage = Stage::preparing;
  Counters& counters = parts_.counters;
  ++counters.proofs;
  counters.housekeeping_proofs += attempt.decisions.empty() ? 1 : 0;
  counters.most_proofs_at_once = std::max<uint64_t>(counters.most_proofs_at_once, ++proving_);
  Task free_slot = [this, in_slot, can_wait = attempt.job.can_wait] {
    --proving_;
    if (in_slot) owner_.on_proved(can_wait);
  };

  const SealView& head = *parts_.follower.head();
  pool::Plan plan{
      .anchor = head.anchor(), .decisions = attempt.decisions, .outputs = attempt.job.outputs};
  for (const plan::Piece& piece : attempt.job.inputs) {
    plan.inputs.push_back(parts_.holdings.input(piece.id, parts_.follower));
  }
  offload(
      parts_.ports.scanning, parts_.ports.loop,
      [state = head.pool, key = key_, plan = std::move(plan)] {
        return pool::build(state, key, plan);
      },
      lifetime_.guard([this, id, state = head.pool,
                       free_slot = std::move(free_slot)](Result<pool::Built> built) mutable {
        on_built(id, state, std::move(built), std::move(free_slot));
      }));

  if (!attempt.job.refuses) return confirmer_.ask({});
  confirmer_.ask(with_attempt(id, [this](Attempt& refusal) {
    refusal.has_synced = true;
    send_if_ready(refusal);
  }));
}

void Outbox::on_built(Id id, const pool::State::Ptr& state, Result<pool::Built> built,
                      Task free_slot) {
  Attempt* attempt = find(id);
  if (attempt == nullptr || !built) {
    if (attempt != nullptr) on_fault(*attempt, built.error());
    return free_slot();
  }
  const ledger::Statement& statement = built->statement;
  save(*attempt, {ledger::leaf_of(statement), std::move(built->effects)});
  await_saving(id, kSaveWhileProving);
  auto on_proof = with_attempt(id, [this](Attempt& proved, Result<ledger::Transaction> made) {
    if (!made) return on_fault(proved, made.error());
    proved.transaction = std::move(*made);
    if (!proved.is_durable) await_saving(proved.job.id, {});
    send_if_ready(proved);
  });
  parts_.ports.proving.prove(
      state, std::move(*built),
      lifetime_.guard([on_proof = std::move(on_proof),
                       free_slot = std::move(free_slot)](Result<ledger::Transaction> made) mutable {
        on_proof(std::move(made));
        free_slot();
      }));
}

void Outbox::await_saving(Id id, Duration patience) {
  parts_.store.when_durable(with_attempt(id,
                                         [this](Attempt& saved) {
                                           saved.is_durable = true;
                                           send_if_ready(saved);
                                         }),
                            patience);
}

void Outbox::send_if_ready(Attempt& attempt) {
  if (attempt.stage != Stage::preparing || !attempt.is_durable || !attempt.transaction) return;
  if (attempt.job.refuses && !attempt.has_synced) return;
  if (attempt.job.can_wait && patient_calls_ >= file_pace_.limit()) {
    return patient_queue_.push_back(attempt.job.id);
  }
  if (!attempt.job.refuses) return send(attempt);
  const Refusal review = owner_.review(attempt);
  if (review == Refusal::is_void) return drop(attempt.job.id);
  if (review == Refusal::holds) return send(attempt);
  refusals_in_review_.insert(attempt.job.id);
}

void Outbox::review_refusals() {
  for (const Id id : std::exchange(refusals_in_review_, {})) {
    if (Attempt* refusal = find(id)) send_if_ready(*refusal);
  }
}

void Outbox::send(Attempt& attempt) {
  const Id id = attempt.job.id;
  attempt.stage = Stage::sent;
  patient_calls_ += attempt.job.can_wait ? 1 : 0;
  attempt.sent_at = parts_.ports.loop.now();
  attempt.call = parts_.client.submit(
      *attempt.transaction, with_attempt(id, [this](Attempt& sent, const protocol::Reply& reply) {
        on_reply(sent, reply);
      }));
  parts_.ports.loop.after(kSaveProofAfter, with_attempt(id, [this](Attempt& slow) {
                            if (slow.stage != Stage::sent || slow.saved->transaction) return;
                            save(slow, {slow.saved->leaf, slow.saved->effects, slow.transaction});
                          }));
}

void Outbox::end_call(Attempt& attempt) {
  if (!attempt.call) return;
  parts_.client.cancel(*std::exchange(attempt.call, std::nullopt));
  if (!attempt.job.can_wait) return;
  --patient_calls_;
  if (patient_queue_.empty()) return;
  // Not from here, where a seal may be half read.
  parts_.ports.loop.post(lifetime_.guard([this] {
    while (!patient_queue_.empty() && patient_calls_ < file_pace_.limit()) {
      Attempt* next = find(patient_queue_.front());
      patient_queue_.pop_front();
      if (next != nullptr) send_if_ready(*next);
    }
  }));
}

void Outbox::on_reply(Attempt& attempt, const protocol::Reply& reply) {
  if (attempt.job.can_wait) file_pace_.on_verdict(parts_.ports.loop.now() - attempt.sent_at);
  end_call(attempt);
  if (reply.answer == protocol::Answer::invalid) {
    return on_fault(attempt, {"invalid", "a validator found a transaction or its proof invalid"});
  }
  const ledger::Receipt& receipt = reply.receipt;
  if (receipt.verdict == ledger::Verdict::committed) return on_commit(attempt, receipt.position);
  // Proving again before the wallet has seen the cause would only fail again.
  attempt.stage = Stage::failed;
  parts_.follower.when_reached(
      receipt.position, with_attempt(attempt.job.id, [this, receipt](Attempt& failed) {
        if (receipt.verdict != ledger::Verdict::spent) return drop(failed.job.id);
        // Seeing the transaction that won would have dropped this one.
        on_fault(failed, {"spent", "the ledger holds a spend that this wallet cannot find"});
      }));
}

void Outbox::on_commit(Attempt& attempt, ledger::Position position) {
  if (attempt.stage == Stage::committed) return;
  fault_.reset();
  owner_.on_committed(attempt, position);
  attempt.stage = Stage::committed;
}

void Outbox::on_fault(Attempt& attempt, Error error) {
  attempt.stage = Stage::failed;
  ++parts_.counters.faults;
  if (!fault_) spdlog::error("a transaction failed, and will be made again: {}", error.message);
  fault_ = std::move(error);
  parts_.ports.loop.after(kPauseAfterFault, with_attempt(attempt.job.id, [this](Attempt& failed) {
                            drop(failed.job.id);
                          }));
}

std::optional<plan::Job> Outbox::on_sealed(const ledger::TreeHash& leaf,
                                           const pool::Effects& effects,
                                           ledger::Position position) {
  if (const auto found = by_leaf_.find(leaf); found != by_leaf_.end()) {
    const Id id = found->second;
    on_commit(attempts_.at(id), position);
    return remove(id).job;
  }
  std::vector<Id> beaten;
  for (const auto& [id, attempt] : attempts_) {
    if (attempt.overlaps(effects)) beaten.push_back(id);
  }
  for (const Id id : beaten) drop(id);
  return std::nullopt;
}

bool Outbox::is_congested() const {
  return attempts_.size() >= kMostAttempts || !held_back_.empty() ||
         (!attempts_.empty() && parts_.client.overloaded() &&
          parts_.client.longest_wait() > kCongestedWait);
}

void Outbox::drop(Id id) {
  ++parts_.counters.proofs_again;
  owner_.on_dropped(remove(id));
}

Attempt Outbox::remove(Id id) {
  Attempt attempt = std::move(attempts_.extract(id).mapped());
  end_call(attempt);
  unsave(attempt);
  return attempt;
}

}  // namespace pledger::wallet
