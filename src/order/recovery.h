// How far this start of the node may be trusted.
#pragma once

#include "order/log.h"

namespace pledger::order {

class Recovery {
 public:
  Recovery(Nonce nonce, bool blank);

  Nonce nonce() const { return nonce_; }
  Standing standing() const { return standing_; }

  // The leader says so, rather than the entry, which this node may skip by fetching seals.
  void rejoin_committed_at(Index index);
  // Trusts the node once its disk holds everything up to its committed rejoin.
  void advance(Log& log, Index commit);

  // Whether another start of this node has rejoined since this one did.
  bool is_superseded(const Log& log, NodeId self) const;
  // As a restart would: under a new nonce, and no longer trusted.
  void start_again(const Log& log);

 private:
  Nonce nonce_;
  Standing standing_;
  Index rejoined_at_ = 0;
};

}  // namespace pledger::order
