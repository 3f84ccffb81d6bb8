// Whether a wallet can answer its clerks, and if not, why. /readyz, the metrics and the log all say
// what this says.
#pragma once

#include "service/api/forecast.h"
#include "service/clerks/restore.h"
#include "wallet/wallet.h"

namespace pledger::service {

// An idle wallet calls no validator, so this one asks the ledger for a confirmation now and then.
// Used from the wallet's loop.
class Health {
 public:
  // A host watches the ledger for all its wallets, so those probe only in use, and log nothing.
  Health(Loop& loop, wallet::Wallet& wallet, const Restore& restore, bool is_hosted);

  // What keeps requests from their answers. Its code is one word that anyone may see.
  std::optional<Error> problem() const;
  bool is_ledger_reachable() const;
  // For clerks: how far the wallet is behind the ledger, if they would notice. It may name a
  // counterparty, so it must reach no log.
  std::optional<std::string> lag() const;

  // Runs `task` once `problem` rests on a recent call to the ledger, which takes a few seconds at
  // most. However often it is used, it makes at most one call a second.
  void when_probed(Task task);

 private:
  wallet::Progress records() const;
  void watch();
  void probe_if_older_than(Duration age);
  void note_confirmed(ledger::Position position);
  // What the wallet should have read by now.
  ledger::Position overdue() const;
  void release_waiters();
  void log_changes();

  Loop& loop_;
  wallet::Wallet& wallet_;
  const Restore& restore_;
  const bool is_hosted_;
  Instant probed_at_;  // When the last probe was sent or, once it has an answer, answered.
  bool is_probing_ = false;
  Instant out_of_reach_at_ = Instant::min();  // Nobody is to blame for a wait until then.
  uint64_t busy_before_probe_ = 0;            // The client's count of such answers.
  // The positions that probes confirmed, by time. Of those that are overdue, only the last stays.
  std::map<Instant, ledger::Position> confirmed_;
  Forecast forecast_;
  std::vector<Task> waiters_;
  std::string logged_;
  Instant logged_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::service
