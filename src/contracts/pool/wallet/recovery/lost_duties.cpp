#include "contracts/pool/wallet/recovery/lost_duties.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "contracts/pool/rules/credit.h"

namespace pledger::pool {
namespace {

Result<> unless_gone(bool is_due) {
  return is_due ? Result<>() : fail("conflict", "the ledger no longer calls for this");
}

}  // namespace

bool is_named_as_a_duty(const wallet::Request& request) {
  switch (from_wallet(request.operation)) {
    case Operation::refund:
    case Operation::return_release:
      return true;
    case Operation::repay: {
      const std::optional<Place> payback = payback_of_repayment(request.ref);
      return payback ? request.ref == ref_of_repayment(*payback)
                     : payback_of_redraw(request.ref).has_value();
    }
    case Operation::draw:
      return payback_of_redraw(request.ref).has_value();
    case Operation::release:
      return is_ref_of_due_release(request.ref);
    case Operation::pay:
    case Operation::reverse:
      return is_ref_of_credit(request.ref);
    default:
      return false;
  }
}

std::optional<Place> payback_behind(const wallet::Request& request) {
  switch (from_wallet(request.operation)) {
    case Operation::repay:
      if (const auto payback = payback_of_repayment(request.ref)) return payback;
      [[fallthrough]];
    case Operation::draw:
      return payback_of_redraw(request.ref);
    case Operation::refund:
      return parse_place(request.ref);
    default:
      return std::nullopt;
  }
}

Result<wallet::Request> LostDuties::restate(const wallet::Request& duty,
                                            ledger::Position was_at) const {
  const Operation operation = from_wallet(duty.operation);
  const auto is_reversal = [](const wallet::TransferSpot&, const wallet::Transfer& lost) {
    return lost.operation == to_wallet(Operation::reverse);
  };
  // A draw names no bank, and so has not waited for its turn.
  if (operation == Operation::draw && std::ranges::any_of(book.lines(), [&](const auto& line) {
        return transfers.awaits(line.first.lender, was_at, is_reversal);
      })) {
    return fail(wallet::LostTransfers::kAwaited, "the payback has yet to be reversed again");
  }
  wallet::Request anew = duty;
  PLEDGER_TRY(new_ref_of(duty).map([&](std::string&& ref) { anew.ref = std::move(ref); }));
  // A clerk's release may have overtaken it, and left less of the cut. While the wallet is patient,
  // all the cuts before it are back.
  if (was_at == 0 || !is_named_after_an_open_cut(duty)) PLEDGER_TRY(fit_to_its_cause(anew));
  if (anew.ref == duty.ref) return anew;
  // A repayment that has been withdrawn stays so, since a refund may count on its cash.
  const auto rival = host.find_record(anew.operation, anew.ref);
  PLEDGER_TRY(rival);
  const bool is_free = !*rival || (operation != Operation::repay &&
                                   (*rival)->state().outcome > wallet::Outcome::committed);
  return unless_gone(is_free).map([&] { return anew; });
}

// A release may be named after the release before it, which is no transfer of another member's.
Result<std::string> LostDuties::new_ref_of(const wallet::Request& duty) const {
  if (duty.operation == to_wallet(Operation::release))
    return book.borrowed_from(*duty.to).ref_of_due_release();
  std::vector<std::string> words = absl::StrSplit(duty.ref, ' ');
  for (std::string& word : words) {
    const std::optional<Place> was = parse_place(word);
    if (!was) continue;
    const auto now = transfers.find({was->position, was->index});
    PLEDGER_TRY(now);
    word = to_string(Place{now->position, now->index});
  }
  return absl::StrJoin(words, " ");
}

// Whether it is the release of a cut that is on the ledger, and has had no release in its name.
bool LostDuties::is_named_after_an_open_cut(const wallet::Request& duty) const {
  if (duty.operation != to_wallet(Operation::release)) return false;
  const Place was = parse_place(duty.ref.substr(duty.ref.find(' ') + 1)).value();
  const auto now = transfers.find({was.position, was.index});
  return now && book.borrowed_from(*duty.to).cut_since == Place{now->position, now->index};
}

Result<> LostDuties::fit_to_its_cause(wallet::Request& duty) const {
  switch (from_wallet(duty.operation)) {
    case Operation::release:
      return unless_gone(duty.amount <= book.borrowed_from(*duty.to).cut);
    case Operation::draw:  // It may have come after the refund, which had found other cash.
      return unless_gone(book.reversals().contains(payback_behind(duty).value()));
    case Operation::refund: {
      const auto reversal = book.reversals().find(payback_behind(duty).value());
      return unless_gone(reversal != book.reversals().end() && !reversal->second.is_refunded);
    }
    case Operation::pay:
    case Operation::reverse:
      return fit_to_its_credit(duty);
    default:
      return {};
  }
}

// Its details name the loan, or the payback that it reverses.
Result<> LostDuties::fit_to_its_credit(wallet::Request& duty) const {
  const auto loans = lending.loans_of({true, *duty.to});
  if (!loans) return fail(wallet::LostTransfers::kAwaited, loans.error().message);
  const bool is_payback = duty.operation == to_wallet(Operation::pay);
  for (const auto& [id, due] : (*loans)->due_credits().all()) {
    if (due.borrower != duty.to || due.settlement.principal != duty.amount) continue;
    const Bytes details = pack(is_payback ? Details{.loan = id} : Details{.payback = id});
    const bool is_it = is_payback ? due.ref_to_reverse.empty() &&
                                        credit_spent_by(duty.ref, details) == due.settlement.kind
                                  : due.ref_to_reverse == duty.ref;
    if (!is_it) continue;
    duty.details = details;
    return {};
  }
  return unless_gone(false);
}

}  // namespace pledger::pool
