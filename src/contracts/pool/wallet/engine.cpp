#include "contracts/pool/wallet/engine.h"

#include "contracts/pool/rules/pair.h"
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

namespace {

constexpr size_t kMostUnaskedAtOnce = 16 * Slicer::kRows;
constexpr std::string_view kBusyCoresTable = "busy_cores.1";  // It has one row.

Amount in_range(judging::Cents cents) {
  return {int64_t(std::clamp<judging::Cents>(cents, 0, notes::kMaxAmount.cents))};
}

}  // namespace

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
  const auto [change, amounts] = judge_.totals();
  const Balances& sealed = holdings_->total();
  const Balances reserve = book().reserve();
  const auto in_flight = std::min<Sums::Cents>(amounts, notes::kMaxAmount.cents);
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
    apply_old_dealings(*lending_, follower.head()->registry(), std::exchange(old_dealings_, {}));
  }
  return *book_;
}

judging::Cents Engine::sealed(judging::Counter counter) const {
  using judging::Counter;
  const wallet::Follower& follower = host_->follower();
  switch (counter.kind) {
    case Counter::room:
    case Counter::debt:
    case Counter::cash:
      return Sums::of(holdings_->total() - book().reserve())[counter.kind];
    case Counter::kept_room:
      return (book().reserve().room - book().excess_room()).cents;
    case Counter::kept_cash:
      return book().reserve().cash.cents;
    case Counter::standing:
      if (follower.self() == nullptr) return judging::standing_under(Outcome::suspended);
      return judging::standing_under(
          bar(state_of(*follower.head())->terms().frozen, *follower.self(), Operation::draw));
    case Counter::is_bank: {
      const notes::Member* member = follower.head()->registry().find(MemberId(counter.of));
      return member != nullptr && member->role == notes::Role::bank ? 1 : 0;
    }
    case Counter::is_open: {
      const auto due = book().borrowed_from(MemberId(counter.of)).latest_due(lending_->now_ms());
      return due ? judging::open_through(*due) : 0;
    }
    case Counter::other_cash:
      return in_range(sealed({Counter::cash}) - returned_cash_->total().cents).cents;
    case Counter::returned_cash:
    case Counter::was_returned:
      return returned_cash_->left_for(counter.of).cents;
    default:
      return value_in(book(), counter).cents;
  }
}

Result<> Engine::open(wallet::Host& host) {
  host_ = &host;
  open_.emplace(host, judge_, planner_);
  viewing_key_ = notes::viewing_key(host.key());
  tidy_later();
  PLEDGER_TRY(book_.emplace(host.store()).load());
  PLEDGER_TRY(lending_.emplace(host, *book_).load());
  if (!book_->has_begun()) {
    PLEDGER_TRY(
        read_old_dealings(host.store()).map([&](auto read) { old_dealings_ = std::move(read); }));
  }
  PLEDGER_TRY(returned_cash_.emplace(host).load());
  const auto busy_cores = host.store().get_as<uint32_t>(kBusyCoresTable, {0});
  PLEDGER_TRY(busy_cores);
  planner_.set_most_busy_cores(busy_cores->value_or(0));
  return holdings_.emplace(host.store()).load().map([&](const std::vector<Piece>& pieces) {
    for (const Piece& piece : pieces) add_note(piece);
  });
}

Result<> Engine::check(const wallet::SealView& head, const notes::Member& self,
                       const wallet::Request& request) const {
  const LedgerRequest asked = from_wallet(request);
  PLEDGER_TRY(check_request(head.registry(), self.id, asked));
  if (asked.is_about_loans()) PLEDGER_TRY(lending_->check(head, asked));
  return is_answer(from_wallet(request.operation)) ? check_answer(book(), request) : Result<>();
}

void Engine::on_entered(const wallet::RecordView& record) {
  lending_->on_entered(record);
  open_->on_entered(record);
}

void Engine::on_settled(const wallet::RequestRecord& record) {
  lending_->on_settled(record);
  open_->on_settled(record);
}

std::string Engine::about(const wallet::Request& request) const {
  if (!answers_a_payment(from_wallet(request.operation))) return {};
  return received_payment(book(), request.ref).value_or(Payment()).ref;
}

// The lines must have begun, or the next start would read them from the history as well.
Result<> Engine::forget_feed() {
  PLEDGER_TRY(current_book().erase_saved());
  PLEDGER_TRY(returned_cash_->erase_saved());
  PLEDGER_TRY(lending_->erase_saved());
  return holdings_->erase_saved();
}

Amount Engine::stake(const wallet::Request& request) const {
  const Operation operation = from_wallet(request.operation);
  // Terms hold for limits that are yet to be granted, so like a correction they are above any sum.
  if (is_correction(operation) || operation == Operation::terms)
    return notes::kMaxAmount + Amount{1};
  if (!is_switch(operation) || !request.to) return request.amount;
  const CreditLine line = book().lent_to(*request.to);
  return std::max(line.limit, line.paid_out);
}

