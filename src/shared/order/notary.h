// What nodes sign, so that no one of them can claim a term or the lead, or end another's start.
#pragma once

#include <span>

#include "order/types.h"

namespace pledger::order {

struct PreVoteClaim {
  Term term = 0;  // May begin.
};
struct VoteClaim {
  Term term = 0;
  Start candidate;
};
struct AppointmentClaim {
  Term term = 0;  // Its leader has resigned.
  NodeId successor = 0;
};
struct RejoinClaim {
  Start start;
  Nonce replaces = 0;
};
// Never sent. Its signature gives a nonce that no peer can foresee.
struct NextNonceClaim {
  Nonce last = 0;
};
using Claim = std::variant<PreVoteClaim, VoteClaim, AppointmentClaim, RejoinClaim, NextNonceClaim>;

// The host's keys, and what it knows of the voters. It must not call the core.
class Notary {
 public:
  virtual ~Notary() = default;

  virtual Signature sign(const Claim& claim) const = 0;
  // False too for a node whose key it does not know yet.
  virtual bool is_signed_by(NodeId node, const Claim& claim, const Signature& signature) const = 0;
  // Every set of voters that the host has proof of, from the founders on.
  virtual std::vector<NodeIds> voter_sets() const = 0;
};

// For nodes that trust one another, and whose voters never change.
class TrustingNotary final : public Notary {
 public:
  explicit TrustingNotary(NodeId voters) : voters_(Membership::of_founders(voters).voters) {}

  Signature sign(const Claim&) const override { return {}; }
  bool is_signed_by(NodeId, const Claim&, const Signature&) const override { return true; }
  std::vector<NodeIds> voter_sets() const override { return {voters_}; }

 private:
  NodeIds voters_;
};

// `first` and the sets after it, or all of them if the notary does not know it.
std::vector<NodeIds> voter_sets_from(const Notary& notary, const NodeIds& first);

// If a majority of one of these sets has signed the mandate for `term`: it, with just their
// ballots.
std::optional<Mandate> verified(const Notary& notary, const Mandate& mandate, Term term,
                                std::span<const NodeIds> sets);

}  // namespace pledger::order
