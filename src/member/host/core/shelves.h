// The members' mail, as it rests in the host's store. All of it can be read again from the ledger.
//
// A *stop* is a seal at which a wallet's cursor may be, such as any that has mail. The shelves keep
// the few nodes of the tree that lead from each stop to every later seal, so they grow with the
// members' own rows and not with the ledger.
#pragma once

#include "host/core/mail.h"

namespace pledger::host {

class Shelves {
 public:
  // One reading of the ledger. It writes nothing until a certificate covers it.
  class Filing {
   public:
    // `last_stop` is the end of the last stop up to `from`.
    Filing(SharedSeal from, ledger::Position last_stop);
    void add_seal(const SharedSeal& seal);
    // These two are of the seal that was added last.
    void add_stop();
    void add_parcel(const notes::Address& member, const Parcel& parcel);

    const SharedSeal& last() const { return last_; }
    ledger::Position last_stop() const { return last_stop_; }
    // Returns the bridge over the seals that it has written.
    Bridge write_to(Shelves& shelves);

   private:
    void add_nodes(const Bridge& nodes);

    SharedSeal last_;
    ledger::Position last_stop_;
    ledger::Position written_to_;
    Bridge bridge_;
    std::vector<wallet::LateNode> nodes_;
    std::map<ledger::SealNumber, ledger::SealHash> stops_;
    std::map<ledger::SealNumber, std::map<notes::Address, Bytes>> parcels_;
  };

  explicit Shelves(wallet::Store& store) : store_(store) {}

  Result<std::optional<ledger::SealHash>> stop_at(ledger::SealNumber seal) const;
  // From the end of a stop, or from 0, to the end of a later seal. None if a node is not here.
  Result<std::optional<Bridge>> bridge(ledger::Position from, ledger::Position to) const;
  // The member's first parcels after that seal. They need not be durable, since a crash
  // only makes the host read the same ones again.
  Result<std::vector<Parcel>> parcels(const notes::Address& member, ledger::SealNumber after,
                                      size_t most) const;
  // The seals of those parcels.
  Result<std::vector<ledger::SealNumber>> seals_with_mail(const notes::Address& member,
                                                          ledger::SealNumber after,
                                                          size_t most) const;
  void erase_parcel(const notes::Address& member, ledger::SealNumber seal);
  // The store must be durable.
  Result<> clear();
  // For when the store goes back to an earlier seal.
  void forget_nodes() { known_nodes_.clear(); }

 private:
  Result<std::optional<ledger::TreeHash>> node(const wallet::NodeId& id) const;

  wallet::Store& store_;
  // The wallets that open after a start all need the same few.
  mutable std::map<std::pair<ledger::Position, size_t>, ledger::TreeHash> known_nodes_;
};

}  // namespace pledger::host