// What a bank accepts from another is set off against what it has borrowed there.
Amount Engine::most_on_line(MemberId bank) const {
  if (book().borrowed_from(bank).is_stopped) return {};
  return in_range(sealed({judging::Counter::available, bank}) + open_->accepting(bank));
}

Amount Engine::left_to_pay_back(MemberId exporter) const {
  return in_range(judge_.outlook({judging::Counter::paid_out, exporter}).expected);
}

std::string Engine::name_of(MemberId member) const {
  const notes::Member* found = host_->follower().head()->registry().find(member);
  return found != nullptr ? found->name : "";
}

wallet::RecordView Engine::record_of(const wallet::Request& request) const {
  wallet::RecordView record = host_->find_unsealed(request.operation, request.ref);
  return record && record->request() == request ? record : nullptr;
}

bool Engine::awaits_held_draw(const wallet::RequestState& state) const {
  if (state.outcome || state.is_held || state.request.operation != to_wallet(Operation::pay))
    return false;
  return open_->awaits_held_draw(*record_of(state.request));
}

Result<std::optional<Pair>> Engine::pair_of(const wallet::Request& half) const {
  const bool may_be_half =
      half.operation == to_wallet(Operation::draw) || half.operation == to_wallet(Operation::pay);
  if (!may_be_half) return std::nullopt;
  const wallet::RecordView record = record_of(half);
  if (auto pair = record ? pool::pair_of(*record) : std::nullopt) return pair;
  return saved_pair_of(host_->store(), half);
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
  if (auto corrected = lending_->undoing_of(request)) return corrected;
  if (request.operation == Operation::release) {
    return undoing_of_release(book(), state.position, request.ref);
  }
  if (!is_switch(request.operation)) return std::nullopt;
  // The book knows nothing yet of one that is in no seal.
  const wallet::RecordView unsealed = host_->find_unsealed(state.request.operation, request.ref);
  const bool is_stop = request.operation == Operation::stop;
  const bool holds =
      (unsealed || book().lent_to(*request.to).is_stopped == is_stop) &&
      !open_->has_under_way(is_stop ? Operation::resume : Operation::stop, *request.to,
                            unsealed ? unsealed->saved.rank : std::nullopt);
  return holds ? std::nullopt : std::optional(undoing_of_switch(request.operation));
}

bool Engine::is_used_up(const wallet::RequestState& draw, const wallet::RequestState& pay) const {
  if (draw.outcome != wallet::Outcome::committed || pay.position < draw.position) return false;
  const std::string& ref = pay.request.ref;
  if (returned_cash_->left_for(judging::number_of(ref)) < draw.request.amount) return true;
  const auto repayment = host_->find_record(to_wallet(Operation::repay), ref);
  if (!repayment || !*repayment) return !repayment;
  const wallet::RequestState& repay = (*repayment)->state();
  return repay.outcome == wallet::Outcome::committed && repay.position >= draw.position;
}

// The judge goes by the head's terms, and a proof by the tip's.
bool Engine::drafts_ahead_of_mail() const {
  const wallet::Follower& follower = host_->follower();
  return state_of(*follower.head())->terms() == state_of(*follower.tip())->terms();
}

std::optional<wallet::Draft> Engine::next_or_replace(const wallet::SealView& head,
                                                     std::span<const wallet::Draft::Id> young) {
  if (std::exchange(judged_under_, state_of(head)) != state_of(head)) judge_.on_books_changed();
  planner_.set_anchor(head.anchor());
  planner_.set_reserve(book().reserve().cash);
  planner_.hold_refusals(host_->awaits_mail());
  std::vector<plan::JobId> young_jobs;
  for (const wallet::Draft::Id draft : young) young_jobs.push_back({draft});

  const notes::KeyNumber key_number = host_->follower().self()->key_number();
  std::optional<Job> job = planner_.renew(holdings_->under_keys_before(key_number));
  const size_t notes_kept = plan::notes_for_a_rush(planner_.most_busy_cores());
  if (!job) job = planner_.next(head.registry(), host_->cores(), young_jobs);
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
  open_->save_admissions();  // Turns may have been taken back, though nothing starts.
  if (!job) return std::nullopt;

  host_->confirm(lifetime_.guard([this, id = job->id] {
    judge_.on_confirmed(id);
    host_->wake();
  }));
  return draft_of(*job, head);
}

