#include "order/types.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace pledger::order {

Membership Membership::of_founders(NodeId count) {
  NodeIds voters(count);
  std::iota(voters.begin(), voters.end(), 0);
  return {std::move(voters)};
}

bool Membership::has(NodeId id) const {
  return std::ranges::binary_search(voters, id) || std::ranges::binary_search(next, id);
}

NodeIds Membership::all() const {
  NodeIds both;
  std::ranges::set_union(voters, next, std::back_inserter(both));
  return both;
}

void Roll::add(const Payload& payload) {
  if (const auto* voters = std::get_if<Membership>(&payload)) membership = *voters;
  if (const auto* bound = std::get_if<Bound>(&payload)) old_disks = bound->old_disks;
  if (const auto* rejoin = std::get_if<Rejoin>(&payload)) {
    const auto same = std::ranges::equal_range(starts, rejoin->start.node, {}, &Start::node);
    starts.insert(starts.erase(same.begin(), same.end()), rejoin->start);
  }
}

void apply(const Write& write, Saved& saved) {
  if (write.hard_state) saved.hard_state = *write.hard_state;
  auto& entries = saved.entries;
  if (write.base) {
    const size_t dropped = std::min<size_t>(write.base->index - saved.base.index, entries.size());
    entries.erase(entries.begin(), entries.begin() + dropped);
    saved.base = *write.base;
    saved.roll = write.roll;
  }
  PLEDGER_CHECK(write.first > saved.base.index);
  const size_t kept = write.first - saved.base.index - 1;
  PLEDGER_CHECK(kept <= entries.size());
  entries.resize(kept);
  entries.insert(entries.end(), write.entries.begin(), write.entries.end());
}

}  // namespace pledger::order
