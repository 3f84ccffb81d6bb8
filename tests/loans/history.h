// Random work on one line, by three clerks at each of two copies of a bank's wallet.
#pragma once

#include <random>

#include "loans/line_model.h"
#include "service/testing/test_service.h"

namespace pledger::loan_sim {

using nlohmann::json;
using service::TestService;

// Odd seeds play on format 3, whose paybacks are booked as release 0.6 books them.
consortium::TestGenesis genesis_for(uint64_t seed);

class History {
 public:
  // It returns once all the wallets are at rest.
  explicit History(uint64_t seed);

  int day_of(const json& date) const;
  bool goes_by_value_dates() const;
  // What the ledger has of the bank's committed payback with this reference.
  pool::Details details_of_payback(const std::string& ref) const;

  TestService bank;
  TestService copy{consortium::kAlder, bank};
  TestService mill{consortium::kMill, bank};
  // What the clerks said.
  std::map<std::string, Loan> payments;
  std::map<std::string, Payback> paybacks;

 private:
  int roll(int sides) { return int(random_() % sides); }
  const auto& any_of(const auto& map) { return *std::next(map.begin(), roll(int(map.size()))); }
  std::string date(int day) const;
  std::string fresh_ref() { return "R" + std::to_string(++refs_); }

  void play_round();
  void set_terms();
  std::string ask_for_a_loan();
  json new_payback();
  json wire_of_what_is_owed(TestService& office);
  void upload_wires(TestService& office);
  void act(TestService& office);
  void enter(TestService& office, const json& order);
  void decide_held(TestService& office);
  void rest();

  std::mt19937_64 random_;
  Terms terms_;
  size_t refs_ = 100;
  std::map<std::string, json> orders_;
  mutable std::map<std::string, pool::Details> stated_;
  std::vector<std::pair<TestService*, std::string>> files_;
};

}  // namespace pledger::loan_sim
