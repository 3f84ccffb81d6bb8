#include "order/testing/promises.h"

#include <algorithm>

namespace pledger::order::testing {

void Promises::require(bool holds, const char* promise) {
  if (!holds) broken_.insert(promise);
}

void Promises::on_durable(NodeId node, const Write& write) {
  Index index = write.first;
  for (const Entry& entry : write.entries) {
    if (index > committed_.size()) ever_durable_[{index, entry.term}].insert(node);
    ++index;
  }
}

void Promises::on_leading(NodeId node, Nonce nonce, Term term) {
  const Start leader{node, nonce};
  require(leaders_.try_emplace(term, leader).first->second == leader, "one leader a term");
}

bool Promises::has_rejoined(NodeId node, Index by) const {
  return std::ranges::count(roll_at(by).starts, node, &Start::node) > 0;
}

bool Promises::is_on_a_majority(Point point, const NodeIds& voters) {
  const std::set<NodeId>& holders = ever_durable_[{point.index, point.term}];
  const size_t count =
      std::ranges::count_if(voters, [&](NodeId id) { return holders.contains(id); });
  return count > voters.size() / 2;
}

void Promises::on_committed(const Committed& committed, Index applied_before) {
  const auto [index, term] = committed.point;
  const Entry entry{term, committed.payload};
  require(index == applied_before + 1, "entries are handed out in order");
  if (index <= committed_.size()) {
    return require(committed_[index - 1] == entry, "a commit is never reversed");
  }
  const Membership before = membership();
  const auto* after = std::get_if<Membership>(&entry.payload);
  // Once both sets have committed the first entry of a change, the new set decides alone.
  require(is_on_a_majority(committed.point, before.is_joint() ? before.next : before.voters) &&
              (after == nullptr || !after->is_joint() ||
               is_on_a_majority(committed.point, after->next)),
          "a commit was synced by a majority");
  if (after != nullptr) {
    require(before.is_joint() ? *after == Membership{before.next}
                              : after->is_joint() && after->voters == before.voters,
            "a change is two entries");
    memberships_[index] = *after;
  }
  if (!std::holds_alternative<Command>(entry.payload)) {
    Roll roll = rolls_.newest();
    roll.add(entry.payload);
    rolls_.set(index, std::move(roll));
  }
  ever_durable_.erase({index, term});
  committed_.push_back(entry);
}

}  // namespace pledger::order::testing
