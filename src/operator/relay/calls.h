#pragma once

#include <map>

#include "base/alarm.h"
#include "relay/roster.h"

namespace pledger::relay {

// Passes members' calls to validators, and probes those on the same connections. Calls to a lost
// validator fail at once, so that thousands of wallets need not each find out by waiting.
// For one loop.
class Calls {
 public:
  Calls(Loop& loop, Upstream& upstream, Roster& roster);

  // Only the envelope goes on, and only once: the answer to a second copy could deny that the first
  // was taken.
  void pass_on(uint32_t validator, Bytes envelope, Callback<net::HttpReply> respond);

 private:
  struct Held {
    Bytes envelope;
    Callback<net::HttpReply> respond;
  };
  struct Watch {
    std::optional<Instant> probed_at;  // While a probe is out.
    Instant heard_at = Instant::min();
    std::vector<Held> held;
  };

  void send_held(ValidatorId id, Watch& watch);
  void keep_probing();
  void on_probed(ValidatorId id, const Result<net::HttpResponse>& response);
  void lose_those_overtaken(Instant answered_probe_at);
  void lose(ValidatorId id, std::string_view reason);

  Loop& loop_;
  Upstream& upstream_;
  Roster& roster_;
  std::map<ValidatorId, Watch> watches_;
  Instant newest_answered_probe_at_ = Instant::min();
  Alarm sending_;
  Lifetime lifetime_;
};

}  // namespace pledger::relay
