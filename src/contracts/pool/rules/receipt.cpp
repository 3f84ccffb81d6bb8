#include "contracts/pool/rules/receipt.h"

#include <algorithm>
#include <variant>

#include "notes/frame.h"
#include "notes/scanner.h"

namespace pledger::pool {
namespace {

// Relations of their own, which are never deployed: these statements do not go on the ledger.
ledger::ContractId relation_of(const Claim&) { return proof::contract_id("pool-receipt/1"); }
ledger::ContractId relation_of(const Excerpt&) { return proof::contract_id("pool-excerpt/1"); }

using Item = std::variant<Decision, Transfer>;

std::vector<Item> items_of(const auto& listed) {
  std::vector<Item> items(listed.decisions.begin(), listed.decisions.end());
  items.insert(items.end(), listed.received.begin(), listed.received.end());
  return items;
}

// In the same order, so that nothing can be claimed twice.
bool is_part_of(const Excerpt& claim, const notes::Registry& registry, const Effects& effects) {
  const std::vector<Item> part = items_of(claim);
  const std::vector<Item> whole = items_of(effects);
  const Indices indices = payment_indices(registry, claim.member, effects);
  if (!claim.indices.empty() && claim.indices.size() != part.size()) return false;
  size_t next = 0;
  for (size_t at = 0; at < whole.size() && next < part.size(); ++at) {
    const bool has_index = claim.indices.empty() || claim.indices[next] == indices[at];
    if (part[next] == whole[at] && has_index) ++next;
  }
  return next == part.size();
}

bool is_recorded(const State& state, const notes::ViewingKey& key, const Rows& rows,
                 const Claim& claim) {
  const auto effects = read_own(state, key, claim.member, rows.scan, rows.detail);
  return effects && is_part_of({claim.member, {claim.decision}, {}, claim.indices},
                               state.registry(), *effects);
}

// The tags say who sent the transaction, as they do for a wallet.
bool is_recorded(const State& state, const notes::ViewingKey& key, const Rows& rows,
                 const Excerpt& claim) {
  notes::RowSearch search;
  search.add({claim.member, claim.member}, notes::Channel::own(key).tag_key());
  const notes::Member* sender =
      claim.received.empty() ? nullptr : state.registry().find(claim.received.front().from);
  if (sender != nullptr && may_deal(*sender, state.registry().members().at(claim.member))) {
    for (notes::KeyNumber number = 0; number <= sender->key_number(); ++number) {
      if (const auto from =
              notes::Channel::from(sender->id, sender->keys_at(number), key, claim.member))
        search.add({sender->id, claim.member}, from->tag_key());
    }
  }
  const auto found = search.channels_of(rows.scan);
  return std::ranges::any_of(found, [&](const notes::ChannelEnds& ends) {
    const auto effects =
        ends.sender == claim.member
            ? read_own(state, key, claim.member, rows.scan, rows.detail)
            : read_itemised(state, key, claim.member, ends.sender, rows.scan, &rows.detail);
    return effects && is_part_of(claim, state.registry(), *effects);
  });
}

Bytes words_of(const Claim& claim) { return encode(claim.member, claim.decision); }
Bytes words_of(const Excerpt& claim) {
  return encode(claim.member, claim.decisions, claim.received);
}

// The indices come last and only if there are any, so that proofs which have none stay good.
Bytes encode_claim(const notes::PublicKeys& keys, const Rows& rows, const auto& claim) {
  Bytes bytes = words_of(claim);
  std::ranges::copy(encode(keys, rows.scan.leaf), std::back_inserter(bytes));
  if (!claim.indices.empty()) std::ranges::copy(encode(claim.indices), std::back_inserter(bytes));
  return bytes;
}

ledger::Statement statement_of(const notes::PublicKeys& keys, const Rows& rows, const auto& claim) {
  ledger::Statement statement{
      .contract = relation_of(claim),
      .transcript = {ledger::Equals{"claim", encode_claim(keys, rows, claim)}},
      .delivery = rows.scan.delivery,
      .format = rows.scan.format};
  if (needs_detail(rows.scan)) {
    statement.nullifiers = rows.detail.nullifiers;
    statement.own_box = rows.detail.own_box;
  }
  return statement;
}

template <class Claimed>
class ReceiptWitness final : public proof::Witness {
 public:
  ReceiptWitness(const State& state, const notes::ViewingKey& key, const Rows& rows,
                 const Claimed& claim)
      : state_(state), key_(key), rows_(rows), claim_(claim) {}

