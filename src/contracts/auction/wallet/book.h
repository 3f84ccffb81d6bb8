#pragma once

#include "contracts/auction/rules/offer.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

// The bids and awards that a member has sent or received. The ledger alone restores it.
// Used from the wallet's loop.
class AuctionBook final : public Listener {
 public:
  struct Entry {
    auction::Event event;
    ledger::Position position = 0;
  };

  explicit AuctionBook(const notes::ViewingKey& key) : key_(key) {}

  // Call it in the task that opens the wallet.
  Result<> attach(Follower& follower, Store& store);

  // A lot's entries, in the ledger's order.
  std::vector<Entry> entries(const auction::LotId& lot) const;
  std::optional<Entry> bid_of(const auction::LotId& lot, notes::MemberId bidder) const;
  std::optional<Entry> award_of(const auction::LotId& lot) const;

  // Tell it of each attempt before sending it, so that reading it back needs no detail file, and
  // again if it cannot commit.
  void expect(const ledger::Statement& statement);
  void abandon(const ledger::Statement& statement);

  bool made(const ledger::ScanRow& row) const override { return attempts_.contains(row.leaf); }
  void on_seal(const SealView& seal, std::span<const Finding> findings) override;

 private:
  struct Attempt {
    ledger::TreeHash leaf;
    ledger::DetailRow detail;
  };

  void read(const SealView& seal, const Finding& finding);
  void drop_attempt(const ledger::TreeHash& leaf);

  notes::ViewingKey key_;
  Follower* follower_ = nullptr;
  Store* store_ = nullptr;
  std::map<ledger::TreeHash, ledger::DetailRow> attempts_;
  std::map<auction::LotId, std::vector<Entry>> entries_;
};

}  // namespace pledger::wallet
