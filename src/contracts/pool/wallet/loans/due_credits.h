// What a bank's wallet has yet to do about credits: see rules/credit.h.
#pragma once

#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::pool {

class DueCredits {
 public:
  static constexpr std::string_view kTable = "due_credits.1";  // By id.

  struct Due {
    Place id;  // Of a loan to settle, or of a payback whose credit a correction has taken away.
    MemberId borrower = 0;
    Settlement settlement;
    std::string ref_to_reverse;  // Empty for a loan.
  };

  explicit DueCredits(wallet::Store& store) : store_(store) {}

  Result<> load() {
    return store_.list_as<Due>(kTable).map([this](const std::vector<Due>& saved) {
      for (const Due& due : saved) all_[due.id] = due;
    });
  }
  void put(const Due& due) { store_.put(kTable, encode(due.id), encode(all_[due.id] = due)); }
  void erase(const Place& id) {
    if (all_.erase(id) > 0) store_.erase(kTable, encode(id));
  }
  const std::map<Place, Due>& all() const { return all_; }

 private:
  wallet::Store& store_;
  std::map<Place, Due> all_;
};

}  // namespace pledger::pool
