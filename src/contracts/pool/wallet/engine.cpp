#include "contracts/pool/wallet/engine.h"

#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/line_rules.h"
#include "contracts/pool/wallet/state_of.h"
#include "contracts/pool/wallet/upgrade/lines_upgrade.h"

namespace pledger::pool {

using plan::Piece;

namespace {

Amount in_range(judging::Cents cents) {
  return {int64_t(std::clamp<judging::Cents>(cents, 0, notes::kMaxAmount.cents))};
}

}  // namespace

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
  const auto [change, amounts] = judge_.totals();
  const Balances& sealed = holdings_->total();
  const Balances reserve = book().reserve();
  return {.balances = sealed,
          .in_flight = in_range(amounts),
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
    case Counter::is_open:
    case Counter::was_open: {
      CreditLine line = book().borrowed_from(MemberId(counter.of));
      if (counter.kind == Counter::was_open) line = line.without_expiry();
      const auto due = line.latest_due(lending_->now_ms());
      return due ? judging::open_through(*due) : 0;
    }
    case Counter::steady:
      return lending_->loans_of({true, MemberId(counter.of)}) ? 1 : 0;
    case Counter::window:
      return windows_->next_turn(MemberId(counter.of / kWindowChains), counter.of % kWindowChains);
    case Counter::pen:
      return windows_->holds_the_pen(MemberId(counter.of)) ? 1 : 0;
    case Counter::serial:
      if (lending_->states_shares()) return -1;  // So that no job outlasts the switch with one.
      return old_numbers_->first_free(
          Serial{MemberId(counter.of), lending_->next_serial(MemberId(counter.of))});
    case Counter::stamp:
      return old_numbers_->first_free(
          Stamp{MemberId(counter.of), stamps_->next_number(MemberId(counter.of))});
    case Counter::refusal:
      return refusal_keys_->next_number(MemberId(counter.of));
    case Counter::other_cash:
      return in_range(sealed({Counter::cash}) - returned_cash_->total().cents).cents;
    case Counter::all_returned:
      return returned_cash_->total().cents;
    case Counter::undipped:
      return 1;
    case Counter::is_drawn:
      return 0;
    case Counter::is_repeated:
      return replay_->is_repeated(counter.of) ? 1 : 0;
    case Counter::was_drawn:
      return returned_cash_->drawn_for(counter.of).cents;
    case Counter::returned_cash:
    case Counter::was_returned:
      return returned_cash_->left_for(counter.of).cents;
    default:
      return value_in(book(), counter).cents;
  }
}

Result<> Engine::open(wallet::Host& host) {
  host_ = &host;
  old_numbers_.emplace(host);
  PLEDGER_TRY(open_.emplace(host, judge_, planner_).load());
  planner_.set_mail(mail_.emplace(host, judge_, *open_));
  giving_way_.emplace(host, planner_.in_flight());
  viewing_key_ = notes::viewing_key(host.key());
  tidy_later();
  PLEDGER_TRY(book_.emplace(host.store()).load());
  PLEDGER_TRY(lending_.emplace(host, *book_).load());
  PLEDGER_TRY(windows_.emplace(host.store()).load());
  completing_.emplace(judge_, *open_, *lending_, *windows_);
  planner_.set_completer(cancellations_.emplace(host, judge_, *open_, *completing_));
  PLEDGER_TRY(listening_.emplace(host.store()).load());
  replay_.emplace(PoolReplay::Parts{host, *this, *open_, planner_, *listening_, *lending_,
                                    std::bind_front(&Engine::book, this),
                                    std::bind_front(&Engine::sealed, this)});
  PLEDGER_TRY(late_acceptances_.emplace(host, *book_).load());
  if (!book_->has_begun()) {
    PLEDGER_TRY(
        read_old_dealings(host.store()).map([&](auto read) { old_dealings_ = std::move(read); }));
  }
  PLEDGER_TRY(other_copies_.emplace(host).load());
  PLEDGER_TRY(stamps_.emplace(host.store()).load());
  PLEDGER_TRY(refusal_keys_.emplace(host.store()).load());
  planner_.set_listeners(listening_->listeners());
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
  PLEDGER_TRY(check_request(head.registry(), self.id, is_wire(asked) ? as_one_sum(asked) : asked));
  if (asked.is_about_loans()) PLEDGER_TRY(lending_->check(head, asked));
  return is_answer(from_wallet(request.operation)) ? check_answer(book(), request) : Result<>();
}

void Engine::on_entered(const wallet::RecordView& record) {
  replay_->on_entered(*record);
  if (!record->is_from_earlier_run && !lending_->states_shares())
    lending_->stated_principal().on_entered(*record);
  // A job whose receipt was false would otherwise be proved again without the new ruling.
  if (const auto rank = record->saved.rank; rank && record->saved.ruling && !record->has_attempt)
    planner_.forget_job_of(*rank);
  open_->on_entered(record);
}

void Engine::on_settled(const wallet::RequestRecord& record) {
  if (record.saved.rank) giving_way_->on_settled(*record.saved.rank);
  open_->on_settled(record);
  replay_->on_settled(record);
}

// The lines must have begun, or the next start would read them from the history as well.
Result<> Engine::forget_feed() {
  PLEDGER_TRY(current_book().erase_saved());
  PLEDGER_TRY(returned_cash_->erase_saved());
  PLEDGER_TRY(lending_->erase_saved());
  PLEDGER_TRY(stamps_->erase_saved());
  PLEDGER_TRY(refusal_keys_->erase_saved());
  PLEDGER_TRY(windows_->erase_saved());
  PLEDGER_TRY(listening_->erase_saved());
  PLEDGER_TRY(open_->uploads().forget_positions());
  return holdings_->erase_saved();
}

Amount Engine::stake(const wallet::Request& request) const {
  const Operation operation = from_wallet(request.operation);
  // Terms hold for limits that are yet to be granted, so like a correction they are above any sum.
  // So is whatever changes a loan with no wire.
  const Details details = unpack_details(request.details).value_or(Details{});
  if (is_correction(operation) || operation == Operation::terms || details.cause != Cause::wire ||
      details.is_opening || operation == Operation::write_off) {
    return notes::kMaxAmount + Amount{1};
  }
  if (operation == Operation::pay) return whole_sum_of(from_wallet(request));
  if (!is_switch(operation) || !request.to) return request.amount;
  const CreditLine line = book().lent_to(*request.to);
  // A resumption opens whatever the grants ahead of it add. A stop must not wait for their sake.
  const judging::Cents coming = operation == Operation::resume ? open_->granting(*request.to) : 0;
  return std::max(in_range(line.limit.cents + coming), line.paid_out);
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

}  // namespace pledger::pool
