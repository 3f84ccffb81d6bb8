// Pledging an invoice to one bank only. The bank that gets a pledge knows that its sender has not
// pledged that invoice to any other, and nobody else learns of it.
#pragma once

#include "notes/frame.h"
#include "proof/proof.h"

namespace pledger::pledge {

inline constexpr const char* kRelation = "pledge/1";
inline ledger::ContractId contract() { return proof::contract_id(kRelation); }

struct Pledge {
  std::string invoice;
  notes::Amount amount;
};

// What the bank reads in the note that a pledge sends it.
Pledge pledge_in(const notes::Content& content, const notes::Message& message);

// The rules that do not depend on the transaction. The errors are for the clerk.
Result<> check(const Pledge& pledge, const notes::Member& sender, const notes::Member& bank);

struct PledgeWitness final : proof::Witness {
  // Completes a frame that has its sender, and spends and makes nothing yet.
  PledgeWitness(notes::Frame base, const Pledge& pledge, notes::Membership bank);

  ledger::ContractId contract() const override { return pledge::contract(); }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override;
  Result<ledger::Statement> statement(const ledger::LedgerId& ledger,
                                      const ledger::Anchor& anchor) const;

  notes::Frame frame;
};

}  // namespace pledger::pledge
