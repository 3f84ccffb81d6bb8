#include "wallet/outbox/outbox.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "notes/channel.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::wallet {
namespace {

constexpr Duration kPauseAfterFault = std::chrono::seconds(10);
constexpr Duration kTooLongForARoot = std::chrono::seconds(15);
constexpr Duration kPatienceForPosition = std::chrono::seconds(3);
// Two hints match by chance, or because another copy of the wallet drew the same counter.
constexpr size_t kMostIdleClashes = 4;
// A light wallet's attempts pile up until its head comes. Beyond this it waits for that.
constexpr size_t kMostAhead = 1024;

}  // namespace

Outbox::Outbox(const Parts& parts)
    : parts_(parts),
      confirmer_(parts.ports.loop, parts.client, parts.follower),
      pacer_(parts.ports.proving),
      meter_(parts.counters.waits) {}

template <class Step>
auto Outbox::with_attempt(Id id, Step step) {
  return lifetime_.guard([this, id, step = std::move(step)](auto&&... arguments) mutable {
    const auto found = attempts_.find(id);
    if (found != attempts_.end())
      step(found->second, std::forward<decltype(arguments)>(arguments)...);
  });
}

void Outbox::start() {
  has_started_ = true;
  is_resuming_ = !parts_.book.pending().empty();
  wake();
}

// In a task of its own, since the caller may be halfway through a seal.
void Outbox::wake() {
  if (!has_started_ || std::exchange(will_dispatch_, true)) return;
  parts_.ports.loop.post(lifetime_.guard([this] {
    will_dispatch_ = false;
    dispatch();
  }));
}

Pacer::Conditions Outbox::conditions() const {
  const ledger::SealNumber read = parts_.follower.tip()->header.number;
  double backlog = 0;
  for (const auto& contract : parts_.contracts) backlog += contract->backlog();
  return {.validators_pace = parts_.client.pace_of_validators(),
          .relays_pace = parts_.client.feed_sources().pace(),
          .records_out = parts_.client.records_out(),
          .seals_behind = std::max(parts_.client.newest_seal(), read) - read,
          .backlog = backlog};
}

HintTurn Outbox::take_turn(std::optional<MemberId> counterparty, Amount most_cut) {
  const ledger::Footing anchor = parts_.follower.tip()->anchor();
  if (anchor.format < ledger::Format::v3) return {};
  const notes::Member& self = *parts_.follower.self();
  const notes::Member* receiver =
      counterparty ? parts_.follower.tip()->registry().find(*counterparty) : nullptr;
  std::optional<HintTurns::Watermarking> watermarking;
  if (self.role == notes::Role::bank && receiver != nullptr && receiver->role != self.role) {
    if (const auto pair = notes::Channel::to(parts_.key, self.id, receiver->id, receiver->keys))
      watermarking = {notes::Channel::own(parts_.key).tag_key(), pair->tag_key(), most_cut};
  }
  return turns_.take(anchor.seal, self.role, counterparty, watermarking);
}

// The attempts that took the counters usually bring the next seal. If none is left, an idle ledger
// must be asked for one.
void Outbox::tend_parked() {
  const ledger::SealNumber head = parts_.follower.tip()->header.number;
  while (!parked_.empty() && attempts_.at(*parked_.begin()).unused_turn->anchor != head) {
    const Attempt attempt = remove(*parked_.begin());
    attempt.contract->on_dropped(attempt.draft);
  }
  const bool may_commit = std::ranges::any_of(attempts_, [](const auto& entry) {
    const Stage stage = entry.second.stage;
    return stage != Stage::parked && stage != Stage::proved && stage != Stage::failed;
  });
  if (!parked_.empty() && !may_commit && std::exchange(wanted_seal_, head + 1) != head + 1) {
    parts_.client.confirm([](const protocol::Reply&) {}, {.wanted_seal = wanted_seal_});
  }
}

void Outbox::on_tip() {
  if (was_unsettled_ || !attempts_.empty()) wake();
}

