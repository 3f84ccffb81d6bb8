// What an operator does to a wallet's clerks and policy without being one of its clerks.
#pragma once

#include "service/clerks/clerk.h"
#include "wallet/marks.h"

namespace pledger::service {

// A wallet on one machine is stopped for this. A group's leader makes it while it runs.
struct Repair {
  Digest<struct RepairTag> id;  // Random. A repair that is sent again is made only once.
  std::optional<Clerk> administrator;
  bool is_restore = false;
  bool ends_approvals = false;
  // Only for a restore that is to run beside the party's other stores.
  std::optional<wallet::CopyId> new_copy{};
  // How many records had committed when the credentials were made, if the ledger answered.
  std::optional<ledger::Position> issued_at{};
};

}  // namespace pledger::service
