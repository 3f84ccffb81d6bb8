#pragma once

#include "protocol/pace_setter.h"
#include "validator/supervisor.h"

namespace pledger::validator {

// A validator's end of wallets' calls.
class Calls {
 public:
  Calls(Context& context, const Supervisor& supervisor, FeedServer& feed)
      : context_(context), supervisor_(supervisor), feed_(feed) {}

  // Opens the envelope and checks its shape on the caller's thread, so that the thread that votes
  // spends nothing on them, and encrypts the reply.
  void serve(const net::HttpRequest& request, HttpRespond respond);

 private:
  // These are for the node's loop.
  Respond encrypting_replies(const crypto::Key& key, bool is_transaction, bool is_from_afar,
                             HttpRespond respond);
  void note_load(const Replica& replica);
  Duration usual_wait() const;
  void on_judged(Duration held);

  Context& context_;
  const Supervisor& supervisor_;
  FeedServer& feed_;
  Duration usual_wait_{};
  Instant last_judged_;
  protocol::ValidatorPace pace_;
  // Its own region's wallets are not slowed for the load that comes from afar.
  protocol::ValidatorPace pace_for_near_;
  double share_of_near_ = 1;  // Among the last few dozen records.
};

}  // namespace pledger::validator