void Outbox::on_entered(const SharedRecord& record) {
  pacer_.on_request(parts_.ports.loop.now());
  if (!awaits_mail()) return;
  record->mail_end = parts_.follower.tip()->header.end;
  if (record->second) record->second->mail_end = record->mail_end;
  parts_.follower.need_mail_before(record->mail_end);
  stand_ins_.on_entered(record, parts_.follower.progress());
}

void Outbox::tell_of_those_ahead() {
  for (const auto& [id, attempt] : attempts_) {
    if (ahead_.size() >= kMostAhead) return;
    const bool has_receipt = attempt.stage == Stage::claimed || attempt.stage == Stage::committed;
    if (!has_receipt || ahead_.contains(id)) continue;
    const std::optional<ledger::Position> position = parts_.follower.position_ahead(attempt.leaf);
    if (!position) continue;
    const ledger::ScanRow scan = scan_row_of(attempt.transaction.statement);
    const ledger::DetailRow detail = detail_row_of(attempt.transaction.statement);
    const Finding finding{*position, parts_.follower.self()->id, &scan, &detail, &parts_.key};
    if (attempt.contract->on_ahead(attempt.draft, finding)) ahead_.insert(id);
  }
}

// Another source must first read as far, or their notes would have no paths.
bool Outbox::reaches_those_ahead() const {
  return std::ranges::all_of(ahead_, [this](Id id) {
    return parts_.follower.position_ahead(attempts_.at(id).leaf).has_value();
  });
}

// Each review weighs all the other attempts, and every seal and reply asks for a round of them.
// With hundreds held back, rounds without a rest would keep the wallet from reading its seals, and
// every root would go stale.
void Outbox::review_those_held_back() {
  constexpr int kRestForWork = 3;
  constexpr Duration kLongestRest = std::chrono::seconds(3);  // The machine may have stalled.
  if (in_review_.empty()) return;
  const Instant began = parts_.ports.loop.now();
  if (began < reviews_rest_until_) return alarm_.ring_by(reviews_rest_until_);
  for (const Id id : std::exchange(in_review_, {})) review(attempts_.at(id));
  const Instant now = parts_.ports.loop.now();
  reviews_rest_until_ = now + std::min(kRestForWork * (now - began), kLongestRest);
}

void Outbox::dispatch() {
  was_unsettled_ = awaits_mail();
  was_unsettled_ ? tell_of_those_ahead() : stand_ins_.on_mail_read();
  review_those_held_back();
  tend_parked();
  if (!parts_.clock.is_sure()) return;
  Loop& loop = parts_.ports.loop;
  pacer_.set_verdict_time(parts_.client.usual_verdict_time());
  std::optional<Duration> wait;
  const bool is_resuming = std::exchange(is_resuming_, false);
  while ((wait = pacer_.wait(loop.now(), conditions(), is_resuming)) == Duration{}) {
    if (const Instant asked = loop.now(); !start_next())
      return pacer_.on_no_draft(asked, loop.now());
  }
  if (wait) alarm_.ring_by(loop.now() + *wait);
}

bool Outbox::start_next() {
  const SealView& head = *parts_.follower.tip();
  // The validators leave format 1 by themselves, and no root from before that is any good.
  if (is_stopped_ || !parts_.follower.check_key() ||
      parked_.size() >= parts_.ports.proving.slots() ||
      ledger::format_of(head.fields) < ledger::kOldestWrittenFormat) {
    return false;
  }
  if (!parts_.follower.has_applied_head() || !parts_.follower.may_name_tip() ||
      !reaches_those_ahead())
    return false;
  const Proving::Core core =
      parts_.ports.proving.take_core(lifetime_.guard([this] { dispatch(); }));
  if (!core) return false;
  std::optional<Draft> draft;
  is_drafting_ = true;
  for (size_t asked = 0; asked < parts_.contracts.size() && !draft; ++asked) {
    Contract& contract = *parts_.contracts[next_contract_++ % parts_.contracts.size()];
    draft = contract.next_or_replace(head, young_drafts(contract));
    if (draft) begin(contract, *draft, head, core);
  }
  const bool has_started = draft || start_stand_in(head, core);
  if (has_started) stand_ins_.on_start();
  is_drafting_ = false;
  if (std::exchange(has_joined_, false) && !has_started) confirmer_.ask_for(confirmer_.next_call());
  if (!parts_.book.pending().empty() && (!draft || !draft->is_full)) {
    meter_.on_spare_start(parts_.ports.loop.now());
  }
  return has_started;
}

