// Looks for the certificate of a seal that a store has had from before it was certified. On an idle
// ledger no later seal comes to cover it.
#pragma once

#include "wallet/link/client.h"

namespace pledger::wallet {

// A relay sees which seal is asked for, so the choice must not depend on what a member owns.
class CertificateFetch {
 public:
  // It asks until it is destroyed, or has run `on_certified`.
  CertificateFetch(Loop& loop, Client& client, const ledger::SealHeader& header, Task on_certified);

 private:
  void ask();

  Loop& loop_;
  Client& client_;
  const ledger::SealHeader header_;
  Task on_certified_;
  size_t asks_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
