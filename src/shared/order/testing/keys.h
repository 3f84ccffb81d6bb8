// Signatures that cost next to nothing, and that a test can make for any node.
#pragma once

#include "base/codec.h"
#include "order/notary.h"

namespace pledger::order::testing {

inline Signature signature_of(NodeId node, const Claim& claim) {
  const size_t sum = std::hash<std::string_view>{}(as_text(encode(node, claim)));
  Signature signature;
  std::ranges::copy(encode(sum), signature.bytes.begin());
  return signature;
}

inline Rejoin rejoin_of(Start start, Nonce replaces = 0) {
  return {start, replaces, signature_of(start.node, RejoinClaim{start, replaces})};
}

inline Mandate mandate_of(const NodeIds& signers, Term term, std::optional<Start> leader = {}) {
  const Claim claim = leader ? Claim(VoteClaim{term, *leader}) : PreVoteClaim{term};
  Mandate mandate{leader};
  for (const NodeId id : signers) mandate.ballots.push_back({id, signature_of(id, claim)});
  return mandate;
}

class Keys final : public Notary {
 public:
  // `sets` must outlive it.
  Keys(NodeId self, const std::vector<NodeIds>& sets) : self_(self), sets_(sets) {}

  Signature sign(const Claim& claim) const override {
    ++uses_;
    return signature_of(self_, claim);
  }
  bool is_signed_by(NodeId node, const Claim& claim, const Signature& signature) const override {
    ++uses_;
    return signature == signature_of(node, claim);
  }
  std::vector<NodeIds> voter_sets() const override { return sets_; }

  size_t uses() const { return uses_; }  // Signatures made or checked.

 private:
  NodeId self_;
  const std::vector<NodeIds>& sets_;
  mutable size_t uses_ = 0;
};

}  // namespace pledger::order::testing
