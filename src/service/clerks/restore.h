// A restored store has the clerks, credentials and policy of an earlier day, or none, and the
// ledger cannot bring those up to date. So the wallet trusts none of them until an administrator
// confirms.
#pragma once

#include "service/clerks/provenance.h"
#include "service/clerks/repair.h"
#include "service/clerks/sessions.h"
#include "service/clerks/staff.h"
#include "wallet/marks.h"

namespace pledger::service {

// Used from the wallet's loop.
class Restore {
 public:
  Restore(wallet::Store& store, wallet::Marks& marks, Staff& staff, Sessions& sessions,
          std::filesystem::path data)
      : store_(store), marks_(marks), staff_(staff), sessions_(sessions), data_(std::move(data)) {}

  // The staff must be loaded. If the store was put back, this ends their credentials.
  Result<> load();

  // The ledger holds a request or a mark under the party's key that another store made.
  void on_other_store(ledger::Position position);
  // The wallet has seen the ledger reach this position, and has yet to read it.
  void on_passed_over(ledger::Position end);
  // It holds a request that this store made, and has forgotten.
  void on_forgotten_request() { on_forgotten("a request of this wallet"); }
  void on_caught_up();
  // Call it in the task that changes a clerk or the policy.
  void on_change_of_access();
  // What `reset-admin` does to a stopped wallet's store, for one that is running. It is a
  // change of access.
  Result<> reset_administrator(const Repair& repair);

  bool is_unconfirmed() const { return provenance_.stage != Provenance::Stage::current; }
  // Fails with `restored` while it is unconfirmed.
  Result<> check_confirmed() const;
  // Clerks get their passwords back. Tokens stay ended. It is a change of access.
  Result<> confirm();

 private:
  // Then whichever store made that transaction ran beside this one, and is not its successor.
  bool was_running_at(ledger::Position position) const {
    return has_caught_up_ || position < passed_over_;
  }
  void on_others_mark(ledger::Position position, bool was_met);
  void on_forgotten(std::string_view sign);
  void on_put_back(std::string_view sign);
  void end_credentials();
  void suspend_clerks();
  void advance_generation();

  wallet::Store& store_;
  wallet::Marks& marks_;
  Staff& staff_;
  Sessions& sessions_;
  std::filesystem::path data_;
  Provenance provenance_;
  bool has_caught_up_ = false;
  ledger::Position passed_over_ = 0;
};

}  // namespace pledger::service
