// What is public of one ledger, worked out once for all the wallets of a process.
#pragma once

#include <mutex>

#include "contracts/pool/state.h"
#include "wallet/link/client.h"

namespace pledger::wallet {

// Thread-safe.
class Network {
 public:
  explicit Network(const ledger::Charter& charter) : validators_(Client::Validators::of(charter)) {}

  const ledger::LedgerId& id() const { return validators_->ledger; }
  const std::shared_ptr<const Client::Validators>& validators() const { return validators_; }

  // The pool as `fields` have it. Wallets that ask about the same fields get the same object.
  Result<pool::State::Ptr> pool_state(const ledger::Fields& fields);

 private:
  std::shared_ptr<const Client::Validators> validators_;
  std::mutex mutex_;
  std::map<Bytes, std::weak_ptr<const pool::State>> states_;
};

}  // namespace pledger::wallet
