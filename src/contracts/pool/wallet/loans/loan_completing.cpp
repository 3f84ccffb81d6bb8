// What a new payback is to say. Only the bank works that out, so these rules are free to change.
#include "contracts/pool/wallet/loans/loan_book.h"

namespace pledger::pool {
namespace {

// A waiver never spills over to another loan, and nor does a wire whose rest can be held.
bool pays_only_named_loans(const Details& details) {
  return details.loan && (details.holds_surplus || is_waiver(details.cause));
}

Payable as_far_as_it_reaches(Cause cause, const Payable& due) {
  if (cause == Cause::interest_waiver) return {.interest = due.interest};
  return cause == Cause::fee_waiver ? Payable{.fee = due.fee} : due;
}

}  // namespace

// What a payback would have paid, had it been booked on its day.
struct LoanBook::Shares {
  Parts total;
  Amount left;
  std::optional<Place> last;      // The last loan that it repays, or else the first that it pays.
  std::set<Date> days;            // Its day, in the calendars of the loans that it pays.
  bool has_several_days = false;  // In those of all the loans that it meets.
  bool is_dated_ahead = false;
  bool passes_over = false;        // The books would pay a loan otherwise if it stated nothing.
  bool meets_later_loans = false;  // Some that it meets were not out on its day.
  std::set<Place> coming;          // Those of them that the books of format 3 would pay anyway.
};

LoanBook::Shares LoanBook::shares_of(const Posting& payback, uint64_t now_ms, const Draft& draft,
                                     bool has_committed_before) const {
  const Details details = unpack_details(payback.details).value();
  const Passing unstated = payback.goes_by_value_dates ? Passing::newer_loans : Passing::nothing;
  Shares shares{.left = payback.amount};
  Charge covered;
  std::optional<Date> first_day;
  Parts stated{details.fees, details.interest};  // They go as far as `allot_once` takes them.
  const auto pay = [&](const Loan& loan, const LoanStanding& owed) {
    if (pays_only_named_loans(details) && !details.names(loan.id)) return false;
    std::optional<Payable> due = payable_on(loan, owed, payback.step, details.passing);
    shares.passes_over |= due != payable_on(loan, owed, payback.step, unstated);
    if (due) due = as_far_as_it_reaches(details.cause, *due);
    const Date today = date_at(now_ms, loan.offset());
    // One that owes nothing on its own day may do so on another loan's.
    if (due || loan.value_date > today) {
      shares.has_several_days |= std::exchange(first_day, owed.day).value_or(owed.day) != owed.day;
    }
    if (owed.outstanding == Amount{} && due == Payable{}) return true;
    if (!due || (loan.value_date > std::min(owed.day, today) && !has_committed_before)) {
      shares.meets_later_loans = true;
      if (due) shares.coming.insert(loan.id);
      return true;
    }
    covered += Charge::of(owed.outstanding) - due->principal;
    const bool is_past_principal =
        payback.amount > Amount{} && shares.left == Amount{} && due->principal != Charge{};
    take_from(stated.fees, due->fee);
    take_from(stated.interest, due->interest);
    if (details.wired != Amount{}) {
      shares.total.fees += take_from(shares.left, due->fee);
      shares.total.interest += take_from(shares.left, due->interest);
    }
    const Amount principal = take_from(shares.left, due->principal);
    shares.total.principal += principal;
    if (principal > Amount{} || (!shares.last && *due != Payable{})) shares.last = loan.id;
    shares.days.insert(owed.day);
    shares.is_dated_ahead |= owed.day > today && !has_committed_before;
    return shares.left > Amount{} || (stated != Parts{} && !is_past_principal);
  };
  in_turn(payback, details.wired + details.interest + details.fees != Amount{}, draft, pay);
  // A wire that is more than is owed repays what credits cover too.
  if (!details.holds_surplus && !is_waiver(details.cause))
    shares.total.principal += take_from(shares.left, covered);
  return shares;
}

// Each thing that a payback states takes room in its borrower's box. The books begin with the loan
// that it names, which is the only way to keep them from a coming loan of format 3.
std::optional<Details> LoanBook::shortest_form(Posting payback, Passing least, const Shares& shares,
                                               const Draft& draft) const {
  const Details whole = unpack_details(payback.details).value();
  Details brief = whole;
  brief.passing = least;
  if (shares.coming.empty() && (!shares.passes_over || brief == whole)) return brief;
  const auto books_after = [&](const Details& details, std::set<Place> passed_over = {}) {
    Draft after = draft;
    after.passed_over = std::move(passed_over);
    payback.details = pack(details);
    allot(payback, payback.unix_time_ms, after);
    return after.changes;
  };
  Details named = whole;
  if (!named.loan) named.loan = shares.last;
  const auto wanted = books_after(whole, shares.coming);
  for (const Details& form : {brief, whole, named}) {
    if (books_after(form) == wanted) return form;
  }
  return std::nullopt;
}

LoanBook::Completion LoanBook::complete(Posting payback, uint64_t now_ms, const Draft& draft,
                                        bool has_committed_before) const {
  const Details asked = unpack_details(payback.details).value();
  Completion as_asked{{}, payback.amount, asked};
  Completion too_much{Misfit::too_much};
  if (credit_spent_by(payback)) return has_its_credit(payback, draft) ? as_asked : too_much;
  const bool is_wire = asked.wired != Amount{};
  if (asked.cause == Cause::wired_back) {
    if (!is_wire) return as_asked;
    return {{}, {}, {.value_date = asked.value_date, .cause = asked.cause, .surplus = asked.wired}};
  }
  has_committed_before &= !is_wire;
  Details details = asked;
  details.passing = std::max(asked.passing, is_wire ? Passing::credits_too : Passing::newer_loans);
  const auto work_out = [&] {
    payback.details = pack(details);
    return shares_of(payback, now_ms, draft, has_committed_before);
  };
  Shares shares = work_out();
  if (has_committed_before && asked.passing != Passing::nothing)
    return shares.left == Amount{} ? as_asked : too_much;
  Passing least = asked.passing;
  if (!is_wire && !asked.value_date) {
    // The judge holds it against the whole line.
    if (shares.left > Amount{} && (!shares.meets_later_loans || has_committed_before))
      return as_asked;
    if (shares.left == Amount{} && !shares.passes_over && shares.coming.empty()) return as_asked;
    least = details.passing;  // With a date and nothing else, it would look like a wire.
  }

  if (!details.value_date && !shares.days.empty()) {
    // Loans in different time zones each take the day of the seal, for as long as that is the
    // wire's.
    payback.unix_time_ms = now_ms;
    const auto is_the_same_by_now = [&] {
      const Shares by_now = work_out();
      return by_now.days == shares.days && by_now.total == shares.total;
    };
    if (!is_wire || !shares.has_several_days || !is_the_same_by_now()) {
      details.value_date = *shares.days.begin();
      shares = work_out();
    }
  }
  if (is_wire && asked.holds_surplus) details.surplus = std::exchange(shares.left, {});
  if (shares.left > Amount{}) return too_much;
  if (shares.is_dated_ahead) return {Misfit::dated_ahead};

  if (is_wire) {
    details.wired = {};
    details.fees = shares.total.fees;
    details.interest = shares.total.interest;
    // With no date and no charge, only what it passes shows that it was a wire.
    if (details ==
        Details{.loan = details.loan, .passing = details.passing, .more_loans = details.more_loans})
      least = details.passing;
  }
  payback.unix_time_ms = now_ms;
  payback.amount = shares.total.principal;
  payback.details = pack(details);
  const std::optional<Details> form = shortest_form(payback, least, shares, draft);
  if (!form) return {Misfit::needs_several_names};
  return {{}, payback.amount, *form};
}

std::vector<Share> LoanBook::shares_to_state(const Posting& payback, const Draft& draft) const {
  const Details details = unpack_details(payback.details).value();
  Parts left{details.fees, details.interest, payback.amount};
  std::vector<Share> shares;
  for (const auto& [loan, instalment] :
       allot_once(payback, passing_of(payback),
                  /*is_left_over=*/false, left, payback.unix_time_ms, draft)) {
    shares.push_back({loan.id, instalment.paid});
  }
  if (shares.empty() || left != Parts{}) return {};
  shares.back().paid = {};
  return shares;
}

Amount LoanBook::most_for(Posting payback) const {
  constexpr size_t kMostKnown = 4'096;
  const Details asked = unpack_details(payback.details).value();
  const bool is_wire = asked.wired != Amount{};
  if (is_waiver(asked.cause)) {
    Details all = asked;
    all.wired = payback.amount = kMaxCharge;
    all.passing = Passing::credits_too;
    payback.details = pack(all);
    return payback.amount - shares_of(payback, payback.unix_time_ms, {}).left;
  }
  if (known_most_.size() >= kMostKnown) known_most_.clear();
  const auto [known, is_new] = known_most_.try_emplace(
      {payback.account, asked.value_date, payback.unix_time_ms / 60'000, is_wire});
  if (!is_new) return known->second;
  payback.amount = kMaxCharge;
  payback.details = pack({.value_date = asked.value_date,
                          .wired = is_wire ? payback.amount : Amount{},
                          .passing = is_wire ? Passing::credits_too : Passing::newer_loans});
  return known->second = payback.amount - shares_of(payback, payback.unix_time_ms, {}).left;
}

}  // namespace pledger::pool
