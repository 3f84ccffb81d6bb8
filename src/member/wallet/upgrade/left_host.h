// A hosted wallet notes no acts, since its host does that for all. Release 0.5 did not make up for
// it when the member left with its store, which then lacked proposals and named wrong period ends.
// Such a store forgets what it noted of governance, and reads the ledger again from its member's
// admission.
//
// A recovery may have lost the history that this needs, and release 0.6 then left the store as it
// was. So after a recovery the store first forgets only its ends of periods, and goes on working
// while it finds out whether that history can be read.
#pragma once

#include "wallet/sync/bookmark.h"
#include "wallet/sync/dry_run.h"
#include "wallet/upgrade/tables.h"

namespace pledger::wallet {

class LeftHost {
 public:
  struct Parts {
    Loop& loop;
    Workers& scanning;
    Transport& transport;
    Store& store;
    std::shared_ptr<const Client::Validators> validators;
    ledger::ActCheck check_acts;
    std::shared_ptr<Commons> commons;
    notes::Address member;
    std::function<void()> reopen;
  };

  explicit LeftHost(Parts parts) : parts_(std::move(parts)) {}

  Result<> open(LastWriter last_writer);  // Call it before the follower opens.
  bool on_caught_up();                    // True if the wallet must now open again.

 private:
  enum class Stage : uint8_t { none, catching_up, due, catching_up_from_06, awaiting_history };
  friend constexpr Stage last_value(Stage) { return Stage::awaiting_history; }

  // It has a client of its own, since a client serves one feed.
  struct Probe {
    Probe(const Parts& parts, Task on_stuck, Task done);

    Client client;
    FollowerPorts ports;
    DryRun dry_run;
  };

  Result<> forget_ends();
  void probe();
  void enter(Stage stage);

  Parts parts_;
  Stage stage_ = Stage::none;
  std::optional<Probe> probe_;
  Timer next_;
};

}  // namespace pledger::wallet
