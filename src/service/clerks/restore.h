// A restored store has the clerks, credentials and policy of an earlier day, or none, and the
// ledger cannot bring those up to date. So the wallet trusts none of them until an administrator
// confirms.
#pragma once

#include "service/clerks/provenance.h"
#include "service/clerks/sessions.h"
#include "service/clerks/staff.h"

namespace pledger::service {

// Used from the wallet's loop.
class Restore {
 public:
  Restore(wallet::Store& store, Staff& staff, Sessions& sessions, std::filesystem::path data)
      : store_(store), staff_(staff), sessions_(sessions), data_(std::move(data)) {}

  // The staff must be loaded. If the store was put back, this ends their credentials.
  Result<> load();

  // The ledger holds a request under the party's key that this store knew nothing of.
  void on_unknown_request();
  void on_caught_up();
  // Call it in the task that changes a clerk or the policy.
  void advance_generation();

  bool is_unconfirmed() const { return provenance_.stage != Provenance::Stage::current; }
  // Fails with `restored` while it is unconfirmed.
  Result<> check_confirmed() const;
  // Clerks get their passwords back. Tokens stay ended.
  Result<> confirm();

 private:
  void end_credentials();

  wallet::Store& store_;
  Staff& staff_;
  Sessions& sessions_;
  std::filesystem::path data_;
  Provenance provenance_;
  bool has_caught_up_ = false;
};

}  // namespace pledger::service