// None goes while a request may only be waiting for another's change, as it would without mail.
bool Outbox::start_stand_in(const SealView& head, const Proving::Core& core) {
  if (!awaits_mail() || ahead_.size() >= kMostAhead) return false;
  const std::optional<Instant> due = stand_ins_.due_at(parts_.follower.head()->header.number);
  if (!due) return false;
  if (parts_.ports.loop.now() < *due) {
    alarm_.ring_by(*due);
    return false;
  }
  const auto is_under_way = [this](const auto& entry) {
    const Attempt& attempt = entry.second;
    return !attempt.is_stand_in && attempt.stage != Stage::failed &&
           !parts_.follower.position_ahead(attempt.leaf);
  };
  if (std::ranges::any_of(attempts_, is_under_way)) return false;
  for (const auto& contract : parts_.contracts) {
    std::optional<Draft> draft = contract->stand_in(head);
    if (!draft) continue;
    begin(*contract, *draft, head, core);
    attempts_.rbegin()->second.is_stand_in = true;
    return true;
  }
  return false;
}

// A draft's question goes with its attempt's, so that every attempt makes the same calls.
void Outbox::confirm(Task task) {
  confirmer_.join(std::move(task));
  has_joined_ = is_drafting_;
  if (!is_drafting_) confirmer_.ask_for(confirmer_.next_call());
}

// A call with no transaction after it would tell a relay that requests had competed for notes. So
// an attempt asks only once it can no longer be abandoned.
void Outbox::confirm_later(Id id) {
  silent_.insert(id);
  parts_.ports.loop.after(pacer_.silence(),
                          lifetime_.guard([this, id, call = confirmer_.next_call()] {
                            if (silent_.erase(id) > 0) confirmer_.ask_for(call);
                          }));
}

std::vector<Draft::Id> Outbox::young_drafts(const Contract& contract) const {
  std::vector<Draft::Id> young;
  for (const Id id : std::views::reverse(silent_)) {
    const auto found = attempts_.find(id);
    if (found == attempts_.end()) continue;
    const Attempt& attempt = found->second;
    if (attempt.contract == &contract && attempt.stage <= Stage::proving &&
        pacer_.is_young(parts_.ports.loop.now(), attempt.started_at, attempt.oldest)) {
      young.push_back(attempt.draft);
    }
  }
  return young;
}

// The prover cannot be stopped, so its core stays taken until it is done.
void Outbox::abandon(const Contract& contract, Draft::Id draft) {
  const auto found = std::ranges::find_if(attempts_, [&](const auto& entry) {
    return entry.second.contract == &contract && entry.second.draft == draft;
  });
  PLEDGER_CHECK(found != attempts_.end() && !has_left(found->second.stage));
  ++(silent_.erase(found->first) > 0 ? parts_.counters.proofs_abandoned
                                     : parts_.counters.proofs_again);
  remove(found->first);
}

