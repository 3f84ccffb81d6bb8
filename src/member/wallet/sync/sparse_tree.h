// The part of the note tree that one wallet's leaves need.
#pragma once

#include <map>

#include "wallet/store/store.h"
#include "wallet/sync/tree_step.h"

namespace pledger::wallet {

// A right-hand node that was completed after some of the leaves under its sibling.
struct LateNode {
  NodeId id;
  ledger::TreeHash hash;
};

// All that the leaves from before a step can need of it.
std::vector<LateNode> late_nodes_in(const TreeStep& step);
// The same for the positions that a recovery has left empty after `last`, up to `first`.
std::vector<LateNode> late_nodes_in_gap(const TreeStep& last, ledger::Position first);

struct KeptLeaf {
  ledger::Position position = 0;
  uint64_t tree_size = 0;
  // Those complete at `tree_size`, from level 0 up. Then the one that was partly filled, if any,
  // which releases before 0.7 left out.
  std::vector<ledger::TreeHash> siblings;

  // Its path under the root at `tree_size`. None if it lacks a sibling, or has one too many.
  std::optional<ledger::TreePath> first_path() const;

  // See FoundRow::siblings for `lowest`.
  static KeptLeaf in(const TreeStep& step, ledger::Position position,
                     std::span<const ledger::TreeHash> lowest = {});
};

// A leaf is stored once, with the siblings that were complete at its own seal. Siblings that
// complete later are shared by all the leaves beside them, so no leaf is ever written again.
class SparseTree {
 public:
  explicit SparseTree(Store& store) : store_(store) {}
  Result<> load();
  Result<> erase_saved();

  // Takes the next seal's step. It writes nothing until `save`.
  void advance(const TreeStep& step) { add(late_nodes_in(step)); }
  // A recovery has left the positions after `last` empty, up to `first`.
  void skip(const TreeStep& last, ledger::Position first) { add(late_nodes_in_gap(last, first)); }
  // Takes those of the nodes that its leaves need.
  void add(std::span<const LateNode> nodes);
  // Keeps a leaf of the step that was last taken.
  void keep(ledger::Position position, const TreeStep& step) { keep(KeptLeaf::in(step, position)); }
  void keep(KeptLeaf leaf);
  void forget(ledger::Position position);
  // Lets `path` reach under the root of a step that will be taken later. It is kept only in memory.
  void look_ahead(const TreeStep& step);
  void keep_ahead(KeptLeaf leaf);                        // Of such a step.
  void forget_ahead(ledger::Position end = UINT64_MAX);  // Of the steps up to there.
  // `step` is the last one taken, or looked ahead to.
  ledger::TreePath path(ledger::Position position, const TreeStep& step) const;

  // Belongs in the same loop task as the saving of the cursor.
  void save();
  WriteBatch::Tables unsaved_rows() const;  // What that would write.

 private:
  const ledger::TreeHash& late_node(const NodeId& id) const;
  bool has_leaf_under(const NodeId& node) const;

  Store& store_;
  std::map<ledger::Position, KeptLeaf> leaves_;
  std::map<NodeId, ledger::TreeHash> late_;
  std::vector<NodeId> unsaved_;
  std::map<std::pair<ledger::Position, uint8_t>, ledger::TreeHash> ahead_;  // By end and level.
  std::map<ledger::Position, KeptLeaf> leaves_ahead_;
};

}  // namespace pledger::wallet
