#include "loans/between_banks.h"

namespace pledger::loan_sim {
namespace {

using namespace std::chrono_literals;

struct Bank {
  std::string name;
  TestService& office;
  Terms terms{};
  LineModel lent{/*is_between_banks=*/true};
  std::vector<std::string> loans{};  // The payments that it has ever accepted.
  int64_t wired = 0;
};

class TwoBanks {
 public:
  explicit TwoBanks(uint64_t seed) : random_(seed), alder_(consortium::kAlder, genesis_for(seed)) {
    for (Bank& bank : banks_) {
      PLEDGER_CHECK(service::Provenance{.has_place = true}.save(*bank.office.storage).has_value());
      restart(bank);
    }
    for (Bank& bank : banks_) {
      commits(bank, {{"operation", "grant"}, {"amount", "900.00"}});
      set_terms(bank);
    }
  }

  void act(Counts& counts) {
    Bank& lender = banks_.at(roll(2));
    const int kind = lender.loans.empty() ? 0 : roll(10);
    if (kind < 6) return lend(lender, counts);
    if (kind == 6) return roll(2) == 0 ? restart(lender) : set_terms(lender);
    const std::string id = any_loan_of(lender);
    if (kind == 7) {
      const int due = payments_.at(id).due + roll(30);
      const json details{{"loan", id}, {"due", date(due)}};
      if (commits(lender, {{"operation", "extend"}, {"details", details}}))
        lender.lent.book(Extension{id, due});
    } else if (commits(lender, {{"operation", "cancel"}, {"ref", id}}) &&
               cancelled_.insert(id).second) {
      lender.lent.undo(id);
      other_of(lender).lent.undo(id);
      lender.wired -= payments_.at(id).amount;
      ++counts["cancellations between banks"];
    }
  }

  void audit() {
    for (Bank& bank : banks_) {
      const Bank& other = other_of(bank);
      const int64_t lent = audit_loans(bank.office, bank.lent);
      const int64_t borrowed = audit_loans(bank.office, other.lent);
      insist(lent - borrowed == bank.wired - other.wired && (lent == 0 || borrowed == 0),
             "only the bank that has wired more has loans out, for the difference", bank.name);
      const std::string journal = bank.office.call("viewer", "GET /v1/journal").text;
      const std::string debts = bank.office.call("viewer", "GET /v1/journal?side=borrowed").text;
      insist(balance_of("bank", journal) + balance_of("bank", debts) == other.wired - bank.wired &&
                 balance_of("loans ", journal) == lent && balance_of("loans ", debts) == -borrowed,
             "the journals have each wire between banks once", journal + debts);
    }
  }

 private:
  int roll(int sides) { return int(random_() % sides); }
  Bank& other_of(const Bank& bank) { return banks_.at(&bank == banks_.data() ? 1 : 0); }
  std::string any_loan_of(const Bank& bank) { return bank.loans.at(roll(int(bank.loans.size()))); }
  pool::Date today(pool::UtcOffset offset = {}) const {
    return date_at(alder_.loop.unix_time_ms(), offset);
  }
  std::string date(int day) const { return to_string(today() + day); }

  static void restart(Bank& bank) {
    bank.office.cut_power_and_restart();
    bank.office.wait_until_ready();
  }

  json ask(Bank& bank, const std::string& route, json order) {
    order.emplace("ref", "R" + std::to_string(++refs_));
    order["counterparty"] = other_of(bank).name;
    json answer = bank.office.call("enterer", "POST /v1/" + route + "?wait=30", order).json();
    bank.office.loop.run_for(2s);
    return answer;
  }
  bool commits(Bank& bank, const json& order) {
    return ask(bank, "requests", order).value("status", "") == "committed";
  }

  void set_terms(Bank& bank) {
    const pool::UtcOffset offset{int16_t(std::array{-12, 0, 9}.at(roll(3)) * 60)};
    bank.terms = {10 + roll(60), int64_t{10} * roll(3), roll(3), today(offset) - today()};
    const json terms{{"rate", std::to_string(bank.terms.rate)},
                     {"late_margin", std::to_string(bank.terms.late_margin)},
                     {"fee", std::to_string(bank.terms.fee)},
                     {"utc_offset", to_string(offset)}};
    insist(commits(bank, {{"operation", "terms"}, {"details", terms}}), "terms commit", terms);
  }

  void lend(Bank& lender, Counts& counts) {
    Bank& borrower = other_of(lender);
    Loan loan{"", 500 + roll(6'000), -roll(40), roll(40) - 15, lender.terms, payments_.size()};
    loan.goes_by_its_value_date = alder_.ledger.state()->format() >= ledger::Format::v4;
    Payback payback{.day = loan.value_date,
                    .parts = {.principal = loan.amount},
                    .goes_by_its_day = loan.goes_by_its_value_date};
    json order{{"amount", to_string(notes::Amount{loan.amount})},
               {"details", {{"due", date(loan.due)}}}};
    if (!borrower.loans.empty() && roll(3) == 0) {
      const std::string named = any_loan_of(borrower);
      if (!cancelled_.contains(named)) order["details"]["loan"] = payback.loan = named;
    }
    const json answer = ask(borrower, "draw-and-pay", order);
    insist(answer.contains("/pay/payment/id"_json_pointer), "a payment within its line", answer);
    payback.ref = loan.id = answer["pay"]["payment"]["id"];
    const json acceptance{{"operation", "accept"},
                          {"ref", loan.id},
                          {"details", {{"value_date", date(loan.value_date)}}}};
    insist(commits(lender, acceptance), "an acceptance within its line commits", acceptance);
    payments_[loan.id] = loan;
    lender.loans.push_back(loan.id);
    lender.wired += loan.amount;
    lender.lent.book(loan);
    borrower.lent.book(payback);
    ++counts["acceptances between banks"];
  }

  std::mt19937_64 random_;
  TestService alder_;
  TestService birch_{consortium::kBirch, alder_};
  std::array<Bank, 2> banks_{Bank{"alder", alder_}, Bank{"birch", birch_}};
  std::map<std::string, Loan> payments_;
  std::set<std::string> cancelled_;
  size_t refs_ = 100;
};

}  // namespace

void play_between_banks(uint64_t seed, Counts& counts) {
  TwoBanks banks(seed);
  for (int round = 0; round < 3; ++round) {
    for (int step = 0; step < 4; ++step) banks.act(counts);
    banks.audit();
  }
}

}  // namespace pledger::loan_sim
