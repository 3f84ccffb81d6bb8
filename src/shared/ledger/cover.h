// A cover stands for a run of leaves, by the largest whole subtrees within it. That is at most two
// for each level, and enough to bring the frontier, and the path of every older leaf, up to date.
#pragma once

#include <vector>

#include "ledger/tree.h"

namespace pledger::ledger {

struct NodeId {
  uint8_t level = 0;
  uint64_t index = 0;
  auto operator<=>(const NodeId&) const = default;

  Position begin() const { return index << level; }
  Position end() const { return (index + 1) << level; }
  bool is_right() const { return (index & 1) != 0; }
  NodeId sibling() const { return {level, index ^ 1}; }
  NodeId parent() const { return above(begin(), level + 1); }
  static NodeId above(Position leaf, size_t level) {
    return {static_cast<uint8_t>(level), leaf >> level};
  }
  // The largest subtree that holds `leaf` and lies within the positions from `begin` to `end`.
  static NodeId covering(Position leaf, Position begin, Position end);
};

struct Cover {
  Position begin = 0;
  Position end = begin;
  std::vector<TreeHash> nodes{};  // From left to right.
  bool operator==(const Cover&) const = default;

  // Whether it lies in the tree, and has as many nodes as its run needs. All the rest assume so.
  bool is_well_formed() const;
  std::vector<NodeId> ids() const;
  // Whether the leaf is at that position of the run. Only the siblings within the run are used.
  bool holds(const TreeHash& leaf, Position position, std::span<const TreeHash> siblings) const;

  void append(std::span<const TreeHash> leaves);
  void append(const Cover& next);
  // Appends empty leaves, as a recovery does.
  void pad_to(Position new_end);
};

// The cover of all the leaves so far.
Cover cover_of(const Frontier& frontier);
// The reverse, for a cover that begins at 0.
Frontier frontier_of(const Cover& cover);

}  // namespace pledger::ledger
