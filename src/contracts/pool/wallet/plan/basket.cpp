#include "contracts/pool/wallet/plan/basket.h"

#include <absl/container/flat_hash_map.h>

namespace pledger::pool::plan {

bool Basket::has(const Entry& entry) const {
  return std::ranges::find(entries_, &entry) != entries_.end();
}

bool Basket::has_space_for(const Entry& entry) const {
  Batch space = space_;
  return !is_full() && space.add({entry.want.request, *entry.outcome}) &&
         (!entry.commits() || !entry.want.payment || space.add({*entry.want.payment}));
}

// What the earlier requests that are neither here nor in flight need.
Sums Basket::overtaken_by(const Entry& entry) const {
  Sums overtaken = entry.needed_before;
  for (const Entry* other : entries_) {
    const bool is_settled_here = other->commits() || other->needs_run;
    if (is_settled_here && other->rank() < entry.rank()) overtaken -= other->needs;
  }
  return overtaken;
}

bool Basket::allows(const Entry& entry) const {
  if (!has_space_for(entry)) return false;
  if (!entry.commits()) return true;
  if (!balance().can_take(entry.change)) return false;
  const Sums lack = (least_before_ + change_ + entry.change).losses();
  if (lack.min(entry.change.losses()).overlaps(reserve_)) return false;
  const Sums overtaken = overtaken_by(entry);
  for (size_t part = 0; part < Sums::kParts; ++part) {
    const Sums left = entry.want.in_file || reserve_[part] > 0 ? least_ : balance();
    const bool competes = entry.change[part] < 0 && overtaken[part] > 0;
    if (competes && left[part] + entry.change[part] < overtaken[part]) return false;
  }
  return true;
}

bool Basket::leaves_enough(const Entries& run) const {
  Sums change;
  for (const Entry* row : run) change += row->commits() ? row->change : Sums{};
  const Sums overtaken = overtaken_by(*run.back());
  for (size_t part = 0; part < Sums::kParts; ++part) {
    const Sums left = reserve_[part] > 0 ? least_before_ + change_ : balance();
    if (change[part] < 0 && left[part] < overtaken[part]) return false;
  }
  return true;
}

void Basket::add(const Entry& entry) {
  entries_.push_back(&entry);
  space_.add({entry.want.request, *entry.outcome});
  if (!entry.commits()) return;
  if (entry.want.payment) space_.add({*entry.want.payment});
  change_ += entry.change;
  change_of_notes_ += entry.change_of_notes();
  least_ -= entry.change.losses();
}

Turns take_turns(const Entries& ready, Basket basket) {
  constexpr size_t kMostOthers = 2 * kMaxRequestsPerTx;
  // Single requests must then stand behind the rows that these overtake.
  constexpr size_t kMostOtherRows = 8;
  absl::flat_hash_map<uint64_t, size_t> waiting;  // Single requests, by clerk.
  for (const Entry* entry : ready) waiting[entry->want.lane] += entry->is_row ? 0 : 1;
  std::vector<std::pair<std::pair<bool, size_t>, const Entry*>> by_turn;
  by_turn.reserve(ready.size());
  for (const Entry* entry : ready) {
    const size_t turn = entry->is_row ? entry->last_served : waiting[entry->want.lane];
    // The first in line is always among them, or later ones would take the notes that it needs.
    by_turn.push_back(
        {{entry->is_row, entry == ready.front() && !entry->is_row ? 0 : turn}, entry});
  }
  std::ranges::stable_sort(by_turn, {}, [](const auto& turn) { return turn.first; });

  Turns turns{.waiting = ready.size()};
  for (const auto& [turn, entry] : by_turn) {
    if (basket.allows(*entry)) basket.add(*entry);
  }
  // Those that could not overtake may now follow the ones that they waited for.
  for (const Entry* entry : ready) {
    if (basket.has(*entry)) continue;
    turns.is_full |= !basket.has_space_for(*entry);
    if (basket.allows(*entry)) {
      basket.add(*entry);
    } else if (turns.others.size() < (entry->is_row ? kMostOtherRows : kMostOthers)) {
      turns.others.push_back(entry);
    }
  }
  turns.batch = basket.entries();
  std::ranges::sort(turns.batch, {}, &Entry::rank);
  turns.is_full |= basket.is_full();
  return turns;
}

}  // namespace pledger::pool::plan
