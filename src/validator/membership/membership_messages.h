// What validators send one another while their set changes. Any message may be lost.
#pragma once

#include "ledger/validator_set.h"
#include "order/message.h"

namespace pledger::validator {

// The sender's version of the set, and the updates that it knows the receiver to lack. They prove
// themselves, so a validator takes this from anyone.
struct SetNews {
  uint64_t version = 0;
  std::vector<ledger::SignedUpdate> updates;
};

// From every member to the leader, for as long as the set is not the one that the governors want.
struct ChangeReport {
  order::Nonce nonce = 0;
  bool is_current = false;  // Trusted, in a quorum and not behind.
  bool holds_all_shards = false;
  std::optional<crypto::Signature> signature;  // Of the next update, if there is one.
};

// From a voter that knows of no leader, once the set has had an update. Both are of its log.
struct VotersReport {
  order::Point last;
  order::Membership membership;
};

// A leader's or a candidate's message, once the set has had an update. Terms alone cannot tell the
// true ledger from one that has grown from disks from before a change.
struct LeadMessage {
  uint64_t held = 0;   // The version of the set that the sender's seals and log come to.
  uint64_t known = 0;  // The version that the sender knows to have committed.
  std::optional<order::Nonce> start;  // The receiver's newest, by the sender's log.
  order::Message message;
};

}  // namespace pledger::validator
