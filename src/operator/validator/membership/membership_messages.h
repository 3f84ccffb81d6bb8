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

}  // namespace pledger::validator
