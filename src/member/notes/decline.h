// The branch of a contract's relation in which a member does nothing but use up a request's key.
// It puts a refusal or a rejection on the ledger, so that the request can never take effect.
#pragma once

#include "notes/frame.h"
#include "proof/proof.h"

namespace pledger::notes {

// The query that ties a frame's sender to the consortium's members.
inline ledger::Query is_member(const Membership& sender) {
  return ledger::Contains{kRegistriesField, encode(root_of(sender)), true, registry_contract()};
}

struct DeclineWitness final : proof::Witness {
  DeclineWitness(const ledger::ContractId& id, Frame frame) : id(id), frame(std::move(frame)) {}

  ledger::ContractId id;
  Frame frame;

  ledger::Transcript transcript() const { return {is_member(frame.sender)}; }

  ledger::ContractId contract() const override { return id; }
  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override {
    // The pool's balances and receipts are read from its memos, so none of those may be free.
    PLEDGER_TRY(require(id != registry_contract(), "the pool declines only by its own relation"));
    PLEDGER_TRY(require(frame.inputs.empty() && frame.markers.empty() &&
                            frame.present_markers.empty() && frame.kept.empty() && !frame.parcel,
                        "declining a request spends and makes nothing"));
    return check_frame({ledger, id}, frame, transcript(), statement);
  }
};

}  // namespace pledger::notes
