#include <absl/time/civil_time.h>
#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "contracts/pool/wallet/loans/ageing.h"
#include "document/times.h"
#include "testing/seeds.h"

namespace pledger::pool::interest_test {
namespace {

Date day(const char* text) { return parse_date(text).value(); }

Loan loan_of(int64_t cents, const char* first, LineTerms terms) {
  return {.amount = {cents}, .value_date = day(first), .terms = terms};
}

void repay(Loan& loan, int64_t cents, Date on) {
  loan.instalments.push_back({.step = {1}, .value_date = on, .paid = {.principal = {cents}}});
}

std::string interest(const Loan& loan, const char* on) {
  return to_string(standing_of(loan, {.on = day(on)})->interest);
}

// From DayCountTest in OpenGamma's Strata. At 100% on a dollar for each day of the year, the
// interest is the number of days.
TEST(Interest, TheDayCountsArePublishedOnes) {
  for (const auto& [end, days] : {std::pair("2012-02-28", "62.00"),
                                  {"2012-02-29", "63.00"},
                                  {"2012-03-01", "64.00"},
                                  {"2016-02-28", "1523.00"},
                                  {"2016-02-29", "1524.00"},
                                  {"2016-03-01", "1525.00"}}) {
    EXPECT_EQ(interest(loan_of(36'000, "2011-12-28", {{Rate::kWhole}, DayCount::act_360}), end),
              days);
    EXPECT_EQ(
        interest(loan_of(36'500, "2011-12-28", {{Rate::kWhole}, DayCount::act_365_fixed}), end),
        days);
  }
}

// 31 CFR 356, appendix B: at 7.610% for 90 days, a bill's price is 98.097500.
TEST(Interest, ATreasuryBillsDiscountIsThePublishedOne) {
  EXPECT_EQ(interest(loan_of(100'000'000, "1989-11-24", {{76'100}}), "1990-02-22"), "19025.00");
}

TEST(Interest, TheValueDateCountsAndTheDayOfRepaymentDoesNot) {
  Loan loan = loan_of(1'000'000, "2027-01-08", {{65'000}});
  EXPECT_EQ(interest(loan, "2027-01-08"), "0.00");
  EXPECT_EQ(interest(loan, "2027-04-08"), "162.50");
  repay(loan, 400'000, day("2027-02-07"));
  EXPECT_EQ(interest(loan, "2027-04-08"), "119.17");
  EXPECT_EQ(interest(loan_of(180, "2027-01-08", {{Rate::kWhole}}), "2027-01-09"), "0.01");
  EXPECT_EQ(interest(loan_of(179, "2027-01-08", {{Rate::kWhole}}), "2027-01-09"), "0.00");
}

using boost::multiprecision::cpp_int;
using boost::multiprecision::cpp_rational;

std::string in_dollars(const cpp_rational& cents) {
  const cpp_rational raised = cents + cpp_rational(1, 2);
  const cpp_int whole = numerator(raised) / denominator(raised);
  return cpp_int(whole / 100).str() + "." + cpp_int(100 + whole % 100).str().substr(1);
}

// It follows the balance from one change to the next, on another library's calendar.
std::string exact_interest(const Loan& loan, Date end) {
  const auto civil = [](Date date) {
    absl::CivilDay day;
    EXPECT_TRUE(absl::ParseCivilTime(to_string(date), &day));
    return day;
  };
  std::map<Date, int64_t> repaid{{loan.value_date, 0}, {*loan.first_due, 0}, {end, 0}};
  for (const Instalment& one : loan.instalments) repaid[one.value_date] += one.paid.principal.cents;
  const LineTerms& terms = *loan.terms;
  cpp_rational sum;
  int64_t balance = loan.amount.cents;
  for (auto from = repaid.begin(); from->first < end; ++from) {
    balance -= from->second;
    if (from->first < loan.value_date) continue;
    const uint32_t margin = from->first >= loan.first_due ? terms.late_margin.millionths : 0;
    const cpp_rational years(civil(std::next(from)->first) - civil(from->first),
                             terms.basis == DayCount::act_360 ? 360 : 365);
    sum += balance * cpp_rational(terms.rate.millionths + margin, 1'000'000) * years;
  }
  return in_dollars(sum);
}

TEST(Interest, AgreesWithExactFractionsOnRandomLoans) {
  std::mt19937_64 random(test_seed(1));
  const auto below = [&](int64_t bound) { return int64_t(random() % bound); };
  const auto rate = [&] {
    return Rate{uint32_t(below(2) == 0 ? 2'500 * below(60) : below(Rate::kWhole + 1))};
  };
  for (int each = 0; each < 100'000; ++each) {
    const int64_t span = below(10) == 0 ? 40'000 : 400;
    const Date first{uint16_t(30 + below(25'000))};
    const auto later = [&] { return first + int(below(span) - 20); };
    Loan loan{.amount = {1 + below(notes::kMaxAmount.cents >> below(56))},
              .value_date = first,
              .first_due = later(),
              .terms = LineTerms{rate(), DayCount(below(2)), rate(), rate()}};
    for (int64_t left = loan.amount.cents, count = below(4); count > 0; --count) {
      repay(loan, below(left + 1), later());
      left -= loan.instalments.back().paid.principal.cents;
    }
    const Date on = later();
    const std::optional<LoanStanding> found = standing_of(loan, {.on = on});
    ASSERT_EQ(found.has_value(), on >= first) << each;
    if (!found) continue;
    const LoanStanding& standing = *found;
    ASSERT_EQ(to_string(standing.interest), exact_interest(loan, standing.day)) << each;
    ASSERT_EQ(to_string(standing.fee),
              in_dollars(loan.amount.cents * cpp_rational(loan.terms->fee.millionths, 1'000'000)));
  }
}

TEST(Ageing, ALoanChangesItsAgeAtMidnightInItsOwnCalendar) {
  for (const std::string offset : {"+00:00", "+14:00", "-12:00", "+05:45"}) {
    Loan loan = loan_of(100, "2027-01-01", {.offset = parse_utc_offset(offset).value()});
    loan.first_due = day("2027-12-31");
    const auto age_at = [&](uint64_t time_ms) {
      const int days = standing_of(loan, {.unix_time_ms = time_ms})->days_overdue;
      return std::pair(days, std::string(kAges.at(age_of(days))));
    };
    for (const auto& [midnight, days, before, after] :
         {std::tuple<std::string, int, std::string, std::string>("2028-01-01", 1, "current",
                                                                 "1-30"),
          {"2028-01-31", 31, "1-30", "31-60"},
          {"2028-03-01", 61, "31-60", "61-90"},
          {"2028-03-31", 91, "61-90", "over-90"}}) {
      const uint64_t time_ms =
          document::parse_time((midnight + "T00:00:00").append(offset)).value();
      EXPECT_EQ(age_at(time_ms - 1), std::pair(days - 1, before)) << offset;
      EXPECT_EQ(age_at(time_ms), std::pair(days, after)) << offset;
    }
  }
}

TEST(Ageing, EachLoanIsInOneAgeAndAtMostOneWeek) {
  const Date today = day("2027-06-01");
  Ageing ageing{today};
  for (const int days : {-91, -90, -1, 0, 6, 7, 90, 91}) ageing.add(3, {100}, today + days, today);
  ageing.add(4, {5}, std::nullopt, today);
  EXPECT_EQ(ageing.total.overdue, Amount{300});
  EXPECT_EQ(ageing.total.ages[0].outstanding, Amount{505});
  EXPECT_EQ(ageing.lines.at(0).ages[4].count, 1U);
  std::vector<uint64_t> counts(ageing.weeks.size());
  std::ranges::transform(ageing.weeks, counts.begin(), &Ageing::Tally::count);
  EXPECT_EQ(counts, (std::vector<uint64_t>{2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}));
}

}  // namespace
}  // namespace pledger::pool::interest_test
