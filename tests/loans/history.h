// Random work on one line, by three clerks at each of two copies of a bank's wallet.
#pragma once

#include <random>

#include "loans/line_model.h"
#include "service/testing/test_service.h"

namespace pledger::loan_sim {

using nlohmann::json;
using service::TestService;

void restore(TestService& office);  // From its seed alone, with new clerks.
// Odd seeds play on format 3, whose paybacks are booked as release 0.6 books them.
consortium::TestGenesis genesis_for(uint64_t seed);

class History {
 public:
  // It returns once all the wallets are at rest. With servicing, the ledger has format 4, it takes
  // transactions out of their order, and the second copy is sometimes made afresh from the seed.
  History(uint64_t seed, bool has_servicing);

  // A recovery loses the ledger's end, and all three wallets ask again. It returns once they are at
  // rest, with each payment's new id by its old one.
  std::map<std::string, std::string> recover();

  int day_of(const json& date) const;
  bool goes_by_value_dates() const;
  bool has_servicing() const { return has_servicing_; }
  // What the ledger has of the bank's committed payback with this reference.
  pool::Details details_of_payback(const std::string& ref) const;
  // For a committed acceptance or payback whose transaction took one key of the line's window, the
  // value of that key, if the ledger has it out of the order in which its wallet made them.
  std::optional<uint64_t> key_out_of_turn(const std::string& ref) const;
  // Of such a one: how many transactions had taken the whole window before it.
  size_t whole_windows_before(const std::string& ref) const { return whole_windows_.at(ref); }
  // Of this payback and those that were split on top of it, the ledger's first.
  std::string first_on_top_of(const std::string& ref) const;
  // Of such a one: whether an earlier key was left to a whole window, or never taken.
  bool is_beside_a_failure(const std::string& ref) const { return beside_a_failure_.contains(ref); }
  // Of such a one: whether a transaction that was made before it has a later key.
  bool took_a_freed_key(const std::string& ref) const { return with_freed_keys_.contains(ref); }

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
  void delay_validators();
  void set_terms();
  std::string ask_for_a_loan();
  json new_payback();
  json wire_of_what_is_owed(TestService& office);
  void upload_wires(TestService& office);
  void act(TestService& office);
  void do_servicing(TestService& office);
  void read_ledger() const;
  void enter(TestService& office, const json& order);
  void decide_held(TestService& office);
  void rest();
  void rest_after_all_duties();

  std::mt19937_64 random_;
  bool has_servicing_;
  ledger::SealNumber first_seal_ = bank.ledger.anchor().seal;
  Terms terms_;
  size_t refs_ = 100;
  std::map<std::string, std::string> ids_;  // Of payments, by their references.
  std::map<std::string, json> orders_;
  mutable std::map<std::string, pool::Details> stated_;
  mutable std::map<std::string, uint64_t> out_of_turn_;
  mutable std::map<std::string, std::string> first_on_top_;
  mutable std::set<std::string> beside_a_failure_;
  mutable std::set<std::string> with_freed_keys_;
  mutable std::map<std::string, size_t> whole_windows_;
  std::vector<std::pair<TestService*, std::string>> files_;
};

}  // namespace pledger::loan_sim
