// How far this start of the node may be trusted, and how many others' disks may be old.
#pragma once

#include "order/config.h"
#include "order/log.h"
#include "order/quorum.h"

namespace pledger::order {

class Recovery {
 public:
  Recovery(const Config& config, Nonce nonce, bool blank);

  Nonce nonce() const { return nonce_; }
  Standing standing() const { return standing_; }
  const Quorum& quorum() const { return quorum_; }

  // The leader says so, rather than the entry, which this node may skip by fetching seals.
  void rejoin_committed_at(Index index);
  // Trusts the node once its disk holds everything up to its committed rejoin.
  void advance(Log& log, Index commit);

  void lower_max_old_disks(NodeId count);
  void note_trusted_voters(NodeId count);

 private:
  Nonce nonce_;
  Standing standing_;
  Index rejoined_at_ = 0;
  size_t usual_max_old_disks_;
  Quorum quorum_;
};

}  // namespace pledger::order
