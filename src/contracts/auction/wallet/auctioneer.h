#pragma once

#include "contracts/auction/rules/relation.h"
#include "contracts/auction/wallet/book.h"
#include "wallet/wallet.h"

namespace pledger::wallet {

// Makes a member's moves in auctions. Each is safe to repeat: the same move succeeds again with no
// second effect, and another in its place is a `conflict`. So nothing is resumed after a crash;
// the caller asks again. Used from the wallet's loop, and the caller bounds how many are open.
class Auctioneer {
 public:
  // Runs once the wallet shows the move, or with `not_deployed`, `not_found`, `auction_closed`,
  // `auction_full`, `conflict`, or an error of auction::make_witness.
  using Done = Callback<Result<auction::Listing>>;

  Auctioneer(const notes::SpendingKey& key, Wallet& wallet, Proving& proving, AuctionBook& book)
      : key_(key), wallet_(wallet), proving_(proving), book_(book) {}

  // The seller is this member, and `invoice` is as it was typed.
  void list(const std::string& invoice, Amount face_value, uint32_t max_bids, Done done);
  void bid(const auction::LotId& lot, auction::Rate rate, Done done);
  void close(const auction::LotId& lot, std::optional<MemberId> winner, Done done);

 private:
  // With no move, there is nothing left to do.
  struct Next {
    auction::Listing listing;
    std::optional<auction::Move> move;
  };
  struct Errand {
    // Looks at the newest seal, before each attempt and after the last.
    std::function<Result<Next>(const ledger::Fields&, MemberId self)> decide;
    Done done;
  };
  using ErrandPtr = std::shared_ptr<Errand>;

  void start(decltype(Errand::decide) decide, Done done);
  Task next_step(const ErrandPtr& errand);
  Result<> attempt(const ErrandPtr& errand);
  void send(const ErrandPtr& errand, const ledger::Transaction& transaction);

  notes::SpendingKey key_;
  Wallet& wallet_;
  Proving& proving_;
  AuctionBook& book_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
