#include "order/early_commit.h"

namespace pledger::order {

void EarlyCommit::note(NodeId voter, Index index) {
  if (local_.log.membership().has(voter)) held_[voter] = std::max(held_[voter], index);
}

void EarlyCommit::on_held(const Sender& from, const Held& held) {
  if (local_.standing_of(from) == Standing::trusted) note(from.id, held.matched);
}

void EarlyCommit::on_holders(const Holders& holders) {
  allowed_through_ = std::max(allowed_through_, holders.index);
  for (const NodeId voter : holders.voters) note(voter, holders.index);
}

Index EarlyCommit::committed(Index own) const {
  if (allowed_through_ <= local_.commit) return 0;
  const bool is_trusted = local_.recovery.standing() == Standing::trusted;
  const Index held = local_.quorum().highest_supported([&](NodeId id) {
    if (id == local_.config.self) return Support{Standing::trusted, 0, is_trusted ? own : 0};
    const auto found = held_.find(id);
    return Support{Standing::trusted, 0, found == held_.end() ? 0 : found->second};
  });
  return std::min(held, allowed_through_);
}

}  // namespace pledger::order
