// Lowers the count of voters that may fail by the links that are missing between followers.
//
// A leader sees only its own links, but its successor needs those of the others. So each follower
// tells the leader whom it cannot reach, and the leader tells them what that leaves. Nothing is
// sent while all are linked. It only reads the core, and so affects no election and no commit.
#pragma once

#include <functional>
#include <map>

#include "order/core.h"

namespace pledger::order {

struct LinkReport {
  NodeIds unlinked;                // From a follower: the voters that it has no connection to.
  std::optional<NodeId> may_fail;  // From the leader, while any follower has such voters.
  bool operator==(const LinkReport&) const = default;
};

class LinkWatch {
 public:
  struct Ports {
    std::function<bool(NodeId)> reaches;
    std::function<void(NodeId, const LinkReport&)> send;  // It may be lost.
  };

  LinkWatch(NodeId self, const Core& core, Ports ports)
      : self_(self), core_(core), ports_(std::move(ports)) {}

  void tick(Instant now);  // Many times a second.
  void receive(NodeId from, LinkReport report, Instant now);

  NodeIds unlinked() const;
  NodeIds unlinked_at(NodeId follower) const;  // On the leader: by that one's last report.
  // The core's status, with a `may_fail` that allows for the links.
  Status status(Instant now) const;

 private:
  struct Heard {
    LinkReport report;
    Instant until;
  };

  std::optional<NodeId> margin(Instant now) const;

  const NodeId self_;
  const Core& core_;
  Ports ports_;
  std::map<NodeId, Heard> heard_;  // Only reports that say something.
  LinkReport sent_;
  Term sent_in_ = 0;
  Instant repeat_at_;
};

}  // namespace pledger::order
