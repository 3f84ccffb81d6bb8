// The leader's side of an early commit: it passes on the acknowledgements that reach it first, so
// that a far follower needs only the rest from their senders.
#pragma once

#include <deque>

#include "order/progress.h"

namespace pledger::order {

class AckSharing {
 public:
  explicit AckSharing(Local& local) : local_(local) {}

  void add(NodeId follower, Index index, NodeId holders);
  // Tells each follower whose entry has enough holders. If a broadcast has just left, it also tells
  // of those that have joined them since.
  void send_due(const Peers& peers, bool with_broadcast);
  // A follower may know of a commit up to here before the leader does.
  Index shared_through() const { return shared_through_; }

 private:
  struct Listener {
    std::deque<Index> awaited;
    NodeId holders = 0;  // That make an entry worth a message.
    Holders told;
  };

  Local& local_;
  std::map<NodeId, Listener> listeners_;
  Index shared_through_ = 0;
};

}  // namespace pledger::order
