#include "contracts/pool/wallet/plan/basket.h"

#include <absl/container/flat_hash_map.h>

namespace pledger::pool::plan {
namespace {

class Space {
 public:
  explicit Space(const Capacity& capacity)
      : batch_(capacity.registry), most_(capacity.most_requests) {}

  bool is_full() const { return batch_.size() == most_; }
  // Returns whether it fitted.
  bool add(const Entry& entry) { return batch_.add({entry.want.request, *entry.outcome}); }

 private:
  Batch batch_;
  size_t most_;
};

// A transaction with rows that follow others is sent only after their seal. Single requests must
// not wait for that, so the two kinds take turns.
void part_singles_from_followers(Entries& ready, bool is_rows_turn) {
  const auto follower =
      std::ranges::find_if(ready, [](const Entry* entry) { return entry->follows > kNoJob; });
  if (follower == ready.end() || std::ranges::all_of(ready, &Entry::is_row)) return;
  std::erase_if(ready, [&](const Entry* entry) { return entry->is_row != is_rows_turn; });
}

}  // namespace

bool Basket::has(const Entry& entry) const {
  return std::ranges::find(entries_, &entry) != entries_.end();
}

bool Basket::allows(const Entry& entry) const {
  const auto is_of_its_run = [&](const Entry* other) {
    return other->want.in_file && other->want.lane == entry.want.lane && !other->want.ruling &&
           other->rank() < entry.rank();
  };
  if (entry.tied_to &&
      std::cmp_less(std::ranges::count_if(entries_, is_of_its_run), *entry.tied_to)) {
    return false;
  }
  if (!entry.commits()) return true;
  if (!(expected_ + change_).can_take(entry.change)) return false;
  const Sums lack = (least_before_ + change_ + entry.change).losses();
  if (lack.min(entry.change.losses()).overlaps(reserve_)) return false;
  Sums overtaken = entry.needed_before;
  for (const Entry* other : entries_) {
    if (other->commits() && other->rank() < entry.rank()) overtaken -= other->change.losses();
  }
  for (size_t part = 0; part < Sums::kParts; ++part) {
    const Sums balance = entry.want.in_file || reserve_[part] > 0 ? least_ : expected_ + change_;
    if (entry.follows == kNoJob && entry.change[part] > 0 && overtaken[part] > 0) return false;
    const bool competes = entry.change[part] < 0 && overtaken[part] > 0;
    if (competes && balance[part] + entry.change[part] < overtaken[part]) return false;
  }
  return true;
}

void Basket::add(const Entry& entry) {
  entries_.push_back(&entry);
  if (!entry.commits()) return;
  change_ += entry.change;
  from_reserve_ += entry.from_reserve;
  least_ -= entry.change.losses();
}

Filled fill(const Backlog& backlog, Basket basket, const Capacity& capacity, bool is_rows_turn) {
  Entries in_order;
  absl::flat_hash_map<uint64_t, size_t> waiting;  // By lane.
  for (const Entry* next : backlog.in_order()) {
    const Entry& entry = *next;
    if (entry.want.note && entry.commits()) continue;
    if (entry.is_waiting() && entry.is_ready) {
      ++waiting[entry.want.lane];
      in_order.push_back(&entry);
    }
  }
  part_singles_from_followers(in_order, is_rows_turn);
  std::vector<std::pair<size_t, const Entry*>> by_turn;
  by_turn.reserve(in_order.size());
  for (const Entry* entry : in_order) by_turn.emplace_back(waiting[entry->want.lane], entry);
  std::ranges::stable_sort(
      by_turn, {}, [](const auto& turn) { return std::pair(turn.second->is_row, turn.first); });

  Space space(capacity);
  bool is_full = false;
  const auto offer = [&](const Entry& entry) {
    if (space.is_full() || basket.has(entry) || !basket.allows(entry)) return;
    const bool fits = space.add(entry);
    if (fits) basket.add(entry);
    is_full |= !fits;
  };
  for (const auto& [count, entry] : by_turn) offer(*entry);
  // Those that could not overtake may now follow the ones that they waited for.
  for (const Entry* entry : in_order) offer(*entry);
  Entries entries = basket.entries();
  std::ranges::sort(entries, {}, &Entry::rank);
  return {std::move(entries), is_full || space.is_full(), in_order.size()};
}

Entries fill_with_doubtful_refusals(const Backlog& backlog, const Capacity& capacity) {
  Entries entries;
  Space space(capacity);
  for (const Entry* next : backlog.in_order()) {
    const Entry& entry = *next;
    if (space.is_full()) break;
    if (entry.is_waiting() && entry.is_refused() && !entry.tied_to && space.add(entry))
      entries.push_back(&entry);
  }
  return entries;
}

}  // namespace pledger::pool::plan
