// The cash of the paybacks that a borrower has received, as far as it is unspent. That is what its
// wallet can repay unasked, and what it need not draw again when a payback is reversed.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "contracts/pool/wallet/codes.h"
#include "wallet/store/store.h"

namespace pledger::pool {

// The references of what a wallet does unasked, so that no copy of it does anything twice.
std::string ref_of_repayment(const Place& payback);
std::string ref_of_redraw(const Place& payback, unsigned attempt);
std::optional<Place> payback_of_repayment(std::string_view ref);
std::optional<Place> payback_of_redraw(std::string_view ref);

// Cash has no name. A repayment is taken to spend the payback that its reference names, or else the
// oldest of just its amount. Anything else spends other cash first, and then the oldest payback's.
class PaybackCash {
 public:
  explicit PaybackCash(wallet::Store& store) : store_(store) {}

  Result<> load();
  Result<> erase_saved();
  void set(const Place& payback, Amount unspent);
  // Takes a transaction's lines, and the cash that is then left for paybacks to be part of.
  void apply(std::span<const wallet::HistoryLine> lines, Amount cash);

  const absl::btree_map<Place, Amount>& unspent() const { return unspent_; }
  Amount left_of(const Place& payback) const;

 private:
  struct Saved {
    Place payback;
    Amount unspent;
  };

  void remember(const Saved& saved);
  void spend(const wallet::Request& repayment);

  wallet::Store& store_;
  absl::btree_map<Place, Amount> unspent_;
  absl::btree_set<std::pair<Amount, Place>> by_amount_;
  Amount total_;
};

}  // namespace pledger::pool
