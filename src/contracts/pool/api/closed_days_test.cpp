// Over random days of late wires, coming payouts, corrections and changes of time zone, all the
// reports and exports of a closed day agree with each other, and never change afterwards.
#include <fmt/format.h>

#include <random>

#include "contracts/pool/api/test_loan_desk.h"
#include "contracts/pool/rules/credit.h"
#include "testing/seeds.h"

namespace pledger::service::closed_days_test {
namespace {

using ::testing::IsEmpty;

constexpr uint64_t kHourMs = 3'600'000;
constexpr uint64_t kDayMs = 24 * kHourMs;

int64_t cents(const std::string& text) {
  if (text.starts_with('-')) return -cents(text.substr(1));
  return text.empty() ? 0 : notes::parse_amount(text).value().cents;
}

int64_t sum_of(const json& rows, const char* field) {
  int64_t sum = 0;
  for (const json& row : rows) sum += cents(row.value(field, ""));
  return sum;
}

// Each account's debits less its credits, but for those that come to nothing.
using Balances = std::map<std::string, int64_t>;
Balances balances_in(const std::vector<LoanDesk::CsvRow>& journal, Balances sums = {}) {
  for (const auto& row : journal)
    sums[row.at("account")] += cents(row.at("debit")) - cents(row.at("credit"));
  std::erase_if(sums, [](const auto& account) { return account.second == 0; });
  return sums;
}

// Odd seeds play on format 3.
class ClosedDays : public ::testing::TestWithParam<uint32_t>, public LoanDesk {
 protected:
  ClosedDays() : LoanDesk(GetParam() % 2 == 1 ? ledger::Format::v3 : ledger::kCurrentFormat) {}

  int roll(int sides) { return int(dice_() % sides); }
  const json& any_of(const std::vector<json>& some) { return some.at(roll(int(some.size()))); }
  std::string some_sum(int most) { return to_string(notes::Amount{1 + roll(100 * most)}); }
  void go_to(uint64_t time_ms) {
    const int64_t ahead_ms = int64_t(time_ms) - int64_t(bank.loop.unix_time_ms());
    bank.loop.set_clock_error(skipped += std::chrono::milliseconds(std::max<int64_t>(0, ahead_ms)));
    bank.loop.run_for(5s);
  }

