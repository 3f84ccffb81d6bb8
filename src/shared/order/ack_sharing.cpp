#include "order/ack_sharing.h"

namespace pledger::order {

void AckSharing::add(NodeId follower, Index index, NodeId holders) {
  Listener& listener = listeners_[follower];
  listener.awaited.push_back(index);
  listener.holders = holders;
}

void AckSharing::send_due(const Peers& peers, bool with_broadcast) {
  if (listeners_.empty()) return;
  std::vector<std::pair<Index, NodeId>> ahead;  // Of the commit, the farthest first.
  for (const auto& [id, peer] : peers) {
    if (peer.standing == Standing::trusted && peer.matched > local_.commit)
      ahead.emplace_back(peer.matched, id);
  }
  std::ranges::sort(ahead, std::greater{});

  for (auto& [id, listener] : listeners_) {
    const size_t rank = std::max<NodeId>(listener.holders, 1) - 1;
    const Index reached = rank < ahead.size() ? ahead[rank].first : local_.commit;
    Holders holders{listener.told.index};
    for (auto& awaited = listener.awaited; !awaited.empty() && awaited.front() <= reached;
         awaited.pop_front()) {
      holders.index = awaited.front();
    }
    const bool is_new = holders.index > listener.told.index;
    if ((!is_new && !with_broadcast) || holders.index <= local_.commit || !peers.contains(id))
      continue;
    for (const auto& [matched, voter] : ahead) {
      if (matched >= holders.index) holders.voters.push_back(voter);
    }
    if (!is_new && holders.voters.size() <= listener.told.voters.size()) continue;
    shared_through_ = std::max(shared_through_, holders.index);
    local_.send(id, peers.at(id).nonce, listener.told = std::move(holders));
  }
  std::erase_if(listeners_, [&](const auto& one) {
    return one.second.awaited.empty() && one.second.told.index <= local_.commit;
  });
}

}  // namespace pledger::order
