#include "contracts/pool/api/loan_requests.h"

#include <fmt/format.h>

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/wallet/state_of.h"
#include "service/api/orders.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::service {
namespace {

using notes::Amount;
using pool::Details;
using pool::Operation;

// Nothing if the call makes a new request.
Result<std::optional<RequestState>> repeated_by(const Context& context,
                                                const wallet::Request& request,
                                                const Retry& retry) {
  return context.wallet.find(request.operation, request.ref).map([&](const auto& state) {
    return retry.starts_afresh(context, state) ? std::nullopt : state;
  });
}

// A payment that a recovery lost came back under a new id, and its old one goes on naming it.
Result<pool::Place> present_id_of(const Context& context, const pool::Place& id) {
  const auto payment = engine_of(context).book().payments().find(id);
  PLEDGER_TRY(payment);
  if (*payment) return id;
  return wallet::LostTransfers::last_known(context.wallet.store(), {id.position, id.index})
      .map([](wallet::TransferSpot spot) { return pool::Place{spot.position, spot.index}; });
}

// A request that a recovery has lost names its loans by their old ids until its turn comes.
Result<> use_ids_of(const Context& context, const Details& before, Details& details) {
  for (const pool::Place& old_id : before.named_loans()) {
    const Result<pool::Place> id = present_id_of(context, old_id);
    PLEDGER_TRY(id);
    if (details.loan == *id) details.loan = old_id;
    std::ranges::replace(details.more_loans, *id, old_id);
  }
  return {};
}

// Whether the payment has this reference. A recovery may have lost it for now.
Result<bool> is_payment_of(const Context& context, notes::MemberId borrower,
                           const std::string& plain_ref, const pool::Place& id) {
  const auto payment = engine_of(context).book().payments().find(id);
  PLEDGER_TRY(payment);
  if (*payment) return notes::plain_ref((*payment)->ref) == plain_ref;
  return engine_of(context).lending().awaits_payment(borrower, id, plain_ref);
}

void take_from_earlier(const wallet::Request& earlier, wallet::Request& request) {
  request.ref = earlier.ref;
  if (request.amount == Amount{}) request.amount = earlier.amount;
  if (!request.to) request.to = earlier.to;
}

// A correction has the reference of the bank's own request.
Result<RequestState> mistake_named(const Context& context, Operation operation, const char* noun,
                                   wallet::Request& correction) {
  const auto found = context.wallet.find(to_wallet(operation), correction.ref);
  PLEDGER_TRY(found);
  if (!*found || (*found)->outcome != wallet::Outcome::committed) {
    return fail("not_found", std::string("no ") + noun + " with this reference has committed");
  }
  take_from_earlier((*found)->request, correction);
  return **found;
}

Result<> name_payback(const Context& context, wallet::Request& reversal, Details& details) {
  const auto state = mistake_named(context, Operation::pay, "payback", reversal);
  PLEDGER_TRY(state);
  const pool::Engine& engine = engine_of(context);
  PLEDGER_TRY(engine.lending().loans());
  if (engine.record_of(state->request)) {
    return fail("catching_up", "the payback is in no seal yet; try again in a moment");
  }
  const auto payback = engine.book().postings().find_payback({true, *state->request.to},
                                                             state->position, reversal.ref);
  PLEDGER_TRY(payback);
  if (!*payback) {
    return fail("conflict", "only a payback to an exporter, in format 2 or later, can be reversed");
  }
  if (!details.payback) details.payback = (*payback)->id;
  if (details.surplus == Amount{}) details.surplus = surplus_held_by(**payback);
  return {};
}

// A call that is sent again must name the loan that it named at first, though that is repaid now.
Result<pool::Place> loan_of_invoice(const Context& context, notes::MemberId borrower,
                                    const std::string& invoice, std::optional<pool::Place> before,
                                    ComingLoans& coming) {
  const auto ref = notes::normalise_ref(invoice).map(notes::plain_ref);
  const auto book = engine_of(context).lending().loans_of({true, borrower});
  PLEDGER_TRY(ref);
  PLEDGER_TRY(book);
  if (before) {
    Result<pool::Place> id = present_id_of(context, *before);
    const auto is_meant =
        id.and_then(std::bind_front(is_payment_of, std::cref(context), borrower, *ref));
    PLEDGER_TRY(is_meant);
    if (*is_meant) return id;
  }
  const auto loan = (*book)->find_unsettled({true, borrower}, *ref);
  PLEDGER_TRY(loan);
  if (*loan && !coming.is_being_cancelled((*loan)->id)) return (*loan)->id;
  const auto id = coming.find(**book, borrower, *ref);
  PLEDGER_TRY(id);
  if (*id) return **id;
  return fail("not_found", "this member owes nothing on an invoice with this reference");
}

Result<> name_loans(const Context& context, notes::MemberId borrower,
                    const std::vector<std::string>& invoices, const Details& before,
                    ComingLoans& coming, Details& details) {
  if (details.loan) return fail("bad_request", "give `loan` or `invoice`, not both");
  if (invoices.empty() || invoices.size() > pool::kMostNamedLoans)
    return fail("bad_request", fmt::format("name from 1 to {} invoices", pool::kMostNamedLoans));
  const std::vector<pool::Place> earlier = before.named_loans();
  for (size_t at = 0; at < invoices.size(); ++at) {
    auto id =
        loan_of_invoice(context, borrower, invoices[at],
                        at < earlier.size() ? std::optional(earlier[at]) : std::nullopt, coming);
    if (id && details.names(*id)) id = fail("bad_request", "an invoice is named twice");
    if (!id && invoices.size() > 1) id.error().message += ": " + invoices[at];
    PLEDGER_TRY(id);
    details.loan ? details.more_loans.push_back(*id) : void(details.loan = *id);
  }
  return {};
}

std::optional<std::vector<std::string>> invoices_in(Input& stated) {
  const std::optional<std::string> one = stated.optional_text("invoice");
  const auto several = stated.optional_texts("invoices");
  if (one && several)
    stated.value_of("invoices",
                    Result<bool>(fail("bad_request", "give it or `invoice`, not both")));
  return one ? std::vector{*one} : several;
}

// The whole sum of a payback that the wallet is to split. Its name says where it comes from.
struct WholeSum {
  pool::Cause cause{};
  Amount amount;
};

std::optional<WholeSum> whole_sum_in(Input& stated) {
  std::optional<WholeSum> sum;
  for (const pool::Cause cause : pool::kCauses) {
    const char* name = name_of_sum(cause);
    const std::optional<Amount> amount = pool::amount_in(stated, name);
    if (amount && sum) {
      const auto problem = fmt::format("give it or `{}`, not both", name_of_sum(sum->cause));
      stated.value_of(name, Result<bool>(fail("bad_request", problem)));
    }
    if (amount) sum = {cause, *amount};
  }
  return sum;
}

// A view of an open wire has its sum as the amount too, and an approver restates that.
Result<> make_wire(const WholeSum& sum, wallet::Request& request, Details& details) {
  if (request.operation != to_wallet(Operation::pay)) {
    return fail("bad_request",
                fmt::format("only a payback to an exporter takes `{}`", name_of_sum(sum.cause)));
  }
  if (sum.amount <= Amount{} || sum.amount > pool::kMaxCharge) {
    return fail("bad_amount", "a wire is from 0.01 to " + to_string(pool::kMaxCharge));
  }
  if (request.amount == Amount{}) request.amount = sum.amount;
  details.wired = sum.amount;
  return {};
}

bool is_payback(const Context& context, const wallet::Request& request) {
  const notes::Member* to = context.wallet.follower().head()->registry().find(*request.to);
  return request.operation == to_wallet(Operation::pay) && to != nullptr &&
         to->role != notes::Role::bank;
}

// A payback that is dated before its loan, as by a wrong year, would forgive all the interest.
Result<> check_was_paid_out(const pool::LoanBook& book, notes::MemberId borrower,
                            std::optional<pool::Place> named, pool::Date day, ComingLoans& coming) {
  const auto value_date_of = [](const std::optional<pool::Loan>& loan) {
    return loan ? std::optional(loan->value_date) : std::nullopt;
  };
  const auto first = named ? book.find({true, borrower}, *named).map(value_date_of)
                           : coming.seek_booked_by(book, borrower, day);
  PLEDGER_TRY(first);
  if (!*first || *first <= day) return {};
  return fail("bad_request",
              "the value date is before the loan was paid out, on " + to_string(**first));
}

// Its wire has arrived. A later day would have the loans charge for days that have not come.
Result<> check_has_come(const pool::Engine& engine, notes::MemberId borrower, pool::Date day) {
  const pool::UtcOffset offset =
      engine.book().lent_to(borrower).terms.value_or(pool::LineTerms{}).offset;
  const pool::Date today = date_at(engine.lending().now_ms(), offset);
  if (day <= today) return {};
  return fail("bad_request", "a payback's value date cannot be in the future, and it is " +
                                 to_string(today) + " on this line, whose days begin at " +
                                 to_string(offset) + " from UTC");
}

// With no value date it would pass over the loan that it names, and pay another.
Result<> check_is_out_by_now(const pool::Lending& lending, notes::MemberId borrower,
                             const pool::Place& id) {
  const auto book = lending.loans();
  const auto loan = book ? (*book)->find({true, borrower}, id) : std::nullopt;
  PLEDGER_TRY(loan);
  if (!*loan || (*loan)->value_date <= date_at(lending.now_ms(), (*loan)->offset())) return {};
  return fail("bad_request", "the loan is not paid out until " + to_string((*loan)->value_date));
}

// A colleague may be accepting a payback's payment just now. If an acceptance then fails, the judge
// refuses whatever names its loan.
Result<> check_will_be_a_loan(const pool::Engine& engine, const wallet::Request& request,
                              const pool::Place& id, ComingLoans& coming) {
  const auto payment = engine.book().payments().find(id);
  PLEDGER_TRY(payment);
  if (!*payment || !(*payment)->is_received) return {};
  const bool is_cancellation = request.operation == to_wallet(Operation::cancel);
  if (!is_cancellation &&
      ((*payment)->status == pool::PaymentStatus::returned || coming.is_being_cancelled(id))) {
    return fail("conflict", to_string(id) + " is no loan, since it was returned or cancelled");
  }
  if (!(*payment)->is_open() || request.operation == to_wallet(Operation::pay) ||
      coming.is_being_accepted((*payment)->line.borrower, id)) {
    return {};
  }
  return fail("conflict", to_string(id) + " is no loan, since it is " +
                              std::string(to_string((*payment)->status)));
}

// The books take these, since a correction can make any request such a one. But in a new request
// they are slips.
Result<> check_for_slips(const Context& context, const wallet::Request& request,
                         const Details& details, ComingLoans& coming) {
  const pool::Engine& engine = engine_of(context);
  const std::vector<pool::Place> named = details.named_loans();
  for (const pool::Place& id : named)
    PLEDGER_TRY(check_will_be_a_loan(engine, request, id, coming));
  if (!is_payback(context, request)) return {};
  if (!details.value_date) {
    if (!context.wallet.clock().is_sure()) return {};
    for (const pool::Place& id : named)
      PLEDGER_TRY(check_is_out_by_now(engine.lending(), *request.to, id));
    return {};
  }
  const pool::Date day = *details.value_date;
  PLEDGER_TRY(context.wallet.clock().check_is_sure());
  PLEDGER_TRY(check_has_come(engine, *request.to, day));
  const auto book = engine.lending().loans_of({true, *request.to});
  PLEDGER_TRY(book);
  for (const pool::Place& id : named)
    PLEDGER_TRY(check_was_paid_out(**book, *request.to, id, day, coming));
  if (!named.empty() || details.holds_surplus || details.cause == pool::Cause::wired_back)
    return {};
  const Result<> was_out = check_was_paid_out(**book, *request.to, {}, day, coming);
  return !was_out && coming.has_one_out_on(*request.to, day) ? Result<>() : was_out;
}

// It is for all of the loan's principal that is not written off yet.
Result<> write_off_whole_loan(const Context& context, const pool::Place& id,
                              wallet::Request& request) {
  const pool::Account account{true, *request.to};
  const auto loan = engine_of(context).lending().loans_of(account).and_then(
      [&](const pool::LoanBook* book) { return book->find(account, id); });
  PLEDGER_TRY(loan);
  if (!*loan) return fail("not_found", "this member has no loan " + to_string(id));
  const pool::LoanStanding standing = final_standing(**loan);
  const Amount left = standing.outstanding - impairment_of(**loan, {}, standing).written_off;
  if (left == Amount{}) return fail("conflict", to_string(id) + " has nothing left to write off");
  if (request.amount == Amount{}) request.amount = left;
  if (request.amount == left) return {};
  return fail("bad_amount", "a write-off that names this loan is for all its " + to_string(left));
}

// The view of a committed payback has these, and a repeat may restate that view.
Result<> check_states_no_results(const Context& context, const wallet::Request& request,
                                 const Details& details, bool has_a_sum, const Retry& retry) {
  const bool has_results = details.cause != pool::Cause::wire || details.surplus != Amount{};
  if (!has_results && (has_a_sum || !details.holds_surplus)) return {};
  const auto earlier = repeated_by(context, request, retry);
  PLEDGER_TRY(earlier);
  if (*earlier && !has_a_sum) return {};
  return fail("bad_request", has_results ? "the wallet sets `cause` and `surplus` itself"
                                         : "`hold_surplus` goes with `wired`");
}

// A repeat goes by the correction that it repeats, since a recovery may have lost the mistake.
Result<> complete_correction(const Context& context, const Retry& retry, ComingLoans& coming,
                             wallet::Request& request, Details& details) {
  const Operation operation = pool::from_wallet(request.operation);
  if (operation == Operation::extend || operation == Operation::reprice) return {};
  const auto earlier = repeated_by(context, request, retry);
  PLEDGER_TRY(earlier);
  if (*earlier && (*earlier)->request.operation == request.operation) {
    const Details before = pool::unpack_details((*earlier)->request.details).value();
    take_from_earlier((*earlier)->request, request);
    if (!details.payback) details.payback = before.payback;
    if (details.surplus == Amount{}) details.surplus = before.surplus;
    return {};
  }
  if (operation == Operation::reverse) return name_payback(context, request, details);
  if (operation == Operation::write_back)
    return mistake_named(context, Operation::write_off, "write-off", request).map([](auto&&) {});
  const auto id = pool::parse_place(request.ref);
  if (!id || *earlier) return {};
  return check_will_be_a_loan(engine_of(context), request, *id, coming);
}

}  // namespace