// Exactly once rests on this step. Every transaction of the member's under the root has been
// applied or is an attempt, and none of them answered these requests. Any that does is newer than
// the root, so the ledger still has its request keys for as long as the root is valid.
void Outbox::begin(Contract& contract, Draft& draft, const SealView& head, Proving::Core core) {
  PLEDGER_CHECK(parts_.follower.has_applied_head());
  for (const Draft::Id replaced : draft.replaces) abandon(contract, replaced);
  const Id id = next_id_++;
  Attempt& attempt = attempts_[id] = {id, &contract, draft.id};
  attempt.started_at = attempt.oldest = parts_.ports.loop.now();
  for (const auto& [view, outcome, completed] : draft.items) {
    const SharedRecord record = parts_.book.find_unsealed(view->request());
    PLEDGER_CHECK(record == view && !record->state().outcome && !record->state().is_held);
    // A refusal that can no longer be proved is withdrawn.
    PLEDGER_CHECK(record->saved.ruling.value_or(outcome) == outcome ||
                  outcome == Outcome::withdrawn);
    PLEDGER_CHECK(!std::exchange(record->has_attempt, true));
    attempt.items.emplace_back(record, outcome);
    parts_.book.on_drafted(*record, outcome);
    if (completed) attempt.completed.emplace(record.get(), *completed);
    attempt.oldest = std::min(attempt.oldest, record->pending_since);
  }
  attempt.unused_turn = draft.turn;
  if (draft.turn.awaits_seal) {
    attempt.stage = Stage::parked;
    parked_.insert(id);
    return;
  }
  attempt.least_hold = pacer_.least_hold(attempt.started_at);
  Counters& counters = parts_.counters;
  ++counters.proofs;
  counters.housekeeping_proofs += draft.items.empty() ? 1 : 0;
  counters.most_proofs_at_once = std::max<uint64_t>(
      counters.most_proofs_at_once, pacer_.on_start(parts_.ports.loop.now(), draft.is_full));
  // One of those may be a lookalike of its requests, which no key on the ledger would stop.
  if (!draft.items.empty() && !parts_.is_only_copy()) {
    attempt.awaits_other_copies = true;
    confirmer_.join(with_attempt(id, [this](Attempt& informed) {
      informed.awaits_other_copies = false;
      wake();
    }));
  }
  confirm_later(id);

  auto on_built = [this, id, anchor = head.anchor(),
                   core = std::move(core)](Result<Built> built) mutable {
    const auto found = attempts_.find(id);
    if (found == attempts_.end()) return free_prover(std::move(core));
    if (!built) {
      on_fault(found->second, built.error());
      return free_prover(std::move(core));
    }
    PLEDGER_CHECK(built->statement.anchor == anchor);
    prove(found->second, std::move(*built), std::move(core));
  };
  // Waking a worker would cost as much as the building, which could also wait there behind a seal.
  parts_.ports.loop.post(
      lifetime_.guard([build = std::move(draft.build), on_built = std::move(on_built)]() mutable {
        on_built(build());
      }));
}

void Outbox::prove(Attempt& attempt, Built built, Proving::Core core) {
  attempt.transaction.statement = built.statement;
  attempt.leaf = ledger::leaf_of(built.statement);
  PLEDGER_CHECK(by_leaf_.emplace(attempt.leaf, attempt.id).second);
  // Nothing is sent before the entries, approvals and rulings are on disk. Their sync
  // may start late and serve many attempts, as long as it ends before the proof does.
  auto parts_left = std::make_shared<int>(2);
  const auto on_part = [this, parts_left](Attempt& ready) {
    if (--*parts_left > 0) return;
    ready.made_at = parts_.ports.loop.now();
    parts_.ports.proving.on_made(ready.made_at - ready.started_at);
    review(ready);
  };
  parts_.store.when_durable(with_attempt(attempt.id, on_part),
                            parts_.ports.proving.proof_time() * 3 / 5);
  auto on_proof =
      with_attempt(attempt.id, [this, on_part](Attempt& proved, Result<ledger::Transaction> made) {
        if (!made) return on_fault(proved, made.error());
        proved.stage = Stage::proved;
        proved.transaction = std::move(*made);
        on_part(proved);
      });
  parts_.ports.proving.prove(
      parts_.client.validators().ledger, std::move(built),
      lifetime_.guard([this, on_proof, core = std::move(core)](auto made) mutable {
        on_proof(std::move(made));
        free_prover(std::move(core));
      }));
}

void Outbox::free_prover(Proving::Core core) {
  pacer_.on_end();
  core.reset();
  wake();
}

