// Reads the ledger's past for members that had one before the host read for them.
#pragma once

#include <set>

#include "host/core/shelves.h"
#include "host/core/sorter.h"

namespace pledger::host {

// What reading the ledger takes. The references must outlive whoever is given them.
struct ReadingPorts {
  Loop& loop;
  Workers& workers;    // For checking and searching seals.
  size_t threads = 1;  // How many of those one search may use.
  wallet::Transport& transport;
  std::shared_ptr<const wallet::KnownValidators> validators;
  ledger::ActCheck check_acts;
};

// Used from the loop of `ports`.
class Backfill {
 public:
  struct Order {
    std::map<Seat, notes::ViewingKey> members;
    std::map<Seat, std::vector<notes::ViewingKey>> lent_keys;  // As in Mailroom.
    std::set<ledger::SealNumber> stops;                        // Beside those with mail.
    SharedSeal until;                                          // It must be a stop already.
  };

  // `done` may destroy it. It gets wallet::kUncertified if the order should be given again.
  Backfill(const ReadingPorts& ports, wallet::Store& store, Order order,
           std::function<void(Result<>)> done);

  const Order& order() const { return order_; }
  ledger::Position reached() const { return filing_.last() ? filing_.last()->header.end : 0; }

 private:
  void on_seal(const SharedSeal& seal, const Parcels& parcels);
  void end(Result<> result);

  const Order order_;
  const std::function<void(Result<>)> done_;
  wallet::Store& store_;
  wallet::Client client_;
  const ledger::Epoch epoch_ = client_.validators().set()->epoch();
  Search search_;
  std::map<Seat, notes::Address> addresses_;
  Shelves::Filing filing_{nullptr, 0};
  std::optional<Sorter> sorter_;
  Lifetime lifetime_;
};

}  // namespace pledger::host