  ledger::ContractId contract() const override { return relation_of(claim_); }

  Result<> satisfies(const ledger::LedgerId& ledger,
                     const ledger::Statement& statement) const override {
    const notes::Member* member = state_.registry().find(address_of(key_));
    PLEDGER_TRY(notes::require(member != nullptr && member->id == claim_.member,
                               "the viewing key is the member's"));
    PLEDGER_TRY(notes::require(ledger == state_.scope().ledger &&
                                   statement == statement_of(public_keys(key_), rows_, claim_),
                               "the statement is that of the claim and the rows"));
    return notes::require(is_recorded(state_, key_, rows_, claim_), "the box records the claim");
  }

 private:
  const State& state_;
  const notes::ViewingKey& key_;
  const Rows& rows_;
  const Claimed& claim_;
};

Result<ledger::Proof> prove(const proof::Prover& prover, const State& state,
                            const notes::ViewingKey& key, const Rows& rows, const auto& claim) {
  return prover.prove(state.scope().ledger, statement_of(public_keys(key), rows, claim),
                      ReceiptWitness(state, key, rows, claim));
}

bool verify(const proof::Verifier& verifier, const State& state, const Rows& rows,
            const auto& claim, const ledger::Proof& proof) {
  const notes::Member* member = state.registry().find(claim.member);
  if (member == nullptr) return false;
  const auto holds_under = [&](const notes::PublicKeys& keys) {
    return verifier.verify(state.scope().ledger, {statement_of(keys, rows, claim), proof});
  };
  return holds_under(member->keys) || std::ranges::any_of(member->earlier_keys, holds_under);
}

}  // namespace

Indices payment_indices(const notes::Registry& registry, MemberId member, const Effects& effects) {
  Indices indices;
  uint8_t next = 0;
  const auto add = [&](Operation operation, MemberId to) {
    const bool is_to_a_bank = registry.members().at(to).role == notes::Role::bank;
    indices.push_back(operation == Operation::pay && is_to_a_bank ? std::optional(next)
                                                                  : std::nullopt);
    ++next;
  };
  for (const Decision& decision : effects.decisions) {
    if (is_addressed(decision)) {
      add(decision.request.operation, decision.request.to.value());
    } else {
      indices.emplace_back();
    }
  }
  for (const Transfer& received : effects.received) add(received.operation, member);
  return indices;
}

Result<ledger::Proof> prove_receipt(const proof::Prover& prover, const State& state,
                                    const notes::ViewingKey& key, const Rows& rows,
                                    const Claim& claim) {
  return prove(prover, state, key, rows, claim);
}

bool verify_receipt(const proof::Verifier& verifier, const State& state, const Rows& rows,
                    const Claim& claim, const ledger::Proof& proof) {
  return verify(verifier, state, rows, claim, proof);
}

Result<ledger::Proof> prove_receipt(const proof::Prover& prover, const State& state,
                                    const notes::ViewingKey& key, const Rows& rows,
                                    const Excerpt& claim) {
  return prove(prover, state, key, rows, claim);
}

bool verify_receipt(const proof::Verifier& verifier, const State& state, const Rows& rows,
                    const Excerpt& claim, const ledger::Proof& proof) {
  return verify(verifier, state, rows, claim, proof);
}

}  // namespace pledger::pool
