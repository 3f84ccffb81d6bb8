// The requests that a wallet had made by itself, when a recovery has lost them.
//
// Each is named after its cause, so that all copies of a wallet give it one request key, and the
// ledger takes it once. A cause that was lost comes back with a new id, so the duty gets a new
// name.
#pragma once

#include "contracts/pool/wallet/loans/lending.h"

namespace pledger::pool {

// Whether its reference is one that a wallet gives to a duty.
bool is_named_as_a_duty(const wallet::Request& request);

// The payback that a borrower's duty repays, refunds, or draws for.
std::optional<Place> payback_behind(const wallet::Request& request);

struct LostDuties {
  const wallet::Host& host;
  const LineBook& book;
  const Lending& lending;
  const wallet::LostTransfers& transfers;

  // As ReplayRules::restate. The amount stays. It fails with `conflict` if the duty's cause has not
  // come back as it was, or if another copy of the wallet has seen to it.
  Result<wallet::Request> restate(const wallet::Request& duty, ledger::Position was_at) const;

 private:
  Result<std::string> new_ref_of(const wallet::Request& duty) const;
  bool is_named_after_an_open_cut(const wallet::Request& duty) const;
  Result<> fit_to_its_cause(wallet::Request& duty) const;
  Result<> fit_to_its_credit(wallet::Request& duty) const;
};

}  // namespace pledger::pool