Result<> complete_about_loans(const Context& context, Input& stated, const Retry& retry,
                              ComingLoans& coming, wallet::Request& request) {
  Details details = pool::details_in(stated);
  const std::optional<std::vector<std::string>> invoice = invoices_in(stated);
  const std::optional<WholeSum> wired = whole_sum_in(stated);
  PLEDGER_TRY(stated.check());
  if (details.loan)
    PLEDGER_TRY(present_id_of(context, *details.loan).map([&](auto id) { details.loan = id; }));
  for (pool::Place& loan : details.more_loans)
    PLEDGER_TRY(present_id_of(context, loan).map([&](auto id) { loan = id; }));
  if (request.operation == to_wallet(Operation::pay))
    PLEDGER_TRY(check_states_no_results(context, request, details, wired.has_value(), retry));
  if (invoice || wired || is_correction(pool::from_wallet(request.operation))) {
    PLEDGER_TRY(pool::check_has_loans(pool::state_of(*context.wallet.follower().head())->format()));
  }
  if (is_correction(pool::from_wallet(request.operation)))
    PLEDGER_TRY(complete_correction(context, retry, coming, request, details));
  const bool is_dated_payback =
      details.value_date && request.operation == to_wallet(Operation::pay);
  if (invoice || wired || details.loan || is_dated_payback) {
    if (!request.to) return fail("bad_counterparty", "name the borrower as the counterparty");
    const auto earlier = repeated_by(context, request, retry);
    PLEDGER_TRY(earlier);
    const Details before =
        *earlier ? pool::unpack_details((*earlier)->request.details).value() : Details();
    if (invoice) PLEDGER_TRY(name_loans(context, *request.to, *invoice, before, coming, details));
    PLEDGER_TRY(use_ids_of(context, before, details));
    // A repeat or an approval may name the same loan in the other way.
    details.is_by_invoice =
        *earlier ? before.is_by_invoice && details.loan : invoice && is_payback(context, request);
    // Without this mark, principal with a value date looks like a wire that paid no charge.
    const bool is_dated_principal = is_dated_payback && is_payback(context, request) && !wired &&
                                    details.interest + details.fees + details.surplus == Amount{} &&
                                    details.cause == pool::Cause::wire && !details.holds_surplus;
    if (is_dated_principal && (!*earlier || before.passing == pool::Passing::newer_loans))
      details.passing = pool::Passing::newer_loans;
    if (wired) details.cause = wired->cause;
    if (!*earlier) PLEDGER_TRY(check_for_slips(context, request, details, coming));
    if (request.operation == to_wallet(Operation::write_off) && details.loan) {
      if (!*earlier) PLEDGER_TRY(write_off_whole_loan(context, *details.loan, request));
      if (request.amount == Amount{}) request.amount = (*earlier)->request.amount;
    }
    if (wired && *earlier && engine_of(context).lending().stated_principal().contains(**earlier)) {
      return fail("conflict", "this reference was already used for a payback of principal");
    }
    if (wired) PLEDGER_TRY(make_wire(*wired, request, details));
  }
  request.details = pack(details);
  return {};
}

bool imply_an_amount(wallet::Operation operation, const Input& details) {
  if (operation == to_wallet(Operation::write_off))
    return details.has("loan") || details.has("invoice");
  return std::ranges::any_of(pool::kCauses,
                             [&](pool::Cause cause) { return details.has(name_of_sum(cause)); });
}

void add_reversal(const pool::Engine& engine, ByteView details, nlohmann::json& view) {
  const auto& reversals = engine.book().reversals();
  const auto found = reversals.find(pool::unpack_details(details).value().payback.value());
  const bool is_done = found != reversals.end() && found->second.is_refunded;
  view["reversal"] = {
      {"status", is_done ? "done" : "pending"},
      {"message", is_done ? "The loans are owed again, and the cash is back. Nobody wires anything."
                          : "The loans are owed again. The cash is pending until the borrower's "
                            "wallet can give it back. Nobody wires anything."}};
}

}  // namespace pledger::service
