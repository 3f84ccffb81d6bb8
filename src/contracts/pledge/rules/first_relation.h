// The relation of a ledger that deployed `pledge/1`. A pledge spends a marker that comes from the
// invoice and the member's first key, so that key can test guesses even once it has been replaced.
// Such a ledger cannot move on, since no book would know of these pledges.
#pragma once

#include "contracts/pledge/rules/relation.h"

namespace pledger::pledge {

struct FirstWitness final : proof::Witness {
  // Completes a frame that has its sender, and spends and makes nothing yet.
  FirstWitness(notes::Frame base, const Pledge& pledge, notes::Membership bank);

  ledger::ContractId contract() const override { return first_contract(); }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override;
  Result<ledger::Statement> statement(const ledger::LedgerId& ledger,
                                      const ledger::Footing& anchor) const;

  notes::Frame frame;
};

}  // namespace pledger::pledge
