// How far this start of the node may be trusted. Only the node's own log decides that.
#pragma once

#include "order/log.h"
#include "order/notary.h"

namespace pledger::order {

class Recovery {
 public:
  Recovery(const Notary& notary, Start start, bool blank);

  Nonce nonce() const { return start_.nonce; }
  Standing standing() const { return standing_; }

  // What a log needs in order to trust this node, if its newest start of the node is that one.
  // A nonce only ever replaces one other, so this may draw a new one.
  std::optional<Rejoin> rejoin_after(Nonce newest);
  // Trusts the node once its disk holds everything up to its committed rejoin.
  void advance(Log& log, Index commit);

  // Whether another start of this node has rejoined since this one was trusted.
  bool is_superseded(const Log& log) const;
  // As a restart would: under a new nonce, and no longer trusted.
  void start_again();

 private:
  void renew_nonce();

  const Notary* notary_;
  Start start_;
  Standing standing_;
  std::optional<Rejoin> rejoin_;  // The only one that it has signed under this nonce.
};

}  // namespace pledger::order
