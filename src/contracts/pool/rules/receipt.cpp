#include "contracts/pool/rules/receipt.h"

#include <algorithm>

#include "notes/frame.h"

namespace pledger::pool {
namespace {

// A relation of its own, which is never deployed: these statements do not go on the ledger.
ledger::ContractId receipt_relation() { return proof::contract_id("pool-receipt/1"); }

ledger::Statement statement_of(const notes::PublicKeys& keys, const Rows& rows,
                               const Claim& claim) {
  ledger::Statement statement{
      .contract = receipt_relation(),
      .transcript = {ledger::Equals{"claim", encode(claim, keys, rows.scan.leaf)}},
      .delivery = rows.scan.delivery,
      .format = rows.scan.format};
  if (needs_detail(rows.scan)) {
    statement.nullifiers = rows.detail.nullifiers;
    statement.own_box = rows.detail.own_box;
  }
  return statement;
}

class ReceiptWitness final : public proof::Witness {
 public:
  ReceiptWitness(const State& state, const notes::ViewingKey& key, const Rows& rows,
                 const Claim& claim)
      : state_(state), key_(key), rows_(rows), claim_(claim) {}

  ledger::ContractId contract() const override { return receipt_relation(); }

  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override {
    const notes::Member* member = state_.registry().find(address_of(key_));
    PLEDGER_TRY(notes::require(member != nullptr && member->id == claim_.member,
                               "the viewing key is the member's"));
    PLEDGER_TRY(notes::require(ledger == state_.scope().ledger &&
                                   statement == statement_of(public_keys(key_), rows_, claim_),
                               "the statement is that of the claim and the rows"));
    const auto effects = read_own(state_, key_, member->id, rows_.scan, rows_.detail);
    return notes::require(effects && std::ranges::count(effects->decisions, claim_.decision) > 0,
                          "the own box records the request with this outcome");
  }

 private:
  const State& state_;
  const notes::ViewingKey& key_;
  const Rows& rows_;
  const Claim& claim_;
};

}  // namespace

Result<ledger::Proof> prove_receipt(const proof::Prover& prover, const State& state,
                                    const notes::ViewingKey& key, const Rows& rows,
                                    const Claim& claim) {
  return prover.prove(state.scope().ledger, statement_of(public_keys(key), rows, claim),
                      ReceiptWitness(state, key, rows, claim));
}

bool verify_receipt(const proof::Verifier& verifier, const State& state, const Rows& rows,
                    const Claim& claim, const ledger::Proof& proof) {
  const notes::Member* member = state.registry().find(claim.member);
  if (member == nullptr) return false;
  const auto holds_under = [&](const notes::PublicKeys& keys) {
    return verifier.verify(state.scope().ledger, {statement_of(keys, rows, claim), proof});
  };
  return holds_under(member->keys) || std::ranges::any_of(member->earlier_keys, holds_under);
}

}  // namespace pledger::pool
