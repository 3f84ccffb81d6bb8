#include "contracts/pool/wallet/recovery/pool_replay.h"
#include "contracts/pool/rules/credit.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/line_rules.h"
#include "contracts/pool/wallet/recovery/lost_duties.h"
#include "contracts/pool/wallet/state_of.h"
#include "wallet/recovery/request_replay.h"

namespace pledger::pool {
namespace {

Result<Place> new_id_of(const Place& payment, const wallet::LostTransfers& transfers) {
  return transfers.find({payment.position, payment.index})
      .map([](wallet::LostTransfers::Spot spot) { return Place{spot.position, spot.index}; });
}

// The waterfall would not give the same shares to a payback that had committed out of turn. If one
// of its loans is gone for good, it has to.
Result<> give_new_ids(std::vector<Share>& shares, const wallet::LostTransfers& transfers) {
  bool has_all = true;
  for (Share& share : shares) {
    const Result<Place> id = new_id_of(share.loan, transfers);
    if (!id && id.error().code == wallet::LostTransfers::kAwaited) return fail(id.error());
    has_all &= id.has_value();
    share.loan = id.value_or(share.loan);
  }
  if (!has_all) shares.clear();
  return {};
}

// Of the first of the member's paybacks that were there.
ledger::Position new_position_of(ledger::Position was_at, const wallet::Host& host) {
  ledger::Position first = UINT64_MAX;
  for (const auto& [number, loss] : host.replay().losses().all()) {
    const wallet::Request& lost = loss.state.request;
    if (loss.kind != wallet::Loss::Kind::answer || loss.state.position != was_at ||
        lost.operation != to_wallet(Operation::pay)) {
      continue;
    }
    const wallet::RecordView now = host.find_record(lost.operation, lost.ref).value_or(nullptr);
    if (now && now->state().outcome) first = std::min(first, now->state().position);
  }
  return first != UINT64_MAX ? first : was_at;
}

}  // namespace

// Another copy's entries name no clerk, so its duties are known by their references.
// A payment that was sent back must go back again even if the line would take it now, since its
// payer may have tried another bank. So the wallet's returns and cancellations count as a clerk's.
bool PoolReplay::is_duty(const wallet::RequestState& state) const {
  const Operation operation = from_wallet(state.request.operation);
  if (operation == Operation::refund || operation == Operation::return_release) return true;
  return (state.clerk.empty() || state.clerk == wallet::kWalletsOwnName) &&
         is_named_as_a_duty(state.request);
}

// A payment that was accepted too late, and so cancelled, is simply returned the next time.
wallet::Transfer PoolReplay::lasting_form(const wallet::Transfer& transfer,
                                          const std::string& about) const {
  const Operation operation = from_wallet(transfer.operation);
  const bool has_id = names_a_payment(operation) || operation == Operation::refund ||
                      operation == Operation::return_release || is_ref_of_credit(transfer.ref) ||
                      (operation == Operation::release && is_ref_of_due_release(transfer.ref));
  wallet::Transfer lasting = transfer;
  if (has_id) lasting.ref = about;
  if (operation == Operation::cancel) lasting.operation = to_wallet(Operation::return_payment);
  return lasting;
}

// The loan that a payment between banks names was its receiver's own payment. An exporter answers
// no payback, so only its sum matters there.
wallet::Transfer PoolReplay::with_old_ids(const wallet::Transfer& arrived,
                                          const wallet::Transfer& lost,
                                          const wallet::Losses& losses) const {
  if (arrived.operation != to_wallet(Operation::pay)) return arrived;
  if (parts_.host.follower().self()->role != notes::Role::bank) return lost;
  Details details = unpack_details(arrived.details).value();
  const std::optional<Place> old_id = unpack_details(lost.details).value().loan;
  if (!details.loan || !old_id || details.loan == old_id) return arrived;
  const auto loan = book().payments().find(*details.loan).value_or(std::nullopt);
  const auto was_that_loan = [&, about = to_string(*old_id)](const auto& numbered) {
    const wallet::Loss& loss = numbered.second;
    return loss.about == about && loss.state.request.ref == loan->ref;
  };
  if (!loan || std::ranges::none_of(losses.all(), was_that_loan)) return arrived;
  details.loan = old_id;
  wallet::Transfer as_then = arrived;
  as_then.details = pack(details);
  return as_then;
}

Result<wallet::Request> PoolReplay::restate(const wallet::RequestState& state,
                                            ledger::Position was_at,
                                            const wallet::LostTransfers& transfers) const {
  const wallet::Request& request = state.request;
  const LedgerRequest asked = from_wallet(request);
  if (awaits_its_line(asked, was_at, transfers) ||
      (!is_duty(state) && awaits_its_cash(asked, was_at, transfers))) {
    return fail(wallet::LostTransfers::kAwaited, "what others had sent before it comes first");
  }
  if (is_duty(state))
    return LostDuties{parts_.host, book(), parts_.lending, transfers}.restate(request, was_at);
  wallet::Request anew = request;
  if (names_a_payment(asked.operation)) {
    const Result<Place> id = new_id_of(parse_place(asked.ref).value(), transfers);
    PLEDGER_TRY(id);
    anew.ref = to_string(*id);
    if (asked.operation == Operation::accept && was_at != wallet::Past::kUnsent &&
        book().payments_to_return().contains(*id)) {
      return fail("conflict", "the payment must go back, and cannot while this is open");
    }
  }
  Details details = unpack_details(request.details).value();
  if (details.loan) {
    const Result<Place> id = new_id_of(*details.loan, transfers);
    PLEDGER_TRY(id);
    details.loan = *id;
  }
  for (Place& loan : details.more_loans)
    PLEDGER_TRY(new_id_of(loan, transfers).map([&](const Place& id) { loan = id; }));
  PLEDGER_TRY(give_new_ids(details.shares, transfers));
  if (details.payback) {
    const auto own = parts_.host.find_record(to_wallet(Operation::pay), asked.ref);
    PLEDGER_TRY(own);
    const auto payback = book().postings().find_payback(
        {true, *asked.to}, *own ? (*own)->state().position : 0, asked.ref);
    PLEDGER_TRY(payback);
    const ledger::Position first_was_at = details.payback->position - details.overtaken_by;
    if (*payback) details.payback = (*payback)->id;
    if (details.overtaken_by != 0) {
      details.overtaken_by =
          details.payback->position -
          std::min(details.payback->position, new_position_of(first_was_at, parts_.host));
    }
  }
  anew.details = pack(details);
  return anew;
}

// With no value date, money counts as moved on the day of its seal.
void PoolReplay::backdate(wallet::Request& request, uint64_t unix_time_ms) const {
  const Operation operation = from_wallet(request.operation);
  const wallet::SealView& head = *parts_.host.follower().head();
  Details details = unpack_details(request.details).value();
  if (spends_a_credit(from_wallet(request))) return;  // Nobody wired it.
  if (details.value_date || !check_has_loans(state_of(head)->format())) return;
  std::optional<LineTerms> terms;
  if (operation == Operation::accept) {
    const Payment payment = received_payment(book(), request.ref).value_or(Payment());
    terms = unpack_details(payment.details).value().terms;
  } else if (operation == Operation::pay && sealed({judging::Counter::is_bank, *request.to}) == 0) {
    terms = book().lent_to(*request.to).terms;
  } else {
    return;
  }
  const UtcOffset offset = terms.value_or(LineTerms()).offset;
  details.value_date = date_at(unix_time_ms, offset);
  if (details.value_date < date_at(parts_.lending.now_ms(), offset))
    request.details = pack(details);
}

// The mark takes a payment past its line's expiry. It states the due date that the tenor gave it.
void PoolReplay::mark_as_asked_again(wallet::Request& request, uint64_t unix_time_ms) const {
  if (request.operation != to_wallet(Operation::pay) ||
      sealed({judging::Counter::is_bank, *request.to}) == 0 ||
      !check_has_loans(state_of(*parts_.host.follower().head())->format())) {
    return;
  }
  Details details = unpack_details(request.details).value();
  const LineTerms terms = book().borrowed_from(*request.to).terms.value_or(LineTerms());
  if (details.is_asked_again || terms.has_expired(unix_time_ms)) return;
  details.is_asked_again = true;
  if (!details.due && terms.latest_due(unix_time_ms) != terms.latest_due(parts_.lending.now_ms()))
    details.due = terms.latest_due(unix_time_ms);
  request.details = pack(details);
}

std::optional<wallet::Operation> PoolReplay::setting_changed_by(
    const wallet::Request& request) const {
  const Operation operation = from_wallet(request.operation);
  if (is_switch(operation)) return to_wallet(Operation::stop);
  return operation == Operation::terms ? std::optional(request.operation) : std::nullopt;
}

// A wallet works out a due release only when it has none left to ask for again. In its lasting form
// such a release has no reference.
bool PoolReplay::overrules(const wallet::Transfer& arrived, const wallet::Transfer& lost) const {
  if (const auto setting = setting_changed_by({arrived.operation}))
    return setting == setting_changed_by({lost.operation});
  return std::ranges::all_of(std::array{&arrived, &lost}, [](const wallet::Transfer* one) {
    return one->operation == to_wallet(Operation::release) && one->ref.empty();
  });
}

// Only its payer's word says that a payment had come before its line expired.
bool PoolReplay::may_have_been_answered(const wallet::Request& request,
                                        ledger::Position blind_end) const {
  if (!answers_a_payment(from_wallet(request.operation))) return false;
  const Place place = parse_place(request.ref).value();
  if (place.position < blind_end) return true;
  if (ledger::epoch_start_of(parts_.host.follower().head()->fields).epoch == 0) return false;
  const Payment payment = book().payments().find(place).value_or(std::nullopt).value_or(Payment());
  const Details details = unpack_details(payment.details).value();
  return details.is_asked_again &&
         (blind_end > 0 || (details.terms && details.terms->has_expired(payment.unix_time_ms)));
}

}  // namespace pledger::pool
