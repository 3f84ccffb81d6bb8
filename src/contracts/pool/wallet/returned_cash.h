// The cash that banks have sent back to the member, as far as it is unspent. That of a draw whose
// first payment was rejected or withdrawn counts as sent back too.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "contracts/pool/wallet/codes.h"
#include "wallet/contract.h"

namespace pledger::pool {

// Only with this may a draw-and-pay be tried again without a new draw. It is gone once a payment or
// a repayment has the same reference. Other requests are taken to spend other cash first, and then
// the oldest. It follows from the member's history, so the seed restores it.
class ReturnedCash {
 public:
  explicit ReturnedCash(wallet::Host& host) : host_(host), store_(host.store()) {}

  Result<> load();
  Result<> erase_saved();
  // Takes a transaction's lines after LineBook::apply, and the cash that is then not reserved.
  // Returns the references for which it has kept cash.
  std::vector<std::string> apply(std::span<const wallet::HistoryLine> lines, Amount cash);

  // `ref` is as judging::number_of gives it.
  Amount left_for(uint64_t ref) const;
  Amount total() const { return total_; }

 private:
  struct Kept {
    uint64_t number = 0;  // They rise.
    std::string ref;
    Amount amount;
  };

  bool leaves_its_draw(const wallet::Decision& decision) const;
  void keep(const std::string& ref, Amount amount);
  void remember(const Kept& kept);
  void spend(const std::string& ref);

  const wallet::Host& host_;
  wallet::Store& store_;
  std::map<uint64_t, Kept> kept_;
  absl::flat_hash_map<uint64_t, uint64_t> numbers_;  // By reference.
  Amount total_;
};

}  // namespace pledger::pool
