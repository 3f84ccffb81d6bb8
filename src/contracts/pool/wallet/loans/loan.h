// A loan is an accepted payment. It keeps all that was ever booked on it, and when, so that a
// report of a past time comes out the same after any correction.
#pragma once

#include <map>

#include "contracts/pool/rules/credit.h"
#include "contracts/pool/wallet/loans/interest.h"
#include "contracts/pool/wallet/postings.h"

namespace pledger::pool {

// For a payback or its reversal.
std::optional<CreditKind> credit_spent_by(const Posting& payback);
// Nothing is wired, so the charge is as far below zero as the principal is above it.
Parts parts_of_credit(CreditKind kind, Amount principal);
// What a payback passes over as it is booked.
Passing passing_of(const Posting& payback);
// A reversal's are below zero, and any posting but those two has none.
Parts parts_paid_by(const Posting& payback);

// One loan's share of a payback.
struct Instalment {
  Place step;       // The loan's own, for what was set off against it as it was paid out.
  std::string ref;  // None for that, and none for principal that has given way to a waiver.
  Date value_date;
  Parts paid;
  uint64_t booked_ms = 0;
  std::optional<uint64_t> undone_ms;  // A correction took it off this loan.
  bool operator==(const Instalment&) const = default;
};

// What some instalments with one value date have paid.
struct DaySum {
  Date value_date;
  Parts paid;
  bool operator==(const DaySum&) const = default;
};

struct Extension {
  Place step;
  Date due;
  uint64_t booked_ms = 0;
  bool operator==(const Extension&) const = default;
};

// It overrides each earlier one from its own day on.
struct Repricing {
  Place step;
  RateChange change;
  uint64_t booked_ms = 0;
  bool operator==(const Repricing&) const = default;
};

// From that time until the next, so much of a loan's principal is written off.
struct WrittenOff {
  Amount amount;
  uint64_t since_ms = 0;
  bool operator==(const WrittenOff&) const = default;
};

inline constexpr int kMostDaysAhead = 7;  // Of a loan's value date, when it is accepted.

struct Loan {
  Account account;
  Place id;    // Its payment's.
  Place step;  // Its acceptance's.
  std::string ref;
  Amount amount;
  bool is_between_banks = false;  // What is set off against it then pays the other bank back.
  Date value_date;
  std::optional<Date> first_due;
  std::optional<LineTerms> terms;
  uint64_t booked_ms = 0;
  std::optional<uint64_t> cancelled_ms;
  std::vector<Instalment> instalments;
  std::vector<Extension> extensions;
  bool goes_by_its_value_date = false;  // See `books_by_value_dates`.
  std::vector<WrittenOff> write_offs;   // Only the bank knows them.
  // For instalments that are not in this row: see filed_instalments.h.
  std::optional<Place> last_filed;    // The latest step among them.
  std::vector<DaySum> filed_sums;     // Of those that stand.
  std::vector<Place> waivers;         // The steps of the instalments that nobody paid.
  std::vector<Repricing> repricings;  // In the order of their steps.
  bool is_opened = false;             // Another system paid it out.
  bool operator==(const Loan&) const = default;

  UtcOffset offset() const { return terms ? terms->offset : UtcOffset{}; }
  // The books take a payback that passes over newer loans to this one from that day on.
  Date first_day() const {
    return goes_by_its_value_date ? value_date : std::min(value_date, date_at(booked_ms, offset()));
  }
  Date last_paid_on() const;
  std::map<Date, Amount> repaid_by_day() const;
  bool is_waived(const Instalment& one) const {
    return !one.ref.empty() && std::ranges::count(waivers, one.step) > 0;
  }
  // It is below zero on the loan of the waiver, and above zero on those that it went to.
  bool is_moved(const Instalment& one) const { return one.ref.empty() && one.step != step; }
};
inline bool read_custom(Decoder& in, Loan& loan) { return read_as_far_as_stored(in, loan); }

// The day on which a payout or a payback moved money: the one that it states, or else that of its
// seal in the calendar of the loan.
Date value_date_of(const Posting& posting, UtcOffset loans_offset);

struct Viewpoint {
  uint64_t known_until_ms = UINT64_MAX;  // Only what was booked before this counts.
  uint64_t unix_time_ms = 0;             // It gives the day, in each loan's own calendar.
  std::optional<Date> on;                // Another day. What has a later value date is left out.
  Place extended_before{UINT64_MAX};     // Only earlier extensions and repricings count.
  bool is_an_end = false;

