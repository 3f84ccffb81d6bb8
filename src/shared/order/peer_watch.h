// Tells a node that cannot read its disk, and so runs no core, when it may give that disk up and
// start blank. The fault may pass, and many nodes may share it. Each first falls silent and then
// looks who is left, so no more of them become blank than the rest can bring back.
#pragma once

#include <map>

#include "base/loop.h"
#include "order/message.h"

namespace pledger::order {

class PeerWatch {
 public:
  // The node has sent nothing since `now`.
  explicit PeerWatch(Instant now) : silent_since_(now) {}

  void hear(NodeId from, const Message& message, Instant now);
  // Whether the others have a leader without this node, or would be a quorum with it blank.
  bool others_can_mend(const Membership& membership, Instant now) const;
  Instant silent_since() const { return silent_since_; }

 private:
  Instant silent_since_;
  Instant leader_heard_at_ = Instant::min();
  std::map<NodeId, Instant> whole_at_;  // When each peer last spoke with a disk that is not blank.
};

}  // namespace pledger::order
