#include "contracts/pool/wallet/engine.h"

#include "contracts/pool/wallet/state_of.h"
#include "crypto/random.h"

namespace pledger::pool {

using plan::Job;
using plan::Piece;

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
  const auto& [change, amounts] = planner().totals();
  const Balances& sealed = holdings_->total();
  const auto in_flight = std::min<plan::Sums::Cents>(amounts, notes::kMaxAmount.cents);
  return {.balances = sealed,
          .change_in_flight = change.balances(),
          .in_flight = {int64_t(in_flight)},
          .available = sealed.room + change.balances().room};
}

// Tells it first of any change in the pool's terms.
plan::Planner& Engine::planner() const {
  const wallet::Follower& follower = host_->follower();
  const State::Ptr& state = state_of(*follower.head());
  if (follower.self() != nullptr && std::exchange(judged_under_, state) != state) {
    planner_.set_bar([frozen = state->terms().frozen, self = *follower.self()](
                         Operation operation) { return bar(frozen, self, operation); });
  }
  return planner_;
}

Result<> Engine::open(wallet::Host& host) {
  host_ = &host;
  viewing_key_ = notes::viewing_key(host.key());
  tidy_later();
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
  const auto& [ticket, file, state, ruling] = record->saved;
  records_[ticket] = record;
  planner_.enter({.ticket = ticket,
                  .request = from_wallet(state.request),
                  .lane = file != 0 ? file : std::hash<std::string>{}(state.clerk),
                  .in_file = file != 0,
                  .is_held = state.is_held,
                  .ruling = ruling ? std::optional(from_wallet(*ruling)) : std::nullopt});
}

void Engine::on_settled(const wallet::Record& record) {
  planner_.settle(record.ticket());
  records_.erase(record.ticket());
}

std::optional<wallet::Draft> Engine::next(const wallet::SealView& head) {
  std::optional<Job> job = planner().next(head.registry());
  if (!job && std::exchange(is_time_to_tidy_, false) && !host_->is_ledger_busy()) {
    job = planner_.tidy(crypto::random<uint64_t>());
  }
  save_rulings();
  if (!job) return std::nullopt;
  host_->confirm(lifetime_.guard([this, mark = planner_.mark()] {
    planner_.on_confirmed(mark);
    host_->wake();
  }));
  return draft_of(*job, head);
}

// Only a file's order depends on them.
void Engine::save_rulings() {
  for (const auto& [ticket, outcome] : planner_.take_rulings()) {
    const wallet::Record& record = *records_.at(ticket);
    if (record.saved.file != 0 && !record.state().outcome) host_->rule(record, to_wallet(outcome));
  }
}

wallet::Draft Engine::draft_of(const Job& job, const wallet::SealView& head) const {
  wallet::Draft draft{.id = job.id, .is_full = job.is_full};
  Plan plan{.anchor = head.anchor(), .outputs = job.outputs};
  for (const auto& [ticket, outcome] : job.items) {
    const wallet::RecordView& record = records_.at(ticket);
    plan.decisions.push_back({from_wallet(record->request()), outcome});
    draft.items.push_back({record, to_wallet(outcome)});
  }
  for (const Piece& piece : job.inputs) {
    plan.inputs.push_back(holdings_->input(piece.id, host_->follower()));
  }
  draft.build = [state = state_of(head), key = host_->key(), plan = std::move(plan)] {
    return build(state, key, plan).map([](Built&& built) {
      return wallet::Built{std::move(built.statement), std::move(built.witness)};
    });
  };
  return draft;
}

void Engine::tidy_later() {
  const Duration pause(crypto::random_below(2 * plan::kTidyPause.count()));
  host_->loop().after(pause, lifetime_.guard([this] {
    is_time_to_tidy_ = true;
    host_->wake();
    tidy_later();
  }));
}

Engine::Review Engine::review(wallet::Draft::Id draft) {
  const plan::Planner::Review review = planner().review(draft);
  if (review == plan::Planner::Review::wait) return Review::wait;
  return review == plan::Planner::Review::send ? Review::send : Review::drop;
}

void Engine::on_dropped(wallet::Draft::Id draft) { planner_.fail(draft); }

std::optional<std::vector<wallet::Line>> Engine::read(const wallet::SealView& seal,
                                                      const wallet::Finding& finding,
                                                      std::optional<wallet::Draft::Id> draft) {
  wallet::Follower& follower = host_->follower();
  const MemberId self = follower.self()->id;
  const auto effects =
      finding.sender == self
          ? read_own(*state_of(seal), viewing_key_, self, *finding.scan, *finding.detail)
          : read_received(*state_of(seal), viewing_key_, self, finding.sender, *finding.scan);
  if (!effects) return std::nullopt;
  if (draft) planner_.finish(*draft);
  for (const notes::PieceId& id : effects->spent) {
    if (const auto piece = holdings_->spend(id, follower)) planner_.remove(*piece);
  }
  for (const Piece& piece : holdings_->add(finding.position, effects->notes, follower)) {
    planner_.add(piece);
  }
  return lines_of(*effects);
}

}  // namespace pledger::pool
