#include "contracts/pool/wallet/plan/testing/rehearsal.h"

#include "base/check.h"

namespace pledger::wallet::plan {

void Rehearsal::open(const pool::Output& note) {
  const ledger::Position position = next_position_++;
  for (uint16_t index = 0; index < note.count; ++index) {
    const Piece piece{{position, 0, index}, pool::balances_of(note, index)};
    PLEDGER_CHECK(piece.balances != Balances{});
    unspent_.emplace(piece.id, piece.balances);
    planner_.add(piece);
  }
  balances_ += note.balances;
}

void Rehearsal::receive(const pool::Output& note) {
  at_next_seal([this, note] {
    open(note);
    ++received_;
    plan_soon();
  });
}

void Rehearsal::enter(Want want, Done done) {
  want.ticket = next_ticket_++;
  pending_.emplace(want.ticket, Pending{want, std::move(done)});
  admit(want);
  plan_soon();
}

void Rehearsal::admit(const Want& want) {
  covered_.erase(want.ticket);
  pending_.at(want.ticket).received = received_;
  if (!covers(planner_.projected(), want.needs())) return planner_.refuse(want);
  covered_.insert(want.ticket);
  planner_.admit(want);
}

void Rehearsal::plan_soon(Duration delay) {
  if (std::exchange(will_plan_, true)) return;
  loop_.after(delay, [this] {
    will_plan_ = false;
    for (const Job& refusal : std::exchange(waiting_refusals_, {})) send(refusal);
    const Duration gathering = planner_.time_to_gather(loop_.now());
    if (gathering > Duration{}) return plan_soon(gathering);
    run(planner_.plan(loop_.now()));
    tidy_later();
  });
}

void Rehearsal::tidy_later() {
  const auto delay = planner_.time_to_tidy(timing_.members);
  if (!delay || std::exchange(will_tidy_, true)) return;
  loop_.after(*delay / 2 + Duration(random_() % delay->count()), [this] {
    will_tidy_ = false;
    run(planner_.plan(loop_.now()));
    run(planner_.tidy(loop_.now()));
    tidy_later();
  });
}

void Rehearsal::run(std::vector<Job> jobs) {
  for (Job& job : jobs) {
    check(job);
    on_start(job);
    ++counts_.proofs;
    counts_.housekeeping_proofs += job.tickets.empty() ? 1 : 0;
    counts_.most_proofs_at_once = std::max(counts_.most_proofs_at_once, ++proving_);
    PLEDGER_CHECK(proving_ <= policy_.slots + policy_.spare_slots);
    loop_.after(timing_.proof, [this, job = std::move(job)] {
      --proving_;
      if (planner_.on_proved(job.can_wait)) plan_soon();
      send(job);
    });
  }
}

void Rehearsal::check(const Job& job) {
  PLEDGER_CHECK(job.tickets.size() <= policy_.max_requests());
  PLEDGER_CHECK(job.inputs.size() + job.tickets.size() <= kPositions);
  Balances left;
  for (const Piece& input : job.inputs) {
    PLEDGER_CHECK(unspent_.at(input.id) == input.balances && busy_.insert(input.id).second);
    left += input.balances;
  }
  std::set<std::optional<notes::MemberId>> counterparties;
  for (const Ticket ticket : job.tickets) {
    Pending& pending = pending_.at(ticket);
    PLEDGER_CHECK(!std::exchange(pending.has_job, true));
    if (pending.want.to) counterparties.insert(pending.want.to);
    if (!job.refuses) left += pending.want.change();
    PLEDGER_CHECK(covers(left, {}));
  }
  PLEDGER_CHECK(counterparties.size() <= 1);
  PLEDGER_CHECK(job.outputs.size() + counterparties.size() <= ledger::kNotesPerTx);
  for (const pool::Output& output : job.outputs) {
    PLEDGER_CHECK(output.count >= 1 && output.count <= policy_.max_pieces_in_note);
    left -= output.balances;
  }
  PLEDGER_CHECK(left == Balances{});
}

// A refusal waits until the sealed balances lack its amounts, or all earlier requests are sealed.
// It is given up if another member has sent enough meanwhile.
void Rehearsal::send(const Job& job) {
  const auto is_void = [&](Ticket ticket) {
    const Pending& pending = pending_.at(ticket);
    return pending.received < received_ && covers(planner_.projected(), pending.want.needs());
  };
  if (job.refuses && std::ranges::any_of(job.tickets, is_void)) return give_up(job);
  const auto is_undecided = [&](Ticket ticket) {
    return covers(balances_, pending_.at(ticket).want.needs()) && !covered_.empty() &&
           *covered_.begin() < ticket;
  };
  if (job.refuses && std::ranges::any_of(job.tickets, is_undecided)) {
    return waiting_refusals_.push_back(job);
  }
  loop_.after(timing_.commit, [this, job] { judge(job); });
}

void Rehearsal::give_up(const Job& job) {
  planner_.abandon(job);
  for (const Piece& input : job.inputs) busy_.erase(input.id);
  for (const Ticket ticket : job.tickets) pending_.at(ticket).has_job = false;
  planner_.withdraw_waiting();
  for (const auto& [ticket, pending] : pending_) {
    if (!pending.has_job) admit(pending.want);
  }
  plan_soon();
}

void Rehearsal::judge(const Job& job) {
  if (fails()) return give_up(job);
  for (const Ticket ticket : job.tickets) pending_.extract(ticket).mapped().done(!job.refuses);
  at_next_seal([this, job] {
    planner_.finish(job);
    for (const Ticket ticket : job.tickets) covered_.erase(ticket);
    for (const Piece& input : job.inputs) {
      balances_ -= input.balances;
      unspent_.erase(input.id);
      busy_.erase(input.id);
    }
    for (const pool::Output& output : job.outputs) open(output);
    plan_soon();
  });
}

void Rehearsal::at_next_seal(Task task) {
  const Duration since_seal = loop_.now().time_since_epoch() % timing_.seal_interval;
  loop_.after(timing_.seal_interval - since_seal + timing_.feed, std::move(task));
}

}  // namespace pledger::wallet::plan
