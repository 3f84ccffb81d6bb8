// Why a wallet's calls get no answer, in words for its operator.
#pragma once

#include <optional>

#include "protocol/call.h"
#include "wallet/link/transport.h"

namespace pledger::wallet {

inline Error all_busy() { return {"busy", "the validators are too busy to take calls"}; }

// Copies of a call fail in different ways at once, as when one relay is down and the other bars the
// member. This keeps the recent failure that got furthest, since that is the one to mend. Most are
// only a relay's word, so they change what is logged and nothing else.
class Obstacles {
 public:
  // A copy came back with no reply from its validator.
  void on_failure(const Response& response, Instant now);
  // Its validator replied, but not finally.
  void on_declined(protocol::Answer answer, Instant now);
  void on_answer() { furthest_.reset(); }

  Error explain(Instant now) const;

 private:
  // In the order in which a call meets them.
  enum class Stage : uint8_t { connection, tls, relay, validator, quorum };
  struct Obstacle {
    Stage stage;
    Error error;
    Instant met_at;
  };

  void note(Stage stage, Error error, Instant now);

  std::optional<Obstacle> furthest_;
  std::optional<Instant> busy_at_;
};

}  // namespace pledger::wallet