void Outbox::review(Attempt& attempt) {
  PLEDGER_CHECK(attempt.stage == Stage::proved);
  if (attempt.awaits_other_copies) return void(in_review_.insert(attempt.id));
  switch (attempt.contract->review(attempt.draft)) {
    case Review::send:
      return send(attempt);
    case Review::drop:
      return drop(attempt.id);
    case Review::wait:
      // Held until the mail is in, it would name an older root than others, and so show the mail.
      if (awaits_mail() && !follows_one_under_way(attempt)) return drop(attempt.id);
      // Sent in its turn it would only fail, and its requests would wait for a new proof after
      // that.
      if (!attempt.items.empty() &&
          attempt.transaction.statement.anchor.seal + ledger::kWindowSeals <=
              parts_.follower.tip()->header.number) {
        return drop(attempt.id);
      }
      if (const Duration hold = std::exchange(attempt.least_hold, {}); hold > Duration{}) {
        return parts_.ports.loop.after(
            hold, with_attempt(attempt.id, std::bind_front(&Outbox::review, this)));
      }
      in_review_.insert(attempt.id);
  }
}

// It may then wait only for that one's receipt, which no mail delays.
bool Outbox::follows_one_under_way(const Attempt& attempt) const {
  return std::any_of(attempts_.begin(), attempts_.find(attempt.id), [](const auto& earlier) {
    const Stage stage = earlier.second.stage;
    return stage == Stage::proving || stage == Stage::sent;
  });
}

void Outbox::send(Attempt& attempt) {
  attempt.stage = Stage::sent;
  attempt.unused_turn.reset();
  attempt.sent_at = parts_.ports.loop.now();
  submit(attempt, false_aborts_.first(attempt.sent_at));
}

// The seals show that its receipt was false. A verdict is final, so the same bytes are safe.
void Outbox::send_again(Attempt& attempt) {
  if (!is_stopped_ && !ahead_.contains(attempt.id)) submit(attempt, Client::First::any);
}

// The position is one validator's word, and may never be reached. So if the feed is slow to show
// it, a position that was confirmed after the verdict will do, since a true one lies before that.
void Outbox::await_position(Attempt& attempt, ledger::Position end,
                            std::function<void(Attempt&)> step) {
  const auto once = with_attempt(attempt.id, [ended = attempt.waits_ended, step](Attempt& waiting) {
    if (waiting.waits_ended != ended) return;
    ++waiting.waits_ended;
    step(waiting);
  });
  parts_.follower.when_reached(end, once);
  parts_.ports.loop.after(kPatienceForPosition,
                          with_attempt(attempt.id, [this, end, once](Attempt&) {
                            const SharedSeal& tip = parts_.follower.tip();
                            if (!tip || tip->header.end < end) confirm(once);
                          }));
}

void Outbox::submit(Attempt& attempt, Client::First first) {
  attempt.call = parts_.client.submit(
      attempt.transaction, with_attempt(attempt.id, std::bind_front(&Outbox::on_reply, this)),
      with_attempt(attempt.id, std::bind_front(&Outbox::on_path, this)), first);
}

void Outbox::on_path(Attempt& attempt, ledger::Position position,
                     const std::vector<ledger::TreeHash>& siblings) {
  Follower& follower = parts_.follower;
  if (!follower.progress().is_light) return;
  const ledger::Statement& statement = attempt.transaction.statement;
  follower.on_placed({.position = position,
                      .sender = follower.self()->id,
                      .scan = scan_row_of(statement),
                      .detail = detail_row_of(statement),
                      .siblings = siblings});
}

