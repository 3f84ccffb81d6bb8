// Pieces of one side, by value. Every operation is logarithmic in their number, or linear in the
// few that it is asked for.
#pragma once

#include <absl/container/btree_set.h>

#include "contracts/pool/wallet/plan/job.h"

namespace pledger::wallet::plan {

inline constexpr double kUsualWaste = 0.25;

class Shelf {
 public:
  struct Item {
    Amount value;
    notes::PieceId id;
    auto operator<=>(const Item&) const = default;
  };
  using Items = std::vector<Item>;

  void put(const Item& item);
  void put(const Items& items);
  // The item must be there.
  Item take(Item item);

  size_t size() const { return items_.size(); }
  bool empty() const { return items_.empty(); }
  Amount total() const { return total_; }
  const Item& smallest() const { return *items_.begin(); }
  const Item& largest() const { return *items_.rbegin(); }
  const Item& nth_largest(size_t rank) const { return *std::next(items_.rbegin(), rank); }
  Amount sum_of_largest(size_t most) const { return sum_before(items_.end(), most); }
  std::optional<Item> largest_up_to(Amount value) const;
  // Counts no further than `most`.
  size_t count_from(Amount value, size_t most) const;
  std::optional<Item> smallest_from(Amount value) const;

  // Both take at most `most` pieces that cover `need`, or nothing if there are none.
  // This keeps large pieces for large requests. It takes fewer pieces where that leaves no more
  // change than `fair_change`.
  Items take_closest(Amount need, size_t most, double fair_change);
  // This leaves no dust.
  Items take_largest(Amount need, size_t most);

 private:
  using Set = absl::btree_set<Item>;

  Set::const_iterator first_from(Amount value) const { return items_.lower_bound({value, {}}); }
  Amount sum_before(Set::const_iterator end, size_t most) const;

  Set items_;
  Amount total_;
};

Amount sum_of(const Shelf::Items& items);

}  // namespace pledger::wallet::plan
