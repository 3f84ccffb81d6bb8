// Lets a follower find a commit for itself, from the acknowledgements that others share with it.
// Far from the leader, that is up to a round trip sooner than the leader's notice.
//
// It counts only trusted voters, and only as far as the leader allows. So the rules for old disks
// and for changes of the voters stay with the leader, and so does the rule for reads.
#pragma once

#include <map>

#include "order/local.h"

namespace pledger::order {

class EarlyCommit {
 public:
  explicit EarlyCommit(const Local& local) : local_(local) {}

  // Both must be about the log of the leader that this node follows.
  void on_held(const Sender& from, const Held& held);
  void on_holders(const Holders& holders);

  // `own` is as much as this node could acknowledge.
  Index committed(Index own) const;

 private:
  void note(NodeId voter, Index index);

  const Local& local_;
  std::map<NodeId, Index> held_;
  Index allowed_through_ = 0;
};

}  // namespace pledger::order
