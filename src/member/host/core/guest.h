// What a host needs to know of each of its members.
#pragma once

#include "wallet/wallet.h"

namespace pledger::host {

// A member's open wallet, with whatever serves it. It is made, used and destroyed on its lane.
class Guest {
 public:
  virtual ~Guest() = default;
  virtual wallet::Wallet& wallet() = 0;
  // Whether it must stay open even if its wallet is at rest.
  virtual bool is_in_use() const { return false; }
};

struct Member {
  notes::ViewingKey key;
  // Runs on a worker, and only once the last storage that it gave has been destroyed.
  std::function<Result<std::shared_ptr<wallet::Storage>>()> open_storage;
  // Opens the wallet on these ports, and on the host's known validators.
  std::function<Result<std::unique_ptr<Guest>>(wallet::Ports)> open;
  // Runs on a disk worker, once a wallet that was at rest has closed. If the host stops between
  // `open_storage` and this, the next must `wake` the member, or `wake_at_leisure`.
  std::function<void()> on_rest = [] {};
  // Runs on the lane, once a wallet that made a mistake has been destroyed. See Bulkhead.
  std::function<void()> on_mistake = [] {};
  // Runs on the lane, when the wallet has come to have pending requests, or no longer has any. It
  // tells the next host whom to wake at once, and may be lost.
  std::function<void(bool)> on_busy = [](bool) {};
  bool was_busy = false;  // As the last host left that.
};

}  // namespace pledger::host
