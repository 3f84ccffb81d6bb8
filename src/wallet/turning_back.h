// Takes a wallet back to the seal that a recovery of the ledger keeps.
//
// Most wallets have read no further, and lose at most their quick answers. One that has drops its
// later history, and everything that its contracts derive from the feed. It then reads the kept
// seals again for them alone, so its requests, its earlier history and its clerks' names stay.
// Each step that changes what the contracts have loaded ends in a reopening of the wallet.
#pragma once

#include "wallet/contract.h"
#include "wallet/losses.h"
#include "wallet/outage.h"

namespace pledger::wallet {

class TurningBack {
 public:
  struct Parts {
    Host& host;
    const Contracts& contracts;
    const Catalogue& catalogue;
    Book& book;
    const Outage& outage;
    Losses& losses;
  };

  explicit TurningBack(const Parts& parts) : parts_(parts) {}
  Result<> load();

  ledger::Epoch epoch() const { return saved_.epoch; }  // The newest that it has heeded.
  // Heeds the recoveries since then. The follower must have stopped, and the store be durable.
  // Returns whether the wallet must reopen.
  Result<bool> heed(const ledger::ValidatorSet& validators);

  // While this is set, the seals up to that one are for the contracts alone.
  const std::optional<ledger::KeptSeal>& rereads_to() const { return saved_.rereads_to; }
  // Call it when they have read that seal, and then reopen.
  void on_reread(const SealView& kept);

 private:
  struct Saved {
    ledger::Epoch epoch = 0;
    std::optional<ledger::KeptSeal> rereads_to;
  };

  Result<> drop_history(const ledger::KeptSeal& kept);
  Result<> forget_feed(const ledger::KeptSeal& kept);
  void lose(Loss::Kind kind, const RequestState& state, std::string about = {});
  Contract& contract_of(const Request& request) const;
  void save();

  Parts parts_;
  Saved saved_;
};

}  // namespace pledger::wallet
