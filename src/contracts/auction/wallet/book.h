// The bids and awards that a member has sent or received. The ledger alone restores them.
#pragma once

#include "contracts/auction/rules/offer.h"
#include "wallet/store/store.h"

namespace pledger::auction {

class Book {
 public:
  struct Entry {
    Event event;
    ledger::Position position = 0;
  };

  Result<> load(wallet::Store& store);
  Result<> erase_saved();
  void add(const Entry& entry);

  // A lot's entries, in the ledger's order.
  std::vector<Entry> entries(const LotId& lot) const;
  std::optional<Entry> bid_of(const LotId& lot, notes::MemberId bidder) const;
  std::optional<Entry> award_of(const LotId& lot) const;

 private:
  wallet::Store* store_ = nullptr;
  std::map<LotId, std::vector<Entry>> entries_;
};

}  // namespace pledger::auction
