// Pledging an invoice to one bank only. The bank that gets a pledge knows that its sender has not
// pledged that invoice to any other, and nobody else learns of it.
//
// Each member has one note, its book, with the root of all that it has pledged. A pledge spends the
// book and makes the next, so no public value depends on the invoice.
#pragma once

#include "contracts/pledge/rules/invoice_set.h"
#include "notes/frame.h"
#include "proof/proof.h"

namespace pledger::pledge {

inline constexpr const char* kRelation = "pledge/2";
inline ledger::ContractId contract() { return proof::contract_id(kRelation); }

inline constexpr const char* kFirstRelation = "pledge/1";  // See first_relation.h.
inline ledger::ContractId first_contract() { return proof::contract_id(kFirstRelation); }

Item item_in_book(std::string_view invoice);

struct Pledge {
  std::string invoice;
  notes::Amount amount;
};

// What the bank reads in the note that a pledge sends it.
Pledge pledge_in(const notes::Content& content, const notes::Message& message);

// The rules that do not depend on the transaction. The errors are for the clerk.
Result<> check(const Pledge& pledge, const notes::Member& sender, const notes::Member& bank);
// The same for a frame's parcel, whose sender must also be free to start business.
Result<> check_parcel(const notes::Frame& frame);

struct PledgeWitness final : proof::Witness {
  // Completes a frame that has its sender, and spends and makes nothing yet. There is no `book`
  // before the member's first pledge.
  PledgeWitness(notes::Frame base, const Pledge& pledge, notes::Membership bank,
                const std::optional<notes::Input>& book, const InvoiceSet& in_book);

  ledger::ContractId contract() const override { return pledge::contract(); }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override;
  Result<ledger::Statement> statement(const ledger::LedgerId& ledger,
                                      const ledger::Footing& anchor) const;

  ledger::Transcript transcript() const;

  notes::Frame frame;
  SetPath book_path;
};

}  // namespace pledger::pledge
