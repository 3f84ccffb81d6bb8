// Sessions, password throttles and consents live in memory. In a group they are also kept in the
// store, so that the next leader carries on with them, and likewise at a host, which closes idle
// wallets. Consents are always kept.
#pragma once

#include "service/clerks/consents.h"
#include "service/clerks/sessions.h"
#include "service/clerks/throttle.h"
#include "wallet/store/store.h"

namespace pledger::service {

// Used from the wallet's loop.
class Handover {
 public:
  Handover(const Loop& loop, wallet::Store& store, Sessions& sessions, Throttle& throttle,
           Consents& consents, bool keeps_all);

  // Unless `is_trusted`, as after a restore, what was saved is erased.
  Result<> load(bool is_trusted);
  // Writes what has changed, with this task's other writes. It costs nothing if nothing has.
  void save();

 private:
  struct Table {
    std::string_view name;
    HandoverPart& owner;
    bool is_kept = false;
    HandoverPart::Rows saved{};
  };

  wallet::Store& store_;
  const Calendar calendar_;
  std::array<Table, 3> tables_;
};

}  // namespace pledger::service
