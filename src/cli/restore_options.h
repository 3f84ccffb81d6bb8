// What the verbs that give `admin` new credentials have in common.
#pragma once

#include "service/clerks/repair.h"
#include "service/folder/config.h"

namespace pledger::cli {

struct RestoreOptions {
  bool is_restore = false;
  bool is_beside = false;
  bool is_unsaid = false;  // Nobody has said whether the party's other wallets are lost.

  // All of the repair but its credentials. It calls the ledger, and warns if that does not answer.
  service::Repair occasion(const service::Config& config) const;
};

}  // namespace pledger::cli
