// The pool's relation for requests, refusals and housekeeping.
#pragma once

#include "contracts/pool/rules/builder.h"
#include "notes/frame.h"

namespace pledger::pool {

struct RequestWitness final : proof::Witness {
  State::Ptr state;  // Only its terms count, and the transcript holds them to the ledger's.
  notes::SpendingKey key;
  notes::Membership sender;
  std::optional<notes::Membership> counterparty;
  ledger::Salt salt;
  Plan plan;
  std::optional<ledger::Salt> dummy_seed;  // As in notes::Frame.

  ledger::ContractId contract() const override { return pool::contract(); }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override;
  std::optional<Bytes> encoded() const override;

  // The one statement that this witness can satisfy, whether or not it does.
  Result<notes::Framed> assemble() const;
};

// The three queries of every pool transaction: the terms, the registry, and the change in debt.
ledger::Transcript transcript_of(const State& state, const notes::Frame& frame,
                                 Amount drawn_change);

}  // namespace pledger::pool
