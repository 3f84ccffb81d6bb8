// A contract's look ahead from the newest seal, for asking again after a recovery. See Replay.
#pragma once

#include "wallet/requests/record.h"

namespace pledger::wallet {

// Requests come in their order. This one suits a contract whose requests compete for nothing.
class Trial {
 public:
  virtual ~Trial() = default;

  // Whether the request would commit, after those of which it has said so. Of a pair,
  // `restated` is the second half.
  virtual bool commits(const RequestRecord& /*record*/, const Request& /*restated*/) {
    return true;
  }
  // The request, which was at that position, has to wait. Keeps for it what it will need.
  virtual void hold(const RequestRecord& /*record*/, ledger::Position /*was_at*/) {}
  // Whether going ahead of all that wait changes neither their effect nor its own.
  virtual bool may_pass(const RequestRecord& /*record*/) const { return true; }
};

}  // namespace pledger::wallet
