// The unspent cash of each reference whose payment came back or failed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "contracts/pool/wallet/codes.h"
#include "wallet/contract.h"

namespace pledger::pool {

// Only with this is a draw-and-pay tried again without a new draw. A reference's cash is its draw
// and what came back, less its payments and its repayment. Other requests are taken to spend other
// cash first, and then the oldest. It follows from the member's history, so the seed restores it.
class ReturnedCash {
 public:
  using Lines = std::span<const wallet::HistoryLine>;

  explicit ReturnedCash(wallet::Host& host) : host_(host), store_(host.store()) {}

  Result<> load();
  Result<> erase_saved();
  // Takes a transaction's lines after LineBook::apply, and the cash that is then not reserved.
  // Returns the references for which it has kept cash.
  std::vector<std::string> apply(ledger::Position position, Lines lines, Amount cash);

  // `ref` is as judging::number_of gives it. Both are zero if it has no cash.
  Amount left_for(uint64_t ref) const { return kept_for(ref).amount; }
  Amount drawn_for(uint64_t ref) const { return kept_for(ref).drawn; }
  Amount total() const { return total_; }
  // Whether it is a committed repayment, whose reference has the cash of a later try's draw.
  bool has_more_to_repay(const wallet::RequestState& repayment) const;

 private:
  struct Kept {
    uint64_t number = 0;  // They rise.
    std::string ref;
    Amount amount;
    Amount drawn;  // By the reference's standing draw.
  };

  Kept kept_for(uint64_t ref) const;
  // The last such request that had committed by the end of this transaction.
  std::optional<wallet::RequestState> last_commit(Operation operation, const std::string& ref,
                                                  ledger::Position position, Lines lines) const;
  bool came_before(const wallet::RequestState& repayment, const wallet::RequestState& draw) const;
  // What a reference has once a payment has failed, or `back` has come back.
  Kept work_out(const std::string& ref, Amount back, ledger::Position position, Lines lines,
                Amount cash);
  void spend(const std::string& ref, Amount amount);
  void save(const Kept& kept);
  void remember(const Kept& kept);

  const wallet::Host& host_;
  wallet::Store& store_;
  std::map<uint64_t, Kept> kept_;
  absl::flat_hash_map<uint64_t, uint64_t> numbers_;  // By reference.
  Amount total_;
};

}  // namespace pledger::pool
