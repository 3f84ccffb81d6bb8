// Reads the ledger once, and sorts the rows of each seal by the member that they are for.
#pragma once

#include "host/core/search.h"
#include "wallet/sync/feed.h"
#include "wallet/sync/seal_scanner.h"

namespace pledger::host {

using Parcels = std::map<Seat, Parcel>;

// It reads every detail file, so what it asks for does not depend on whose rows it finds.
// Used from one loop. A callback may destroy it.
class Sorter {
 public:
  struct Parts {
    Loop& loop;
    Workers& workers;
    wallet::Client& client;  // No other feed may use it.
    ledger::ActCheck check_acts;
    Search* search = nullptr;                // With none it finds nothing, and reads no details.
    std::optional<notes::Address> newcomer;  // See wallet::Feed.
    // Gets each seal in order, certified or not.
    std::function<void(const SharedSeal&, Parcels)> on_seal;
    std::function<void(const Error&)> on_error;  // As the feed gives it. Nothing follows.
  };

  // Goes on after `from`, or from the genesis if that is null.
  Sorter(Parts parts, const SharedSeal& from);

  // A key that is added to the search now is tried on every seal after this one.
  const SharedSeal& searched() const { return searched_; }
  // Gives no more seals until the task that it returns has run.
  Task hold();

 private:
  void receive(const Result<SharedSeal>& seal);
  void sort_next();
  void on_hits(const std::vector<Search::Hit>& hits);

  const Parts parts_;
  wallet::Feed feed_;
  wallet::SealScanner details_;  // Its key is nobody's.
  size_t unsorted_ = 0;
  SharedSeal searched_;
  bool is_sorting_ = false;
  bool is_held_ = false;
  std::optional<Error> error_;
  Lifetime lifetime_;
};

}  // namespace pledger::host
