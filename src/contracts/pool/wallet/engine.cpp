#include "contracts/pool/wallet/engine.h"

#include "contracts/pool/wallet/state_of.h"
#include "crypto/random.h"

namespace pledger::pool {

using wallet::plan::Job;
using wallet::plan::Piece;

Result<Standing> standing_of(const wallet::Wallet& wallet) {
  if (wallet.ready()) return wallet.contract<Engine>().standing();
  return fail("catching_up", "the wallet is catching up with the ledger; try again in a moment");
}

wallet::Contracts pool_alone(bool share_transactions) {
  wallet::Contracts contracts;
  contracts.push_back(std::make_unique<Engine>(share_transactions));
  return contracts;
}

Standing Engine::standing() const {
  Standing standing = in_flight_;
  standing.balances = holdings_->total();
  standing.available = std::max(Amount{}, (standing.balances + standing.change_in_flight).room);
  return standing;
}

Result<> Engine::open(wallet::Host& host) {
  host_ = &host;
  viewing_key_ = notes::viewing_key(host.key());
  return holdings_.emplace(host.store()).load().map([&](const std::vector<Piece>& pieces) {
    for (const Piece& piece : pieces) planner_.add(piece);
  });
}

Result<> Engine::check(const wallet::SealView& head, const notes::Member& self,
                       const wallet::Request& request) const {
  if (!request.details.empty()) return fail("bad_request", "the pool's requests have no details");
  // The relation has more operations, but the wallet keeps no lines for them to act on.
  PLEDGER_TRY(parse_operation(to_string(from_wallet(request).operation)));
  return check_request(head.registry(), self.id, from_wallet(request));
}

void Engine::on_entered(const wallet::RecordView& record) {
  if (record->state().is_held) return;
  Judged& judged = requests_[record->ticket()] = {record, from_wallet(record->request())};
  if (judged_under_) {
    admit(judged);
  } else if (host_->follower().has_applied_head()) {
    readmit_if_needed();
  }
}

void Engine::on_settled(const wallet::Record& record) {
  const auto settled = requests_.extract(record.ticket());
  if (settled) set_covered(settled.mapped(), false);
}

std::optional<Outcome> Engine::obstacle(const Judged& judged, const Balances& balances) const {
  if (const auto ruling = judged.record->saved.ruling) return from_wallet(*ruling);
  const Request& request = judged.request;
  const wallet::Follower& follower = host_->follower();
  const bool frozen = pool::state_of(*follower.head())->terms().frozen;
  if (const auto barred = bar(frozen, *follower.self(), request.operation)) return barred;
  return shortfall(balances, request.operation, request.amount);
}

void Engine::set_covered(const Judged& judged, bool is_covered) {
  const wallet::Ticket ticket = judged.record->ticket();
  if (is_covered ? !covered_.insert(ticket).second : covered_.erase(ticket) == 0) return;
  const Amount amount = is_covered ? judged.request.amount : -judged.request.amount;
  in_flight_.change_in_flight += change_for_sender(judged.request.operation, amount);
  in_flight_.in_flight += amount;
}

void Engine::admit(Judged& judged) {
  judged.reason = obstacle(judged, planner_.projected());
  set_covered(judged, !judged.reason);
  const wallet::Record::Saved& saved = judged.record->saved;
  const wallet::plan::Want want{
      .ticket = saved.ticket,
      .operation = judged.request.operation,
      .amount = judged.request.amount,
      .to = judged.request.to,
      .lane = saved.file != 0 ? saved.file : std::hash<std::string>{}(saved.state.clerk),
      .in_file = saved.file != 0};
  judged.reason ? planner_.refuse(want) : planner_.admit(want);
}

void Engine::readmit_if_needed() {
  if (judged_under_) return;
  drop_planned();
  judged_under_ = pool::state_of(*host_->follower().head());
  planner_.withdraw_waiting();
  for (auto& [ticket, judged] : requests_) {
    if (!judged.has_job) admit(judged);
  }
}

void Engine::plan() {
  const Instant now = host_->loop().now();
  if (const Duration gathering = planner_.time_to_gather(now); gathering > Duration{}) {
    return host_->loop().after(gathering, lifetime_.guard([this] { host_->wake(); }));
  }
  take(planner_.plan(now));
  if (std::exchange(is_time_to_tidy_, false)) take(planner_.tidy(now));
  tidy_later();
}

void Engine::take(std::vector<Job> jobs) {
  for (Job& job : jobs) {
    for (const wallet::Ticket ticket : job.tickets) requests_.at(ticket).has_job = true;
    job.can_wait ? planned_.push_back(std::move(job)) : planned_.push_front(std::move(job));
  }
}

void Engine::drop_planned() {
  for (const Job& job : std::exchange(planned_, {})) {
    planner_.on_proved(job.can_wait);
    release(job);
  }
}

void Engine::tidy_later() {
  const auto about = planner_.time_to_tidy(judged_under_->registry().members().size());
  if (!about || std::exchange(will_tidy_, true)) return;
  // At random, so that a merge does not say when its pieces came.
  const Duration delay = *about / 2 + Duration(crypto::random_below(about->count()));
  host_->loop().after(delay, lifetime_.guard([this] {
    will_tidy_ = false;
    is_time_to_tidy_ = true;
    host_->wake();
  }));
}

std::optional<wallet::Draft> Engine::next(const wallet::SealView& head) {
  readmit_if_needed();
  plan();
  if (planned_.empty()) return std::nullopt;
  wallet::Draft draft{planned_.front().id};
  const Job& job = (started_[draft.id] = {std::move(planned_.front())}).job;
  planned_.pop_front();
  planner_.on_proved(job.can_wait);
  Plan plan{.anchor = head.anchor(), .outputs = job.outputs};
  for (const wallet::Ticket ticket : job.tickets) {
    const Judged& judged = requests_.at(ticket);
    plan.decisions.push_back({judged.request, judged.reason.value_or(Outcome::committed)});
    draft.items.push_back({judged.record, to_wallet(plan.decisions.back().outcome)});
  }
  for (const Piece& piece : job.inputs) {
    plan.inputs.push_back(holdings_->input(piece.id, host_->follower()));
  }
  draft.build = [state = pool::state_of(head), key = host_->key(), plan = std::move(plan)] {
    return build(state, key, plan).map([](Built&& built) {
      return wallet::Built{std::move(built.statement), std::move(built.witness)};
    });
  };
  if (!job.refuses) return draft;
  host_->confirm(lifetime_.guard([this, id = draft.id] {
    if (started_.contains(id)) started_.at(id).has_synced = true;
    host_->wake();
  }));
  return draft;
}

// A refusal holds when the sealed balances lack the amount, and no earlier request that is still in
// flight could change that. Receipts do not count: they run ahead of the feed, and could add a draw
// but miss the grant before it. While only requests in flight stand in its way, it waits for them.
Engine::Review Engine::review(wallet::Draft::Id draft) {
  const auto& [job, has_synced] = started_.at(draft);
  if (!job.refuses) return Review::send;
  if (!has_synced) return Review::wait;
  readmit_if_needed();
  Review review = Review::send;
  for (const wallet::Ticket ticket : job.tickets) {
    const Judged& judged = requests_.at(ticket);
    const auto now = obstacle(judged, holdings_->total());
    const auto later = obstacle(judged, planner_.projected());
    if (now != judged.reason && later != judged.reason) return Review::drop;
    const bool has_covered_before = !covered_.empty() && *covered_.begin() < ticket;
    if (now != judged.reason || (!later && has_covered_before)) review = Review::wait;
  }
  return review;
}

void Engine::release(const Job& job) {
  planner_.abandon(job);
  if (!job.refuses) judged_under_ = nullptr;
  for (const wallet::Ticket ticket : job.tickets) {
    Judged& judged = requests_.at(ticket);
    judged.has_job = false;
    // A dropped refusal goes behind the requests that now cover it.
    if (judged_under_) admit(judged);
  }
}

void Engine::on_dropped(wallet::Draft::Id draft) { release(started_.extract(draft).mapped().job); }

void Engine::on_seal(const wallet::SealView& seal) {
  if (judged_under_ != pool::state_of(seal)) judged_under_ = nullptr;
}

std::optional<std::vector<wallet::Line>> Engine::read(const wallet::SealView& seal,
                                                      const wallet::Finding& finding,
                                                      std::optional<wallet::Draft::Id> draft) {
  wallet::Follower& follower = host_->follower();
  const MemberId self = follower.self()->id;
  const auto effects =
      finding.sender == self
          ? read_own(*pool::state_of(seal), viewing_key_, self, *finding.scan, *finding.detail)
          : read_received(*pool::state_of(seal), viewing_key_, self, finding.sender, *finding.scan);
  if (!effects) return std::nullopt;
  if (draft) {
    planner_.finish(started_.extract(*draft).mapped().job);
  } else if (!effects->spent.empty() || !effects->decisions.empty()) {
    // Another copy's transaction may take pieces and requests that this one was counting on.
    judged_under_ = nullptr;
    drop_planned();
  }
  for (const notes::PieceId& id : effects->spent) {
    const auto piece = holdings_->spend(id, follower);
    if (piece && !draft) planner_.remove(*piece);
  }
  for (const Piece& piece : holdings_->add(finding.position, effects->notes, follower)) {
    planner_.add(piece);
  }
  return lines_of(*effects);
}

}  // namespace pledger::pool