void Outbox::on_reply(Attempt& attempt, const protocol::Reply& reply) {
  PLEDGER_CHECK(has_left(attempt.stage));
  attempt.call.reset();
  if (ahead_.contains(attempt.id)) return;  // A certified seal has it, whatever this says.
  wake();
  if (reply.answer == protocol::Answer::invalid) {
    false_aborts_.on_unexplained(parts_.ports.loop.now());
    return on_fault(attempt, {"invalid", "a validator found a transaction or its proof invalid"});
  }
  const ledger::Receipt& receipt = reply.receipt;
  if (receipt.verdict == ledger::Verdict::committed) {
    await_position(attempt, receipt.position + 1, std::bind_front(&Outbox::send_again, this));
    if (attempt.stage != Stage::sent) return;
    // Nobody waits for a merge. If a recovery lost one that counted as committed, nothing would
    // free its notes.
    if (attempt.items.empty()) return await_certified_seal(attempt);
    const bool moves_real_money = std::ranges::any_of(attempt.items, [&](const auto& item) {
      return parts_.book.clerk_acts_on({item.first->request(), item.second});
    });
    // The wallet may have listed its losses since an earlier epoch's validator said this.
    const ledger::SharedSet validators = parts_.client.validators().set();
    const ledger::SignedUpdate* link = validators->last_recovery();
    const bool may_be_lost =
        link != nullptr && receipt.position < link->recovery->terms.first_position;
    return moves_real_money || may_be_lost ? await_certified_seal(attempt)
                                           : on_commit(attempt, receipt.position);
  }
  if (receipt.verdict == ledger::Verdict::stale_root && !attempt.items.empty() &&
      attempt.made_at - attempt.started_at > kTooLongForARoot) {
    fault_ = Error{"no_commits", "proofs outlast their roots: the wallet's machine is too busy"};
  }
  // Proving again before the wallet has read the cause would only fail again.
  // A newer tip would cure a stale root, but the mail that the wallet has missed may hold a cut.
  attempt.stage = Stage::failed;
  await_position(attempt, receipt.position, [this, verdict = receipt.verdict](Attempt& failed) {
    if (!explains(*parts_.follower.tip(), verdict, failed.transaction.statement))
      false_aborts_.on_unexplained(parts_.ports.loop.now());
    // Reading a transaction of the member's that won would have dropped this attempt.
    verdict == ledger::Verdict::spent ? on_unexplained_spend(failed) : drop(failed.id);
  });
}

void Outbox::on_commit(Attempt& attempt, ledger::Position position) {
  if (std::exchange(attempt.position, position)) {
    for (const auto& [record, outcome] : attempt.items) record->saved.state.position = position;
    return;
  }
  fault_.reset();
  idle_clashes_ = 0;
  ++parts_.counters.transactions;
  for (const auto& [record, outcome] : attempt.items) {
    attempt.states_before.push_back(record->state());
    const auto completed = attempt.completed.extract(record.get());
    parts_.book.decide({completed ? completed.mapped() : record->request(), outcome}, position);
  }
  if (attempt.stage == Stage::sent) time_commit(attempt);
  attempt.stage = Stage::committed;
  attempt.contract->on_committed(attempt.draft);
  if (!in_review_.empty()) wake();
}

ledger::Position Outbox::committed_end() const {
  ledger::Position end = sealed_end_;
  for (const auto& [id, attempt] : attempts_) {
    if (attempt.position) end = std::max(end, *attempt.position + 1);
  }
  return end;
}

// `on_sealed` gives the outcomes.
void Outbox::await_certified_seal(Attempt& attempt) {
  time_commit(attempt);
  attempt.stage = Stage::claimed;
  attempt.contract->on_claimed(attempt.draft);
  if (!in_review_.empty()) wake();
}

void Outbox::time_commit(const Attempt& attempt) {
  const Instant now = parts_.ports.loop.now();
  pacer_.on_commit(now);
  for (const auto& [record, outcome] : attempt.items) {
    if (record->is_row()) continue;
    meter_.on_answer(record->pending_since, attempt.started_at, attempt.sent_at, now);
  }
  if (!parts_.observers.on_commit) return;
  parts_.observers.on_commit(attempt.sent_at - attempt.started_at, now - attempt.sent_at);
}

// Request keys and hints are short, so another member's may match one of these by chance. It
// expires with the window of roots, and the requests are tried until then. A spend that outlasts it
// is a fault.
void Outbox::on_unexplained_spend(Attempt& attempt) {
  const ledger::SealNumber now = parts_.follower.tip()->header.number;
  bool may_be_chance = attempt.items.empty() && ++idle_clashes_ <= kMostIdleClashes;
  for (const auto& [record, outcome] : attempt.items) {
    if (!record->blocked_since) record->blocked_since = now;
    may_be_chance |= now <= *record->blocked_since + 2 * ledger::kWindowSeals;
  }
  if (!may_be_chance) {
    return on_fault(attempt, {"spent", "the ledger holds a spend that this wallet cannot find"});
  }
  // Keys expire by seal, and an idle ledger makes none unless it is asked to.
  parts_.client.confirm([](const protocol::Reply&) {}, {.wanted_seal = now + 1});
  drop(attempt.id);
}

