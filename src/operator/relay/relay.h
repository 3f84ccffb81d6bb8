// A relay with no sockets or threads of its own, so that the simulator runs it too.
#pragma once

#include "net/process_metrics.h"
#include "relay/calls.h"
#include "relay/feed_pace.h"
#include "relay/member_limits.h"
#include "relay/metrics.h"
#include "relay/mirror.h"
#include "relay/old_seals.h"
#include "relay/set_follower.h"

namespace pledger::relay {

struct Policy {
  MemberLimits::Options limits;
  std::set<std::string> barred;
  uint32_t feed_mbit = 0;  // 0 if the link's rate is not known.
  bool is_feed_only = false;
  size_t configured_validators = 0;
  net::Expiries certificates;  // Only shown.
};

// Calls and the feed have a loop and connections each, so that no call waits behind a seal.
struct Ports {
  Loop& call_loop;
  Upstream& calls;
  Loop& feed_loop;
  Upstream& feed;
  Upstream& anyone;  // On the feed's loop. See SetFollower.
  SetFollower::OnChange on_new_validators;
  Mirror::Governors governors = {};
};

// Any thread may call it. Destroy it only when neither loop is running a task.
class Relay {
 public:
  Relay(Policy policy, const Ports& ports, ledger::SharedSet validators);

  net::Doorman& doorman() { return limits_; }
  // The refusal of a member's request, if its header alone earns one.
  std::optional<net::HttpReply> screen(const net::HttpRequest& request) const;
  // A member's request that has passed `screen`.
  void handle(net::HttpRequest request, fanout::Reader reader);
  // /livez, /readyz and /metrics.
  void handle_operator(const net::HttpRequest& request, Callback<net::HttpReply> respond);

 private:
  std::optional<net::HttpReply> health(std::string_view path) const;
  void pass_on(uint32_t validator, net::HttpRequest request, Callback<net::HttpReply> respond);
  void read_feed(const net::HttpRequest& request, fanout::Reader reader);
  fanout::Reader told_the_pace(fanout::Reader reader);
  void refuse_as_limited(Callback<net::HttpReply> respond);
  void on_new_validators(const ledger::SharedSet& validators);

  const Policy policy_;
  const Ports ports_;
  Metrics metrics_;
  MemberLimits limits_;
  Roster roster_;
  ledger::SharedSet signers_;  // Of the seals that are held.
  Calls calls_;
  fanout::ReplyPacer pacer_;
  FeedPace pace_;
  fanout::RecentSeals recent_;
  OldSeals old_seals_;
  Mirror mirror_;
  SetFollower set_follower_;
};

}  // namespace pledger::relay
