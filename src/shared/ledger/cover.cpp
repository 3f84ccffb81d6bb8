#include "ledger/cover.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace pledger::ledger {
namespace {

void append_subtree(Cover& cover, NodeId node, TreeHash hash) {
  PLEDGER_CHECK(node.begin() == cover.end);
  cover.end = node.end();
  for (; node.is_right() && node.sibling().begin() >= cover.begin; node = node.parent()) {
    hash = parent_of(cover.nodes.back(), hash);
    cover.nodes.pop_back();
  }
  cover.nodes.push_back(hash);
}

}  // namespace

// Two positions are under one node from the level of the highest bit in which they differ.
NodeId NodeId::covering(Position leaf, Position begin, Position end) {
  PLEDGER_CHECK(begin <= leaf && leaf < end);
  return above(leaf, std::bit_width(std::min(leaf ^ (begin - 1), leaf ^ end)) - 1);
}

bool Cover::is_well_formed() const {
  return begin <= end && end >> kTreeDepth == 0 && ids().size() == nodes.size();
}

std::vector<NodeId> Cover::ids() const {
  std::vector<NodeId> ids;
  for (Position next = begin; next < end; next = ids.back().end()) {
    ids.push_back(NodeId::covering(next, begin, end));
  }
  return ids;
}

bool Cover::holds(const TreeHash& leaf, Position position,
                  std::span<const TreeHash> siblings) const {
  if (position < begin || position >= end) return false;
  const NodeId top = NodeId::covering(position, begin, end);
  if (siblings.size() < top.level) return false;
  TreeHash hash = leaf;
  for (NodeId node{0, position}; node != top; node = node.parent()) {
    const TreeHash& sibling = siblings[node.level];
    hash = node.is_right() ? parent_of(sibling, hash) : parent_of(hash, sibling);
  }
  const std::vector<NodeId> all = ids();
  return hash == nodes.at(std::ranges::find(all, top) - all.begin());
}

void Cover::append(std::span<const TreeHash> leaves) {
  for (const TreeHash& leaf : leaves) append_subtree(*this, {0, end}, leaf);
}

void Cover::append(const Cover& next) {
  PLEDGER_CHECK(next.begin == end);
  const std::vector<NodeId> ids = next.ids();
  for (size_t index = 0; index < ids.size(); ++index) {
    append_subtree(*this, ids[index], next.nodes.at(index));
  }
}

void Cover::pad_to(Position new_end) {
  for (const NodeId& node : Cover{end, new_end}.ids()) {
    append_subtree(*this, node, empty_subtree(node.level));
  }
}

Cover cover_of(const Frontier& frontier) {
  Cover cover{0, frontier.size};
  for (const NodeId& node : cover.ids()) cover.nodes.push_back(frontier.left[node.level]);
  return cover;
}

Frontier frontier_of(const Cover& cover) {
  PLEDGER_CHECK(cover.begin == 0);
  Frontier frontier{cover.end};
  auto hash = cover.nodes.begin();
  for (const NodeId& node : cover.ids()) frontier.left[node.level] = *hash++;
  return frontier;
}

}  // namespace pledger::ledger