void Outbox::on_fault(Attempt& attempt, Error error) {
  attempt.stage = Stage::failed;
  ++parts_.counters.faults;
  if (!fault_) spdlog::error("a transaction failed, and will be made again: {}", error.message);
  fault_ = std::move(error);
  parts_.ports.loop.after(kPauseAfterFault,
                          with_attempt(attempt.id, [this](Attempt& failed) { drop(failed.id); }));
}

std::optional<Outbox::Made> Outbox::on_sealed(const ledger::TreeHash& leaf,
                                              ledger::Position position) {
  const auto found = by_leaf_.find(leaf);
  if (found == by_leaf_.end()) return std::nullopt;
  const Id id = found->second;
  PLEDGER_CHECK(attempts_.at(id).stage >= Stage::sent);
  on_commit(attempts_.at(id), position);
  sealed_end_ = std::max(sealed_end_, position + 1);
  const Attempt attempt = remove(id);
  return Made{attempt.contract, attempt.draft, detail_row_of(attempt.transaction.statement)};
}

void Outbox::drop_rivals(const ledger::Nullifiers& spent) {
  false_aborts_.on_rival();
  std::vector<Id> beaten;
  for (const auto& [id, attempt] : attempts_) {
    // The two may share a request key that is their contract's own, which explains a spend.
    for (const auto& [record, outcome] : attempt.items) record->blocked_since.reset();
    // What an attempt spends is not known until it is built, and little is lost by dropping it.
    const ledger::Nullifiers& own = attempt.transaction.statement.nullifiers;
    if (own == ledger::Nullifiers{} || std::ranges::find_first_of(own, spent) != own.end()) {
      beaten.push_back(id);
    }
  }
  for (const Id id : beaten) drop(id);
}

Outbox::Attempt& Outbox::attempt_of(const RequestRecord& record) {
  const auto found = std::ranges::find_if(attempts_, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.items,
                               [&](const auto& item) { return item.first.get() == &record; });
  });
  PLEDGER_CHECK(found != attempts_.end());
  return found->second;
}

void Outbox::drop_rival(const RequestRecord& answered) {
  if (answered.has_attempt) drop(attempt_of(answered).id);
}

bool Outbox::recall(const SharedRecord& record) {
  if (!record->has_attempt) return true;
  Attempt& attempt = attempt_of(*record);
  const bool may_commit = has_left(attempt.stage);
  may_commit ? attempt.recalled.push_back(record) : drop(attempt.id);
  return !may_commit;
}

void Outbox::drop(Id id) {
  ++parts_.counters.proofs_again;
  const Attempt attempt = remove(id);
  const bool had_receipt = !attempt.states_before.empty();
  if (had_receipt)
    spdlog::error("a validator's quick answer was false; its requests are pending again");
  for (size_t item = 0; const RequestState& before : attempt.states_before)
    parts_.book.undecide(attempt.items[item++].first, before);
  attempt.contract->on_dropped(attempt.draft);
  for (const SharedRecord& record : attempt.recalled) attempt.contract->on_entered(record);
  if (!had_receipt) return;
  for (const auto& [record, outcome] : attempt.items) {
    if (parts_.book.keep_refused_if_replaced(*record)) attempt.contract->on_entered(record);
  }
}

Outbox::Attempt Outbox::remove(Id id) {
  Attempt attempt = std::move(attempts_.extract(id).mapped());
  if (attempt.call) parts_.client.cancel(*attempt.call);
  by_leaf_.erase(attempt.leaf);
  if (attempt.unused_turn) turns_.give_back(*attempt.unused_turn);
  parked_.erase(id);
  in_review_.erase(id);
  ahead_.erase(id);
  for (const auto& [record, outcome] : attempt.items) {
    PLEDGER_CHECK(std::exchange(record->has_attempt, false));
  }
  wake();
  return attempt;
}

}  // namespace pledger::wallet