  // Some of these are slips or are refused, which must show in no report.
  void act() {
    const int kind = accepted_.empty() ? 0 : roll(16);
    if (kind < 4) return lend_or_ask();
    if (kind < 9) return pay_back();
    if (kind == 9) {
      change_terms();
    } else if (kind == 10) {
      enter({{"operation", "cancel"}, {"ref", any_of(accepted_)}});
    } else if (kind == 11) {
      enter(order("extend", "", {{"loan", any_of(accepted_)}, {"due", day(roll(30))}}));
    } else if (kind == 12) {
      const json loss = order("write-off", roll(2) == 0 ? some_sum(150) : exposure());
      if (enter(loss).status == 200)
        undoings_.push_back({{"operation", "write-back"}, {"ref", loss["ref"]}});
    } else if (!undoings_.empty()) {
      enter(any_of(undoings_));
    }
  }
  void change_terms() {
    commit(order("terms", "",
                 {{"rate", std::to_string(5 + roll(60))},
                  {"late_margin", std::to_string(10 * roll(3))},
                  {"fee", std::to_string(roll(3))},
                  {"utc_offset", std::array{"-11:00", "+00:00", "+05:30", "+14:00"}.at(roll(4))}}));
  }
  std::string exposure() { return get("lines")["totals"]["exposure"]; }
  // The terms may change before a payment is accepted.
  void lend_or_ask() {
    if (undecided_.empty()) {
      if (cents(get("lines?search=mill")["lines"][0]["available"]) < 10'000) return;
      undecided_ = ask(roll(20) - 5);
      if (roll(3) == 0) change_terms();
      if (roll(4) == 0) return;
    }
    commit(acceptance(undecided_, roll(2) == 0 ? json::object() : on(roll(20) - 15)));
    accepted_.emplace_back(std::exchange(undecided_, ""));
  }
  void pay_back() {
    json details = roll(2) == 0 ? json::object() : on(1 - roll(10));
    if (roll(4) == 0) details["loan"] = any_of(accepted_);
    const int kind = roll(5);
    if (kind == 0) details["interest"] = some_sum(5);
    const json payback =
        kind < 2 ? order("pay", some_sum(120), details) : wire(some_sum(120), details);
    if (enter(payback).json().value("status", "") == "committed")
      undoings_.push_back({{"operation", "reverse"}, {"ref", payback["ref"]}});
  }

  // Every report and export of the day that ends then, as text.
  static std::map<std::string, std::string> reports_of(TestService& office, uint64_t end_ms,
                                                       const char* other) {
    std::map<std::string, std::string> reports;
    const std::string member = std::string("?member=") + other;
    const std::string from = "&from=" + time_text(end_ms - kDayMs);
    for (const std::string& report :
         {"loans" + member, fmt::format("loans{}&status=open&limit=50", member), "ageing" + member,
          "lines?search=" + std::string(other), fmt::format("lines/statement{}{}", member, from)}) {
      for (const char* format : {"&format=json", "&format=csv"}) reports[report + format];
    }
    reports["journal" + member + from];
    reports["statement?format=csv" + from];
    for (auto& [target, text] : reports) {
      const Response reply =
          office.call("viewer", fmt::format("GET /v1/{}&until={}", target, time_text(end_ms)));
      EXPECT_EQ(reply.status, 200) << target << reply.text;
      text = reply.text;
    }
    return reports;
  }

  void expect_lists_to_agree(const json& loans, const std::string& until) {
    const auto file = table("loans?format=csv&" + until);
    ASSERT_EQ(file.size(), loans.size());
    std::map<std::string, int64_t> by_age;
    std::set<std::string> open;
    for (size_t row = 0; row < file.size(); ++row) {
      const json& loan = loans[row];
      const json whole = get("loans/" + loan.value("id", "") + "?" + until);
      for (const auto& [name, value] : loan.items()) {
        EXPECT_EQ(whole.at(name), value);
        const std::string cell = file[row].at(absl::StrReplaceAll(name, {{"_", " "}}));
        EXPECT_EQ(cell, value.is_string() ? value.get<std::string>()
                        : value.is_null() ? ""
                                          : value.dump());
      }
      if (cents(loan["outstanding"]) > 0) open.insert(loan["id"].get<std::string>());
      by_age[loan["days_overdue"] > 0 ? "overdue" : "current"] += cents(loan["outstanding"]);
    }
    for (std::string after; !after.ends_with('=');) {
      const json page = get(fmt::format("loans?status=open&limit=2&{}{}", until, after));
      for (const json& loan : page.at("loans")) EXPECT_EQ(open.erase(loan["id"]), 1U);
      after = "&after=" + (page["next_after"].is_null() ? "" : page.value("next_after", ""));
    }
    EXPECT_THAT(open, IsEmpty());
    const json aged = get("ageing?" + until).at("totals");
    EXPECT_EQ(cents(aged["overdue"]), by_age["overdue"]);
    EXPECT_EQ(cents(aged["outstanding"]), by_age["overdue"] + by_age["current"]);
    EXPECT_EQ(sum_of(table("ageing?format=csv&" + until), "outstanding"),
              cents(aged["outstanding"]));
  }

  void expect_totals_to_agree(const json& loans, const std::string& until) {
    const json line = get("lines?search=mill&" + until).at("lines").at(0);
    const json statement = get("lines/statement?member=mill&" + until);
    Balances journal = balances_in(table("journal?" + until));
    const auto line_file = table("lines?format=csv&search=mill&" + until);
    EXPECT_EQ(sum_of(loans, "outstanding"), cents(line["paid_out"]));
    EXPECT_EQ(line["paid_out"], line_file.at(0).at("paid out"));
    EXPECT_EQ(statement["closing"]["paid_out"], line["paid_out"]);
    EXPECT_EQ(journal["loans receivable"], cents(line["paid_out"]) - cents(line["set_off"]));
    EXPECT_EQ(sum_of(loans, "written_off"), cents(line["written_off"]));
    EXPECT_EQ(journal["loan losses"], cents(line["written_off"]));
    EXPECT_EQ(sum_of(loans, "interest"), cents(statement["charged"]["interest"]));
    EXPECT_EQ(sum_of(loans, "interest"),
              -journal["interest income"] - journal["interest suspended"]);
    EXPECT_EQ(sum_of(loans, "fee"), cents(statement["charged"]["fees"]));
    EXPECT_EQ(sum_of(loans, "fee"), -journal["fee income"]);
    const int64_t interest_paid = cents(statement["paid"]["interest"]);
    EXPECT_EQ(sum_of(loans, "interest_paid"),
              interest_paid - cents(statement.value("/unallotted/interest"_json_pointer, "")));
    EXPECT_EQ(journal["interest receivable"], sum_of(loans, "interest") - interest_paid);
  }

  // An entry has the value dates of what it first booked on loans, and a correction takes it off
  // the bank account on those same days.
  void expect_value_dates_to_agree(const json& loans, const std::string& until) {
    using DatedSums = std::map<std::pair<std::string, std::string>, int64_t>;  // By ref and day.
    DatedSums on_loans;
    std::map<std::string, std::string> paid_out_on;
    std::map<std::string, std::string> booked_at;
    const auto journal = table("journal?" + until);
    for (const CsvRow& row : journal) {
      if (row.at("kind") == "payback") booked_at[row.at("reference")] = row.at("time");
    }
    for (const json& loan : loans) {
      paid_out_on[loan["ref"]] = loan["value_date"];
      const json whole = get("loans/" + loan.value("id", "") + "?" + until);
      for (const json& one : whole["instalments"]) {
        if (!one["ref"].is_null() && one["time"] == booked_at[one["ref"]])
          on_loans[{one["ref"], one["value_date"]}] += cents(one["principal"]);
      }
    }
    DatedSums in_journal;
    DatedSums net;
    std::set<std::string> corrected;
    for (const CsvRow& row : journal) {
      const std::pair key(row.at("reference"), row.at("value date"));
      const std::string& kind = row.at("kind");
      if (kind == "reversal" || kind == "cancellation") corrected.insert(key.first);
      if (row.at("account") == "bank") net[key] += cents(row.at("debit")) - cents(row.at("credit"));
      EXPECT_TRUE(kind != "payout" || key.second == paid_out_on.at(key.first)) << key.first;
      if (kind == "payback" && row.at("account") == "loans receivable")
        in_journal[key] += cents(row.at("credit"));
    }
    std::erase_if(on_loans, [](const auto& entry) { return entry.second == 0; });
    EXPECT_EQ(in_journal, on_loans);
    for (const auto& [key, sum] : net)
      EXPECT_TRUE(sum == 0 || !corrected.contains(key.first)) << key.first;
    const json statement = get("lines/statement?member=mill&" + until);
    for (const json& entry : statement["entries"]) {
      if (!entry.contains("value_date") || pool::is_ref_of_credit(entry.value("ref", ""))) continue;
      EXPECT_TRUE(net.contains({entry["ref"], entry["value_date"]})) << entry;
    }
  }

  // For a day with no entries. Interest that was paid ahead is earned even after a write-off.
  static void expect_no_income_from_write_offs(const json& before, const json& after,
                                               Balances journal) {
    ASSERT_EQ(before.size(), after.size());
    int64_t most = 0;
    for (size_t row = 0; row < after.size(); ++row) {
      const json& loan = before[row];
      const int64_t accrued = cents(after[row]["interest"]) - cents(loan["interest"]);
      if (!loan.contains("written_off") || cents(loan["beyond_terms"]) > 0) {
        most += accrued;
        continue;
      }
      // The interest of the part that is left is rounded by itself.
      const int64_t all = cents(loan["outstanding"]);
      most += ((accrued + 1) * (all - cents(loan["written_off"])) + all - 1) / all;
    }
    EXPECT_LE(-journal["interest income"], most);
  }

  void expect_the_borrower_to_agree(json loans, const std::string& until) {
    json borrowed = mill.call("viewer", "GET /v1/loans?" + until).json().at("loans");
    ASSERT_EQ(borrowed.size(), loans.size());
    for (size_t row = 0; row < loans.size(); ++row) {
      if (loans[row]["status"] == "written_off") loans[row]["status"] = borrowed[row]["status"];
      loans[row].erase("written_off");
      loans[row]["member"] = "alder";
    }
    EXPECT_EQ(borrowed, loans);
  }

  // The exports of payments and of the party's statement have all that was wired back.
  void expect_wires_to_add_up() {
    int64_t wired_back = 0;
    for (const CsvRow& row : table("journal")) {
      if (row.at("kind") == "payback" && row.at("account") == "bank")
        wired_back += cents(row.at("debit"));
    }
    const auto total_in = [&](const std::string& target, auto is_payback) {
      int64_t sum = 0;
      for (const CsvRow& row : table(target))
        sum += is_payback(row) && !pool::is_ref_of_credit(row.at("reference"))
                   ? cents(row.at("total"))
                   : 0;
      return sum;
    };
    EXPECT_EQ(wired_back, total_in("statement?format=csv",
                                   [](const CsvRow& row) { return row.at("entry") == "pay"; }));
    EXPECT_EQ(wired_back, total_in("payments?format=csv", [](const CsvRow& row) {
                return row.at("status") == "paid back" || row.at("status") == "reversed";
              }));
  }

 private:
  std::mt19937_64 dice_{test_seed(GetParam())};
  std::string undecided_;
  std::vector<json> accepted_;
  std::vector<json> undoings_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClosedDays, ::testing::Range<uint32_t>(1, 7));

// BOOK-39: a loan's row keeps only a few of its instalments.
TEST(PaymentsExport, HasTheDueDateOfALoanWithManyInstalments) {
  LoanDesk desk;
  const std::string loan = desk.lend(0, 30);
  for (int wires = 0; wires < 12; ++wires) desk.commit(desk.wire("1"));
  desk.commit(desk.order("extend", "", {{"loan", loan}, {"due", desk.day(60)}}));
  EXPECT_THAT(desk.bank.call("viewer", "GET /v1/payments?format=csv").text,
              ::testing::HasSubstr(desk.day(60)));
}

TEST_P(ClosedDays, ReportsAgreeAndNeverChange) {
  commit({{"operation", "grant"}, {"ref", "G"}, {"counterparty", "mill"}, {"amount", "1500"}});
  // The clerk's midnight is at any half hour of UTC, and no sooner than half a day from now.
  uint64_t end_ms = (bank.loop.unix_time_ms() / kHourMs + 13) * kHourMs + roll(20) * kHourMs / 2;
  std::map<uint64_t, std::map<std::string, std::string>> at_bank;
  std::map<uint64_t, std::map<std::string, std::string>> at_mill;
  Balances by_days;
  for (int days = 0; days < 6 && !HasFailure(); ++days, end_ms += kDayMs) {
    const std::string until = "until=" + time_text(end_ms);
    SCOPED_TRACE(until);
    const bool is_quiet = days == 5 || (days > 0 && roll(6) == 0);
    const json before = get("loans?until=" + time_text(end_ms - kDayMs)).at("loans");
    for (int acts = is_quiet ? 0 : 3 + roll(6); acts > 0; --acts) {
      go_to(end_ms - (1 + acts * (1 + roll(2))) * kHourMs);
      act();
    }
    bank.loop.run_for(30s);  // For refunds and credits, which wallets see to by themselves.
    const json foreseen = get("loans?as_of=" + time_text(end_ms)).at("loans");
    go_to(end_ms);

    const json loans = get("loans?" + until).at("loans");
    EXPECT_EQ(foreseen, loans);
    expect_lists_to_agree(loans, until);
    expect_totals_to_agree(loans, until);
    expect_value_dates_to_agree(loans, until);
    expect_the_borrower_to_agree(loans, until);
    const auto journal = table("journal?from=" + time_text(end_ms - kDayMs) + "&" + until);
    EXPECT_EQ(by_days = balances_in(journal, by_days), balances_in(table("journal?" + until)));
    if (is_quiet) expect_no_income_from_write_offs(before, loans, balances_in(journal));
    at_bank[end_ms] = reports_of(bank, end_ms, "mill");
    at_mill[end_ms] = reports_of(mill, end_ms, "alder");
  }
  expect_wires_to_add_up();

  bank.cut_power_and_restart();
  bank.wait_until_ready();
  TestService from_seed(consortium::kAlder, bank);
  start_as_a_copy(from_seed);
  for (auto& [end, reports] : at_bank) {
    EXPECT_EQ(reports_of(bank, end, "mill"), reports);
    EXPECT_EQ(reports_of(mill, end, "alder"), at_mill[end]);
    // The seed restores no clerk's name, which only the party's statement has.
    for (const auto& [target, text] : reports_of(from_seed, end, "mill"))
      EXPECT_TRUE(target.starts_with("statement") || text == reports[target]) << target << text;
  }
}

}  // namespace
}  // namespace pledger::service::closed_days_test
