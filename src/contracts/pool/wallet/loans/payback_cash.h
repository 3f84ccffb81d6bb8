// The cash of the paybacks that a borrower has received, as far as it is unspent. That is what its
// wallet can repay unasked, and what it need not draw again when a payback is reversed.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "contracts/pool/wallet/line_book.h"

namespace pledger::pool {

// The references of what a wallet does unasked, so that no copy of it does anything twice.
std::string ref_of_repayment(const Place& payback);
std::string ref_of_redraw(const Place& payback, unsigned attempt);
std::optional<Place> payback_of_repayment(std::string_view ref);
// A repayment with such a reference gives back a draw that its refund did not need.
std::optional<Place> payback_of_redraw(std::string_view ref);

// Cash has no name. A repayment is taken to spend the payback that its reference names, or else the
// oldest of just its amount, or else the oldest that it may be for. A refund spends its own
// payback, and then the newest of its line. Anything else spends other cash first, and then the
// oldest payback's.
class PaybackCash {
 public:
  struct Unspent {
    Amount amount;
    MemberId bank = 0;
  };
  using Shares = std::map<Place, Amount>;  // By payback.
  // These say of a payback, and of a repayment, that the two belong together only if they match.
  using IsKept = absl::FunctionRef<bool(const Place&)>;
  using HasOwnCash = absl::FunctionRef<bool(const wallet::Request&)>;
  // Whether a payback had come after a repayment, before a recovery changed their order.
  using IsLater = absl::FunctionRef<bool(const wallet::Request&, const Place&)>;

  explicit PaybackCash(wallet::Store& store) : store_(store) {}

  // Release 0.5 did not save which bank a payback came from. It also kept the cash of any draw
  // whose reference was spelt like a reversal's, which has no bank and is plain cash.
  Result<> load(absl::FunctionRef<Result<std::optional<MemberId>>(const Place&)> bank_of);
  Result<> erase_saved();
  void add(const Place& payback, MemberId bank, Amount amount);
  void keep_within(Amount cash);  // The oldest payback's goes first.
  // Takes a transaction's lines, and the cash that is then left for paybacks to be part of.
  void apply(std::span<const wallet::HistoryLine> lines, const LineBook& book, Amount cash,
             IsLater is_later, IsKept is_kept, HasOwnCash has_own_cash);

  const absl::btree_map<Place, Unspent>& unspent() const { return unspent_; }
  // The cash that the refund of this reversal would spend. `kept` gives what it may not have of
  // each payback.
  Shares shares_for(const LineBook::Reversal& reversal,
                    absl::FunctionRef<Amount(const Place&)> kept) const;

 private:
  void remember(const Place& payback, Unspent unspent);
  // Returns how much of the amount was there.
  Amount take(Place payback, Amount amount);
  void spend(const wallet::Request& repayment, IsLater is_later, IsKept is_kept,
             HasOwnCash has_own_cash);

  wallet::Store& store_;
  absl::btree_map<Place, Unspent> unspent_;
  absl::btree_set<std::pair<Amount, Place>> by_amount_;
  Amount total_;
};

}  // namespace pledger::pool
