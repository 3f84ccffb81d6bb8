// A restored store has the clerks, credentials and policy of an earlier day, or none, and the
// ledger cannot bring those up to date. So the wallet trusts none of them until an administrator
// confirms.
//
// The ledger shows a store that it is stale in two ways: by a transaction of its own that it lacks,
// and by another store's declaration that replaces it. Both depend only on the ledger's order,
// unless the operator did not say which stores are replaced: then it is those that were not
// running. journal/which-copy-replaces-which.md has the rule.
#pragma once

#include <atomic>

#include "service/clerks/audit_trail.h"
#include "service/clerks/consents.h"
#include "service/clerks/provenance.h"
#include "service/clerks/repair.h"
#include "service/clerks/sessions.h"
#include "service/clerks/staff.h"

namespace pledger::service {

// Used from the wallet's loop.
class Restore {
 public:
  // A host gives `in_order`, on which the file of the generation is written.
  Restore(wallet::Store& store, wallet::Marks& marks, Staff& staff, Sessions& sessions,
          Consents& consents, std::filesystem::path data, Workers* in_order = nullptr)
      : store_(store),
        marks_(marks),
        staff_(staff),
        sessions_(sessions),
        consents_(consents),
        data_(std::move(data)),
        in_order_(in_order) {}

  // The staff must be loaded. If the store was put back, this ends their credentials.
  Result<> load();

  // The ledger holds a request under the party's key that another store made.
  void on_others_request();
  // It holds a request that this store made, and has forgotten.
  void on_forgotten_request(ledger::Position position) {
    on_stale(position, "a request of this wallet that its store does not know of");
  }
  // The wallet has read the party's whole past, and that is not empty.
  void on_past_read();
  void on_caught_up();
  // A wallet that reopens, as after a recovery, has been running all along if it had caught up.
  bool has_caught_up() const { return has_caught_up_; }
  void note_had_caught_up() { has_caught_up_ = true; }
  // Call it in the task in which a clerk changes a clerk or the policy. A restored store's first
  // such change, which may be the confirmation, declares it.
  void on_change_by_clerk();
  // The same for the operator's change, which declares nothing.
  void on_change_of_access();
  // Gives `admin` the repair's credentials. It is a change of access. Its sessions are told `why`.
  Result<> reset_administrator(const Repair& repair,
                               const char* why = "the operator set a new password for you");
  // The same in the storage of a wallet that is not running, which may be empty.
  static Result<> reset_administrator(wallet::Storage& storage, const Repair& repair,
                                      const char* action = AuditTrail::kResetAdministrator);
  // Whether it is word of a restore that an image has kept, and the operator has given later word.
  bool is_outdated(const Repair& repair) const;

  // Stands for the tokens and sessions that are in force now. Any thread may read it.
  struct Credentials {
    std::atomic<bool> have_ended = false;  // By a restore that has come to light since.
  };
  std::shared_ptr<const Credentials> credentials() const { return credentials_; }

  bool is_only_copy() const;  // As far as it knows.
  bool is_unconfirmed() const { return provenance_.stage != Provenance::Stage::current; }
  // The ledger then hears of no change, and the store before it still counts as current.
  bool is_undeclared() const { return provenance_.succession.step == Succession::Step::undeclared; }
  bool is_on_trial() const { return provenance_.is_on_trial; }
  // Fails with `restored` while it is unconfirmed.
  Result<> check_confirmed() const;
  // Clerks get their passwords back. Tokens stay ended. It is a change of access.
  Result<> confirm();

 private:
  void on_mark(const wallet::Marks::Seen& mark);
  void on_others_mark(const wallet::Marks::Seen& mark);
  void on_declared_by_another(ledger::Position position, wallet::CopyId copy);
  bool is_replaced_by(ledger::Position position, wallet::CopyId copy) const;
  void on_unknown_past();
  void on_stale(ledger::Position position, std::string_view sign);
  void on_sign(std::string_view sign);
  void begin_restore();
  void set_step(Succession::Step step);
  void advance_generation();

  wallet::Store& store_;
  wallet::Marks& marks_;
  Staff& staff_;
  Sessions& sessions_;
  Consents& consents_;
  std::filesystem::path data_;
  Workers* in_order_;
  Provenance provenance_;
  bool has_caught_up_ = false;  // Since its process started.
  std::shared_ptr<Credentials> credentials_ = std::make_shared<Credentials>();
  std::vector<wallet::StoreId> stores_met_;  // Under release 0.4.
};

}  // namespace pledger::service