wallet::Draft Engine::draft_of(const Job& job, const wallet::SealView& head) {
  wallet::Draft draft{.id = job.id.value, .is_full = job.is_full};
  for (const plan::JobId replaced : job.replaces) draft.replaces.push_back(replaced.value);
  Plan plan{.anchor = head.anchor(), .outputs = job.outputs};
  for (const auto& [rank, outcome] : job.items) {
    const wallet::RecordView& record = open_->at(rank);
    plan.decisions.push_back({from_wallet(record->request()), outcome});
    draft.items.push_back({record, to_wallet(outcome)});
    if (!record->second) continue;
    plan.decisions.push_back({from_wallet(record->second->request()), outcome_of_payment(outcome)});
    draft.items.push_back({record->second, to_wallet(outcome)});
  }
  const auto addressed =
      std::ranges::find_if(plan.decisions, [](const Decision& one) { return is_addressed(one); });
  draft.turn =
      host_->take_turn(addressed == plan.decisions.end() ? std::nullopt : addressed->request.to);
  plan.counters = draft.turn.counters;
  std::vector<wallet::RecordView> entries(draft.items.size());
  std::ranges::transform(draft.items, entries.begin(), &wallet::Draft::Item::record);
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

std::vector<wallet::Request> Engine::due_unasked(size_t most) const {
  std::vector due = unasked_requests(book(), holdings_->total(), most);
  lending_->add_unasked(due, holdings_->total() - book().reserve(), most);
  return due;
}

bool Engine::has_duties() const {
  return !due_unasked(1).empty() || lending_->awaits_an_act() ||
         !holdings_->under_keys_before(host_->follower().self()->key_number()).empty();
}

void Engine::tidy_later() {
  const Duration pause(crypto::random_below(2 * plan::kTidyPause.count()));
  host_->loop().after(pause, lifetime_.guard([this] {
    is_time_to_tidy_ = true;
    enter_unasked(kMostUnaskedAtOnce / Slicer::kRows);
    host_->wake();
    tidy_later();
  }));
}

// Only the timer calls this. A prompt answer would let a relay link it to what it answers.
// Each slice works the requests out afresh, since a seal may have come in between.
void Engine::enter_unasked(size_t slices_left) {
  if (!host_->ready() || slices_left == 0) return;
  const auto withdraw = [this](const wallet::RecordView& record) {
    if (!record) return;
    host_->rule(*record, wallet::Outcome::withdrawn);
    on_entered(record);
  };
  size_t entered = 0;
  for (const wallet::Request& request : due_unasked(kMostUnaskedAtOnce)) {
    if (const wallet::RecordView rival = host_->find_unsealed(request.operation, request.ref)) {
      // An answer that awaits approval would keep the wallet from returning the payment.
      if (is_answer(from_wallet(request.operation)) && rival->state().is_held) withdraw(rival);
      continue;
    }
    // A clerk's release that is on its way pays the cut off too.
    if (request.operation == to_wallet(Operation::release) &&
        open_->has_under_way(Operation::release, *request.to))
      continue;
    // The wallet is full or cannot write, and the next turn of the timer will try again.
    if (!host_->enter_unasked(request)) return;
    if (lending_->is_to_be_withdrawn(request))
      withdraw(host_->find_unsealed(request.operation, request.ref));
    if (++entered < Slicer::kRows) continue;
    return host_->store().in_next_slice(
        lifetime_.guard([this, slices_left] { enter_unasked(slices_left - 1); }));
  }
}

Review Engine::review(wallet::Draft::Id draft) { return planner_.review({draft}); }

void Engine::on_dropped(wallet::Draft::Id draft) { planner_.fail({draft}); }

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
  if (draft) finish({*draft});
  remember_pairs(effects->decisions);

  std::vector<wallet::HistoryLine> lines = lines_of(*effects);
  LineBook& book = current_book();
  for (const OpeningLine& opening : effects->opened_lines) book.open(opening);
  lending_->apply(
      {seal.registry(), finding.scan->format, finding.position, seal.header.unix_time_ms}, lines);
  move_notes(finding.position, *effects);
  const Amount free_cash = holdings_->total().cash - book.reserve().cash;
  returned_cash_->apply(lines, free_cash);
  lending_->follow_cash(lines, free_cash - returned_cash_->total());
  judge_.on_books_changed();
  return lines;
}

void Engine::finish(plan::JobId job) {
  for (const auto& [rank, outcome] : judge_.left_short_by(job)) {
    const wallet::RecordView record = open_->at(rank);
    host_->rule(*record, to_wallet(outcome));
    on_entered(record);
  }
  planner_.finish(job);
}

void Engine::remember_pairs(std::span<const Decision> decisions) {
  for (size_t index = 1; index < decisions.size(); ++index) {
    if (!are_halves(decisions[index - 1], decisions[index])) continue;
    const Pair pair{to_wallet(decisions[index - 1].request), to_wallet(decisions[index].request)};
    remember_half(host_->store(), pair.draw, pair);
    remember_half(host_->store(), pair.pay, pair);
  }
}

void Engine::move_notes(ledger::Position position, const Effects& effects) {
  wallet::Follower& follower = host_->follower();
  for (const notes::PieceId& id : effects.spent) {
    if (const auto piece = holdings_->spend(id, follower)) planner_.remove(*piece);
  }
  for (const Piece& piece : holdings_->add(position, effects.notes, follower)) add_note(piece);
}

void Engine::add_note(const Piece& piece) {
  planner_.add(piece);
  if (book_->room_to_return().contains(piece.id.position)) planner_.set_aside(piece);
}

}  // namespace pledger::pool