  // The end of a day or of any period, as every report has it. All that was booked before that time
  // counts, and interest has run up to it. So an end at midnight has the interest of the day that
  // has ended, and is otherwise of that day.
  static Viewpoint at_end(uint64_t end_ms) {
    return {.known_until_ms = end_ms, .unix_time_ms = end_ms, .is_an_end = true};
  }
  uint64_t last_ms() const { return unix_time_ms - (is_an_end && unix_time_ms > 0 ? 1 : 0); }
  Date day_at(UtcOffset offset) const { return on.value_or(date_at(last_ms(), offset)); }
  // The first day that has borne no interest yet.
  Date accrued_to(UtcOffset offset) const { return on.value_or(date_at(unix_time_ms, offset)); }
  bool knows(std::optional<uint64_t> booked_ms) const {
    return booked_ms && *booked_ms < known_until_ms;
  }
  bool leaves_out(Date value_date) const { return on && value_date > *on; }
};

enum class LoanStatus : uint8_t { open, overdue, repaid, cancelled };
std::string_view to_string(LoanStatus status);

struct LoanStanding {
  Date day;
  LoanStatus status{};
  Amount principal;
  Amount repaid;
  Amount outstanding;
  std::optional<Date> due;
  int days_overdue = 0;
  Charge interest;  // All that has accrued before that day, paid or not.
  Charge interest_paid;
  Charge fee;
  Charge fee_paid;
  // The part of `beyond_terms` that counts against the rest. Interest or fees that the terms do not
  // charge at all are the bank's own reckoning, and give none.
  Charge credit;
  // The parts of `repaid`, `interest_paid` and `fee_paid` that the bank forgave.
  Amount principal_waived;
  Charge interest_waived;
  Charge fee_waived;
  Rate rate;  // On that day.
  bool operator==(const LoanStanding&) const = default;

  // What paybacks can still be booked on it, since each of their parts goes by itself.
  Charge unpaid() const {
    return Charge::of(outstanding) + interest.less(interest_paid) + fee.less(fee_paid);
  }
  // Nobody paid a waiver, so it gives no credit if its charge then falls. That part of it lapses.
  Charge interest_beyond_terms() const { return interest_paid.less(interest + interest_waived); }
  Charge fee_beyond_terms() const { return fee_paid.less(fee + fee_waived); }
  Charge interest_lapsed() const { return interest_paid.less(interest) - interest_beyond_terms(); }
  Charge fee_lapsed() const { return fee_paid.less(fee) - fee_beyond_terms(); }
  Charge beyond_terms() const { return interest_beyond_terms() + fee_beyond_terms(); }
  Charge owed() const { return unpaid().less(credit); }
};

// Nothing if there was no such loan yet. For a past time it needs all the instalments.
std::optional<LoanStanding> standing_of(const Loan& loan, const Viewpoint& viewpoint);

// What a bank's write-offs mean for a loan. Its borrower still owes it all.
struct Impairment {
  Amount written_off;
  // The part of its interest that is no income: what has accrued on the principal that is written
  // off, since it first was, and has not been paid.
  Charge interest_suspended;
};
Impairment impairment_of(const Loan& loan, const Viewpoint& viewpoint,
                         const LoanStanding& standing);

// With every instalment, and the extensions before that step.
inline LoanStanding final_standing(const Loan& loan, const Place& step = {UINT64_MAX}) {
  return standing_of(loan, {.on = kLastDate, .extended_before = step}).value_or(LoanStanding{});
}

// The most of each part that a payback takes off a loan.
struct Payable {
  Charge fee;
  Charge interest;
  Charge principal;
  bool operator==(const Payable&) const = default;
};
// Nothing if the payback passes over the whole loan. `is_left_over` says that it has been through
// all the loans once.
std::optional<Payable> payable_on(const Loan& loan, const LoanStanding& on_its_day,
                                  const Place& step, Passing passing, bool is_left_over = false);

// The next payback that is due on a loan whose credit covers all that is outstanding.
struct Settlement {
  CreditKind kind{};
  Amount principal;
  bool operator==(const Settlement&) const = default;
};
std::optional<Settlement> settlement_of(const Loan& loan, const LoanStanding& last);

inline int days_overdue(std::optional<Date> due, Date day) {
  return due ? std::max(0, day - *due) : 0;
}

}  // namespace pledger::pool
