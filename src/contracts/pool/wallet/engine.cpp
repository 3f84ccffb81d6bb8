#include "contracts/pool/wallet/engine.h"

#include "contracts/pool/wallet/line_rules.h"
#include "contracts/pool/wallet/lines_upgrade.h"
#include "contracts/pool/wallet/state_of.h"
#include "contracts/pool/wallet/undoing.h"
#include "crypto/random.h"
#include "notes/earlier_keys.h"
#include "wallet/requests/authorship.h"

namespace pledger::pool {

using plan::Job;
using plan::Piece;
using wallet::Review;

constexpr size_t kMostUnaskedAtOnce = 16 * Slicer::kRows;

Result<Standing> standing_of(const wallet::Wallet& wallet) {
  if (wallet.is_open()) return wallet.contract<Engine>().standing();
  return fail("catching_up", "the wallet is catching up with the ledger; try again in a moment");
}

wallet::Contracts pool_alone(bool share_transactions) {
  wallet::Contracts contracts;
  contracts.push_back(std::make_unique<Engine>(share_transactions));
  return contracts;
}

Standing Engine::standing() const {
  const auto [change, amounts] = planner().totals();
  const Balances& sealed = holdings_->total();
  const Balances reserve = book().reserve();
  const auto in_flight = std::min<plan::Sums::Cents>(amounts, notes::kMaxAmount.cents);
  return {.balances = sealed,
          .change_in_flight = change.balances(),
          .in_flight = {int64_t(in_flight)},
          .available = std::max(Amount{}, sealed.room + change.balances().room - reserve.room),
          .reserve = reserve};
}

// It cannot be made sooner, since a wallet that has just opened may not know who its member is.
LineBook& Engine::current_book() const {
  const wallet::Follower& follower = host_->follower();
  if (!book_->has_begun() && follower.self() != nullptr) {
    book_->begin(follower.self()->id);
    apply_old_dealings(*book_, follower.head()->registry(), std::exchange(old_dealings_, {}));
  }
  return *book_;
}

// Tells it first of any change in the pool's terms.
plan::Planner& Engine::planner() const {
  const wallet::Follower& follower = host_->follower();
  const State::Ptr& state = state_of(*follower.head());
  if (follower.self() != nullptr && std::exchange(judged_under_, state) != state) {
    planner_.set_bar([frozen = state->terms().frozen, self = *follower.self()](
                         Operation operation) { return bar(frozen, self, operation); });
    planner_.set_reserve(book().reserve(), book().excess_room());
  }
  return planner_;
}

Result<> Engine::open(wallet::Host& host) {
  host_ = &host;
  viewing_key_ = notes::viewing_key(host.key());
  tidy_later();
  PLEDGER_TRY(book_.emplace(host.store()).load());
  if (!book_->has_begun()) {
    PLEDGER_TRY(
        read_old_dealings(host.store()).map([&](auto read) { old_dealings_ = std::move(read); }));
  }
  PLEDGER_TRY(pairs_.emplace(host).load());
  PLEDGER_TRY(order_.emplace(host).load());
  PLEDGER_TRY(stop_gate_.emplace(host).load());
  admission_.emplace(host, *book_, *order_, *pairs_, *stop_gate_, planner_,
                     std::bind_front(&Engine::admit, this));
  PLEDGER_TRY(overtakers_.emplace(host.store()).load());
  const auto started = places_.emplace(host.store()).load();
  PLEDGER_TRY(started);
  planner_.resume(*started);
  return holdings_.emplace(host.store()).load().map([&](const std::vector<Piece>& pieces) {
    for (const Piece& piece : pieces) add_note(piece);
  });
}

Result<> Engine::check(const wallet::SealView& head, const notes::Member& self,
                       const wallet::Request& request) const {
  if (!request.details.empty()) return fail("bad_request", "the pool's requests have no details");
  PLEDGER_TRY(check_request(head.registry(), self.id, from_wallet(request)));
  return is_answer(from_wallet(request.operation)) ? check_answer(book(), request) : Result<>();
}

Amount Engine::stake(const wallet::Request& request) const {
  if (!is_switch(from_wallet(request.operation)) || !request.to) return request.amount;
  const CreditLine line = book().lent_to(*request.to);
  return std::max(line.limit, line.paid_out);
}

Amount Engine::left_on_line(MemberId bank) const {
  return std::max(Amount{}, book().borrowed_from(bank).available() - admission_->paying(bank));
}

bool Engine::is_payment_to_a_bank(const wallet::RequestState& state) const {
  return state.request.operation == to_wallet(Operation::pay) &&
         state.outcome == wallet::Outcome::committed &&
         host_->follower().head()->registry().find(*state.request.to)->role == notes::Role::bank;
}

std::optional<Payment> Engine::payment_of(const wallet::RequestState& state) const {
  if (!is_payment_to_a_bank(state)) return std::nullopt;
  return book().payments().find(state.position, state.request.ref).value_or(std::nullopt);
}

std::optional<wallet::Undoing> Engine::undoing_of(const wallet::RequestState& state) const {
  if (!is_pools(state.request.operation) || state.outcome != wallet::Outcome::committed) {
    return std::nullopt;
  }
  if (const auto payment = payment_of(state)) return pool::undoing_of(*payment);
  const LedgerRequest request = from_wallet(state.request);
  if (request.operation == Operation::release) {
    return undoing_of_release(book(), state.position, request.ref);
  }
  if (!is_switch(request.operation)) return std::nullopt;
  // The book knows nothing yet of one that is in no seal.
  const wallet::RecordView unsealed = host_->find_unsealed(state.request.operation, request.ref);
  const bool is_stop = request.operation == Operation::stop;
  const bool holds = (unsealed || book().lent_to(*request.to).is_stopped == is_stop) &&
                     !admission_->is_reversed(request, unsealed ? unsealed->ticket() : 0);
  return holds ? std::nullopt : std::optional(undoing_of_switch(request.operation));
}

// No request is judged before the links are known, and they are saved with it.
Result<> Engine::enter_pairs(const wallet::Wallet& wallet,
                             std::span<const wallet::Request> payments,
                             absl::FunctionRef<Result<>()> enter) {
  unpaired_.emplace();
  Result<> entered = enter();
  const std::vector<wallet::RecordView> fresh = std::exchange(unpaired_, std::nullopt).value();
  pairs_->join(wallet, payments, fresh);
  for (const wallet::RecordView& record : fresh) on_entered(record);
  return entered;
}

Result<std::optional<wallet::Request>> Engine::end_last_attempt(wallet::Wallet& wallet,
                                                                const wallet::Request& next_payment,
                                                                bool may_withdraw) {
  const auto draw = wallet.find(to_wallet(Operation::draw), next_payment.ref);
  auto pay = wallet.find(next_payment.operation, next_payment.ref);
  PLEDGER_TRY(draw);
  PLEDGER_TRY(pay);
  if (!*draw) return std::nullopt;
  const bool has_free_round = !*pay || may_try_again(**pay);
  if (may_withdraw && has_free_round && Pairs::may_await_withdrawal(**draw, *pay)) {
    // It stands for the other copy's payment, so it has no clerk. Pairs withdraws it at once.
    wallet::Order order = wallet::order_of(next_payment, {});
    order.amount = (*draw)->request.amount;
    order.try_again = true;
    PLEDGER_TRY(enter_pairs(wallet, {&next_payment, 1}, [&] { return wallet.enter(order, {}); }));
    pay = wallet.find(next_payment.operation, next_payment.ref);
    PLEDGER_TRY(pay);
  }
  return *pay ? pairs_->half_that_is_ending(**draw, **pay) : std::nullopt;
}

void Engine::on_entered(const wallet::RecordView& record) {
  if (unpaired_) return unpaired_->push_back(record);
  const bool is_payment = record->request().operation == to_wallet(Operation::pay);
  if (is_payment && !records_.contains(record->ticket())) pairs_->follow_pending_draw(*record);
  if (order_->on_entered(*record)) planner_.settle(record->ticket());
  stop_gate_->on_entered(*record);
  // One that the gate holds back may have been drafted, but was not sent.
  const bool is_listed = overtakers_->is_listed(*record) && !stop_gate_->holds_back(*record);
  admission_->on_entered(record, is_listed || stop_gate_->was_sent(record->ticket()));
}

void Engine::admit(const wallet::RecordView& record, bool is_kept_back) {
  const auto& [ticket, file, state, saved_ruling] = record->saved;
  records_[ticket] = record;
  const bool is_put_off = ends_after_its_draw(ticket);
  const std::optional<wallet::Outcome> ruling = is_put_off ? std::nullopt : saved_ruling;
  is_kept_back |= is_put_off;
  // A stop that may have been sent keeps its turn on the line, though it is not planned yet.
  is_kept_back |= !ruling && stop_gate_->was_sent(ticket) && stop_gate_->holds_back(*record);
  const LedgerRequest request = from_wallet(state.request);
  if (request.operation == Operation::release) releases_.insert(ticket);
  const Rank rank = order_->rank_of(ticket);
  const Pairs::Link* link = pairs_->link_of(ticket);
  const bool awaits_draw = link != nullptr && link->stage == Pairs::Stage::drawing;
  const bool is_held = state.is_held || (is_kept_back && (file != 0 || awaits_draw));
  if (file != 0 ? is_held || !state.approver.empty() : is_kept_back && !state.is_held) {
    overtakers_->on_kept_back(rank);
  }
  const bool is_resumed = !host_->ready() && !state.is_held;
  const auto note = request.operation == Operation::return_release
                        ? released_.find(parse_place(request.ref).value().position)
                        : released_.end();
  planner_.enter({.ticket = rank,
                  .request = request,
                  .lane = lane_of(*record).first,
                  .in_file = file != 0,
                  .is_held = is_held,
                  .awaits_line = is_kept_back && !is_held,
                  .ruling = ruling ? std::optional(from_wallet(*ruling)) : std::nullopt,
                  .reserved = reserved_for(*book_, request),
                  .note = note != released_.end() ? std::optional(note->second) : std::nullopt,
                  .cash = admission_->cash_of(ticket),
                  .lead = ruling ? plan::Lead::none : overtakers_->lead_of(*record),
                  .place = is_resumed ? std::optional(places_->of(*record, rank)) : std::nullopt,
                  .payment = payment_with(ticket)});
  if (const auto draw = draw_awaited_by(ticket))
    planner_.set_cash(order_->rank_of(*draw), admission_->cash_of(*draw), payment_with(*draw));
  host_->wake();
}

// Another copy of the wallet could use the payment's reference between two transactions. So a
// payment goes with the draw that was entered for it, unless it still awaits approval.
std::optional<LedgerRequest> Engine::payment_with(wallet::Ticket draw) const {
  if (admission_->cash_of(draw) != plan::Cash::for_payment) return std::nullopt;
  const std::vector<Pairs::Link> links = pairs_->links_to(draw);
  if (!links.back().bank || !records_.contains(links.back().pay)) return std::nullopt;
  const wallet::RequestRecord& pay = *records_.at(links.back().pay);
  const bool is_due = !pay.state().is_held && !pay.state().outcome && !pay.saved.ruling;
  return is_due ? std::optional(from_wallet(pay.request())) : std::nullopt;
}

std::optional<wallet::Ticket> Engine::draw_awaited_by(wallet::Ticket pay) const {
  const Pairs::Link* link = pairs_->link_of(pay);
  // A payment that has been turned down keeps its link as it was.
  const bool is_awaited =
      link != nullptr && link->stage == Pairs::Stage::drawing && records_.contains(link->draw);
  return is_awaited ? std::optional(link->draw) : std::nullopt;
}

// A wallet with no record knows a failed pair of unequal rounds only if its payment did not end
// first. So such a payment that has been turned down is planned once its draw is in a seal.
bool Engine::ends_after_its_draw(wallet::Ticket pay) const {
  const std::optional<wallet::Ticket> draw = draw_awaited_by(pay);
  if (!draw || !pairs_->link_of(pay)->bank || !records_.contains(pay)) return false;
  const wallet::RequestRecord& record = *records_.at(pay);
  return record.saved.ruling && record.request().round != records_.at(*draw)->request().round;
}

// A release may have been entered before the cut that it serves was read.
void Engine::share_reserve() {
  planner_.set_reserve(book_->reserve(), book_->excess_room());
  for (const wallet::Ticket ticket : releases_) {
    planner_.set_reserved(order_->rank_of(ticket),
                          reserved_for(*book_, from_wallet(records_.at(ticket)->request())));
  }
}

// A release that awaits approval does not count, nor a row that may be waiting for one.
bool Engine::is_releasing_to(MemberId bank) const {
  return std::ranges::any_of(releases_, [&](wallet::Ticket ticket) {
    const wallet::RequestRecord& record = *records_.at(ticket);
    return record.request().to == bank && !record.state().is_held &&
           (record.saved.file == 0 || record.has_attempt);
  });
}

void Engine::on_settled(const wallet::RequestRecord& record) {
  const Rank rank = order_->rank_of(record.ticket());
  std::vector<wallet::RecordView> put_off;
  for (const Pairs::Link& link : pairs_->links_to(record.ticket())) {
    if (ends_after_its_draw(link.pay)) put_off.push_back(records_.at(link.pay));
  }
  planner_.settle(rank);
  records_.erase(record.ticket());
  for (const wallet::RecordView& pay : put_off) {
    if (!pay->state().outcome) admit(pay, false);
  }
  releases_.erase(record.ticket());
  overtakers_->on_settled(record.ticket(), rank);
  order_->on_settled(record.ticket());
  places_->on_settled(record.ticket());
  for (const wallet::Ticket stop : stop_gate_->on_settled(record.ticket())) {
    const auto found = records_.find(stop);
    if (found == records_.end()) continue;
    const wallet::RecordView freed = found->second;
    if (!freed->saved.ruling && !freed->state().outcome) admit(freed, false);
  }
  admission_->on_settled(record);
  const std::optional<wallet::Ticket> draw = draw_awaited_by(record.ticket());
  pairs_->on_settled(record.ticket());
  if (const auto job = job_of_payment_.extract(record.ticket())) planner_.forget(job.mapped());
  if (draw)
    planner_.set_cash(order_->rank_of(*draw), admission_->cash_of(*draw), payment_with(*draw));
}

std::optional<wallet::Draft> Engine::next_or_replace(const wallet::SealView& head,
                                                     std::span<const wallet::Draft::Id> young) {
  send_back_recalled();
  admission_->advance();
  withdraw_unpaid_draws();
  const notes::KeyNumber key_number = host_->follower().self()->key_number();
  std::optional<Job> job = planner().renew(holdings_->under_keys_before(key_number));
  if (!job) job = planner_.next(head.registry(), host_->cores(), young);
  if (!job && std::exchange(is_time_to_tidy_, false) && !host_->is_ledger_busy()) {
    job = planner_.tidy(crypto::random<uint64_t>());
  }
  save_rulings();
  save_places();
  if (!job) return std::nullopt;
  for (const plan::JobId replaced : job->replaces) {
    line_checks_.erase(replaced);
    unsent_.erase(replaced);
  }
  std::vector<wallet::Ticket>& tickets = unsent_[job->id];
  for (const Job::Item& item : job->items) tickets.push_back(order_->ticket_at(item.ticket));
  std::ranges::sort(tickets);
  confirm(*job);
  list_overtakers(job->id);
  wallet::Draft draft = draft_of(*job, head);
  stop_gate_->on_drafted(draft);
  return draft;
}

void Engine::list_overtakers(plan::JobId job) {
  const auto leads = planner_.leads_of(job, overtakers_->oldest_kept_back());
  for (const auto& [rank, lead] : leads) overtakers_->on_drafted(*record_at(rank), lead);
  for (const auto& [rank, lead] : leads) {
    std::optional<wallet::Ticket> earlier = admission_->claim_before(order_->ticket_at(rank));
    while (earlier && !overtakers_->is_listed(*records_.at(*earlier))) {
      overtakers_->on_followed(*records_.at(*earlier));
      earlier = admission_->claim_before(*earlier);
    }
  }
}

// Both a refusal and a request that must fit a line are sent only once this has been answered.
void Engine::confirm(const Job& job) {
  const auto check = std::make_shared<LineCheck>();
  for (const auto& [rank, outcome] : job.items) {
    const wallet::Ticket ticket = order_->ticket_at(rank);
    if (outcome == Outcome::committed && admission_->must_fit(ticket)) {
      check->tickets.push_back(ticket);
    }
  }
  if (!check->tickets.empty()) line_checks_[job.id] = check;
  host_->confirm(lifetime_.guard([this, check, mark = planner_.mark()] {
    check->is_confirmed = true;
    planner_.on_confirmed(mark);
    host_->wake();
  }));
}

// One that is in a job is withdrawn at the job's review, unless it has been sent.
void Engine::withdraw_unpaid_draws() {
  save_rulings();  // A refusal that the planner has fixed stands.
  for (const wallet::Ticket ticket : pairs_->unpaid()) {
    const wallet::RecordView draw = records_.at(ticket);
    if (draw->saved.ruling || draw->state().outcome) continue;
    if (!planner_.has_job(order_->rank_of(ticket))) admission_->refuse(draw, Outcome::withdrawn);
  }
}

// Later requests are judged without these, so a file's order and the reserve depend on them.
void Engine::save_rulings() {
  for (const auto& [rank, outcome] : planner_.take_rulings()) {
    const wallet::RequestRecord& record = *record_at(rank);
    if (!record.state().outcome) host_->rule(record, to_wallet(outcome));
  }
}

void Engine::save_places() {
  const auto [places, started] = planner_.take_places();
  for (const auto& [rank, place] : places) {
    if (records_.contains(order_->ticket_at(rank))) places_->save(*record_at(rank), place);
  }
  if (started) places_->save(*started);
}

wallet::Draft Engine::draft_of(const Job& job, const wallet::SealView& head) {
  wallet::Draft draft{.id = job.id, .is_full = job.is_full, .replaces = job.replaces};
  Plan plan{.anchor = head.anchor(), .outputs = job.outputs};
  std::vector<wallet::RecordView> entries;
  for (const auto& [rank, outcome] : job.items) {
    const wallet::RecordView& record = record_at(rank);
    plan.decisions.push_back({from_wallet(record->request()), outcome});
    draft.items.push_back({record, to_wallet(outcome)});
    entries.push_back(record);
    if (std::ranges::count(job.paying, rank) == 0) continue;
    const wallet::RecordView& pay = records_.at(pairs_->links_to(record->ticket()).back().pay);
    job_of_payment_[pay->ticket()] = job.id;
    plan.decisions.push_back({from_wallet(pay->request()), Outcome::committed});
    draft.items.push_back({pay, wallet::Outcome::committed});
    entries.push_back(pay);
  }
  for (const Piece& piece : job.inputs) {
    plan.inputs.push_back(holdings_->input(piece.id, host_->follower()));
  }
  // The follower stops at a seal whose keys it cannot read, so it never becomes the head.
  plan.earlier_keys = earlier_keys_of(head.fields, head.registry(), viewing_key_).value();
  draft.build =
      [state = state_of(head), key = host_->key(), plan = std::move(plan),
       salt = wallet::salt_for(host_->key(), host_->store_id(), head.header.number, entries)] {
        return build(state, key, plan, salt).map([](Unproved&& built) {
          return wallet::Built{std::move(built.statement), std::move(built.witness)};
        });
      };
  return draft;
}

void Engine::tidy_later() {
  const Duration pause(crypto::random_below(2 * plan::kTidyPause.count()));
  host_->loop().after(pause, lifetime_.guard([this] {
    is_time_to_tidy_ = true;
    admission_->recheck_later_claims();
    enter_unasked(kMostUnaskedAtOnce / Slicer::kRows);
    host_->wake();
    tidy_later();
  }));
}

// Only the timer calls this. A prompt answer would let a relay link it to what it answers.
// Each slice works the requests out afresh, since a seal may have come in between.
void Engine::enter_unasked(size_t slices_left) {
  if (!host_->ready() || slices_left == 0) return;
  size_t entered = 0;
  for (const wallet::Request& request :
       unasked_requests(book(), holdings_->total(), kMostUnaskedAtOnce)) {
    if (const wallet::RecordView rival = host_->find_unsealed(request.operation, request.ref)) {
      if (is_answer(from_wallet(request.operation)) &&
          !planner_.has_job(order_->rank_of(rival->ticket()))) {
        admission_->make_way_for_return(rival);
      }
      continue;
    }
    // A clerk's release that is on its way pays the cut off too.
    if (request.operation == to_wallet(Operation::release) && is_releasing_to(*request.to))
      continue;
    // The wallet is full or cannot write, and the next turn of the timer will try again.
    if (!host_->enter_unasked(request)) return;
    if (++entered < Slicer::kRows) continue;
    return host_->store().in_next_slice(
        lifetime_.guard([this, slices_left] { enter_unasked(slices_left - 1); }));
  }
}

Review Engine::review(wallet::Draft::Id draft) {
  using enum StopGate::Stage;
  // First, since the planner may keep the draft waiting for a request that waits for these.
  if (has_recalled(draft)) {
    planner_.forget(draft);
    return Review::drop;
  }
  Review review = planner().review(draft);
  if (stop_gate_->set_stage(draft, review == Review::wait ? held_back : coming)) host_->wake();
  if (review != Review::send) return review;
  review = stop_gate_->let_through(draft) ? review_on_lines(draft) : Review::wait;
  if (review != Review::send) return review;
  stop_gate_->set_stage(draft, sent);
  unsent_.erase(draft);
  return review;
}

// A cut or a payment may have left too little of a line for all the draws that were let through.
bool Engine::has_recalled(wallet::Draft::Id draft) {
  const std::vector<wallet::Ticket>& tickets = unsent_.at(draft);
  admission_->recall_excess(tickets, [this](wallet::Ticket ticket) {
    const auto has_it = [&](const auto& each) {
      return std::ranges::binary_search(each.second, ticket);
    };
    return !records_.at(ticket)->has_attempt || std::ranges::any_of(unsent_, has_it);
  });
  return std::ranges::any_of(
      tickets, [this](wallet::Ticket ticket) { return admission_->recalled().contains(ticket); });
}

// One that is in a job gets here after the job's review.
void Engine::send_back_recalled() {
  if (admission_->recalled().empty()) return;
  save_rulings();  // A refusal that the planner has fixed stands.
  for (const wallet::Ticket ticket : std::set(admission_->recalled())) {
    if (planner_.has_job(order_->rank_of(ticket))) continue;
    overtakers_->on_recalled(ticket);
    admission_->send_back(ticket);
  }
}

// Another copy of the wallet, or the other side, may have changed a line unseen.
Review Engine::review_on_lines(wallet::Draft::Id draft) {
  const auto found = line_checks_.find(draft);
  if (found == line_checks_.end()) return Review::send;
  if (!found->second->is_confirmed) return Review::wait;
  Review review = Review::send;
  for (const wallet::Ticket ticket : found->second->tickets) {
    const std::optional<Outcome> refusal = admission_->refusal_of(ticket);
    if (!refusal) continue;
    planner_.forget(draft);
    admission_->refuse(wallet::RecordView(records_.at(ticket)), *refusal);
    review = Review::drop;
  }
  line_checks_.erase(found);
  return review;
}

void Engine::on_dropped(wallet::Draft::Id draft) {
  line_checks_.erase(draft);
  unsent_.erase(draft);
  stop_gate_->on_gone(draft);
  planner_.fail(draft);
}

std::optional<std::vector<wallet::HistoryLine>> Engine::read(
    const wallet::SealView& seal, const wallet::Finding& finding,
    std::optional<wallet::Draft::Id> draft) {
  const MemberId self = host_->follower().self()->id;
  const auto effects =
      finding.sender == self
          ? read_own(*state_of(seal), *finding.key, self, *finding.scan, *finding.detail)
          : read_itemised(*state_of(seal), *finding.key, self, finding.sender, *finding.scan,
                          finding.detail);
  if (!effects) return std::nullopt;
  if (draft) {
    planner_.finish(*draft);
    stop_gate_->on_gone(*draft);
  }
  std::vector<wallet::HistoryLine> lines = lines_of(*effects);
  LineBook& book = current_book();
  for (const OpeningLine& opening : effects->opened_lines) book.open(opening);
  book.apply({seal.registry(), finding.scan->format, finding.position, seal.header.unix_time_ms},
             lines);
  share_reserve();
  admission_->on_book_changed();
  move_notes(finding.position, *effects);
  return lines;
}

void Engine::move_notes(ledger::Position position, const Effects& effects) {
  wallet::Follower& follower = host_->follower();
  for (const notes::PieceId& id : effects.spent) {
    if (const auto piece = holdings_->spend(id, follower)) planner_.remove(*piece);
    released_.erase(id.position);
  }
  for (const Piece& piece : holdings_->add(position, effects.notes, follower)) add_note(piece);
}

void Engine::add_note(const Piece& piece) {
  planner_.add(piece);
  if (!book_->room_to_return().contains(piece.id.position)) return;
  released_[piece.id.position] = piece;
  planner_.set_aside(piece);
}

}  // namespace pledger::pool
