#pragma once

#include <map>
#include <set>

#include "base/alarm.h"
#include "net/progress.h"
#include "protocol/routes.h"
#include "relay/roster.h"

namespace pledger::relay {

// What the parts that read the feed from validators share. All run on this one loop.
struct FeedPorts {
  Loop& loop;
  Upstream& upstream;
  const Roster& roster;
};

// Asks validators for a range of the feed until it is stopped or destroyed. One that fails or is
// slow is only passed over: the probes alone decide who is lost.
class Canvass {
 public:
  struct Plan {
    protocol::FeedRange range;
    size_t at_once = 1;
    // Each time that this much time passes, one more validator is asked, unless `is_due` says no.
    Duration patience{};
    std::function<bool()> is_due = nullptr;
    std::optional<ValidatorId> first = std::nullopt;
    std::set<ValidatorId> heard = {};  // These are not asked.
    std::set<ValidatorId> last = {};   // These are asked only once all the others have been.
  };
  // Gets each reply of status 200. If it returns true, that validator is not asked again. It may
  // stop the canvass, but not destroy it.
  using OnReply = std::function<bool(ValidatorId from, net::HttpResponse& reply)>;

  Canvass(const FeedPorts& ports, Plan plan, OnReply on_reply);
  ~Canvass() { stop(); }

  void stop();
  // When more of a reply was last seen to have come, if any has begun.
  Instant received_at();

 private:
  struct Ask {
    net::SharedControl control;
    net::Progress progress;
  };

  void fill();
  bool would_crowd_links(ValidatorId id) const;
  void ask(ValidatorId id);
  void on_response(ValidatorId id, Result<net::HttpResponse> response);
  void review();

  const FeedPorts ports_;
  Plan plan_;
  OnReply on_reply_;
  const Instant began_ = ports_.loop.now();
  bool is_stopped_ = false;
  size_t hedges_ = 0;
  std::map<ValidatorId, Ask> asks_;
  std::set<ValidatorId> failed_;  // Since all the others were last tried.
  Alarm retry_;
  Alarm review_;
  Lifetime lifetime_;
};

}  // namespace pledger::relay
