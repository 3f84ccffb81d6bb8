// A contract's look ahead from the newest seal, for asking again after a recovery. See Replay.
#pragma once

#include "wallet/requests/record.h"

namespace pledger::wallet {

// What the old ledger did with a request.
struct Past {
  static constexpr ledger::Position kUnsent = UINT64_MAX;
  static constexpr ledger::Position kUnknown = kUnsent - 1;

  ledger::Position position = kUnsent;
  std::optional<Outcome> outcome{};
  bool followed_its_first = false;  // It was entered apart from the request that it follows.
  uint64_t unix_time_ms = 0;        // Of the outcome, or of one that it may have had.
  // The position of the wallet's last lost duty before it, or zero. What came from there on had
  // not been acted on yet.
  ledger::Position duties_end = kUnsent;
};

// Requests come in their order. This one suits a contract whose requests compete for nothing.
class Trial {
 public:
  virtual ~Trial() = default;

  // Whether the request would commit, after those of which it has said so. Of a pair,
  // `restated` is the second half.
  virtual bool commits(const RequestRecord& /*record*/, const Request& /*restated*/,
                       const Past& /*past*/) {
    return true;
  }
  // Whether those of which it has said so must be sealed before this one is looked at.
  virtual bool needs_a_new_wave(const RequestRecord& /*record*/, const Past& /*past*/) const {
    return false;
  }
  // Whether the wallet's duties could take what the request needs.
  virtual bool competes_with_duties(const RequestRecord& /*record*/) const { return false; }
  // The request, which was at that position, has to wait. Keeps for it what it will need.
  virtual void hold(const RequestRecord& /*record*/, ledger::Position /*was_at*/) {}
  // Whether going ahead of all that wait changes neither their effect nor its own.
  virtual bool may_pass(const RequestRecord& /*record*/) const { return true; }
};

}  // namespace pledger::wallet
