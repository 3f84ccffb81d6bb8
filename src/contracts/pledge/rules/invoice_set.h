// A set as a sparse Merkle tree. One path shows that an item is absent, and gives the root that the
// set has with it.
#pragma once

#include <map>
#include <set>

#include "notes/note.h"

namespace pledger::pledge {

// The start of a hash. A chance match can only refuse a pledge, and never allows a second one.
using Item = uint64_t;
using SetRoot = notes::Spare;             // All zeros for the empty set, and for any empty subtree.
using SetPath = std::array<SetRoot, 64>;  // The item's siblings, from the leaves up.

Item item_of(const ledger::Nullifier& hash);
SetRoot root_from(const SetPath& path, Item item, bool is_present);

// Used from one thread.
class InvoiceSet {
 public:
  void insert(Item item);
  SetPath path_of(Item item) const;

 private:
  SetRoot subtree(size_t height, Item index) const;

  std::set<Item> items_;
  // The upper levels, by height and index, so that a path does not hash the whole set again.
  mutable std::map<std::pair<size_t, Item>, SetRoot> known_;
};

}  // namespace pledger::pledge
