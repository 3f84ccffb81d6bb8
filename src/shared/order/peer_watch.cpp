#include "order/peer_watch.h"

#include <algorithm>

namespace pledger::order {
namespace {

// With no leader, every voter asks for votes, or is asked, far more often than this.
constexpr Duration kPeerCountsFor = std::chrono::seconds(2);
// By then no peer counts this node, and a leader that needed it has stepped down.
constexpr Duration kLeastSilence = std::chrono::seconds(5);

}  // namespace

void PeerWatch::hear(NodeId from, const Message& message, Instant now) {
  if (std::holds_alternative<Append>(message.body)) leader_heard_at_ = now;
  whole_at_[from] = message.standing == Standing::blank ? Instant::min() : now;
}

bool PeerWatch::others_can_mend(const Membership& membership, Instant now) const {
  if (now < silent_since_ + kLeastSilence) return false;
  const Instant lately = now - kPeerCountsFor;
  // With fewer, some majority has no intact disk among them, and no quorum can form.
  const auto is_half_whole = [&](const NodeIds& voters) {
    const size_t whole = std::ranges::count_if(voters, [&](NodeId id) {
      const auto found = whole_at_.find(id);
      return found != whole_at_.end() && found->second > lately;
    });
    return 2 * whole >= voters.size();
  };
  return leader_heard_at_ > lately ||
         (is_half_whole(membership.voters) && is_half_whole(membership.next));
}

}  // namespace pledger::order
