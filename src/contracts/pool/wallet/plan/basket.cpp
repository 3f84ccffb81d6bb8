#include "contracts/pool/wallet/plan/basket.h"

#include <absl/container/flat_hash_map.h>

namespace pledger::pool::plan {
namespace {

// How many of one lane's requests are looked at for each transaction. It bounds the work.
constexpr size_t kLookAhead = 2048;

Ticket ticket_of(const Entry* entry) { return entry->want.ticket; }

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

}  // namespace

bool Basket::has(const Entry& entry) const {
  return std::ranges::find(entries_, &entry) != entries_.end();
}

bool Basket::allows(const Entry& entry) const {
  if (!entry.commits()) return true;
  if (!(expected_ + change_).can_take(entry.change)) return false;
  const Sums lack = (least_before_ + change_ + entry.change).losses();
  if (lack.min(entry.change.losses()).overlaps(reserve_)) return false;
  Sums overtaken = entry.needed_before;
  for (const Entry* other : entries_) {
    if (other->commits() && ticket_of(other) < entry.want.ticket)
      overtaken -= other->change.losses();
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

Filled fill(const Backlog& backlog, Basket basket, const Capacity& capacity) {
  Entries in_order;
  absl::flat_hash_map<uint64_t, size_t> waiting;  // By lane.
  for (const auto& [ticket, entry] : backlog.entries()) {
    if (entry.want.note && entry.commits()) continue;
    if (entry.is_waiting() && entry.is_ready && ++waiting[entry.want.lane] <= kLookAhead) {
      in_order.push_back(&entry);
    }
  }
  std::vector<std::pair<size_t, const Entry*>> by_turn;
  by_turn.reserve(in_order.size());
  for (const Entry* entry : in_order) by_turn.emplace_back(waiting[entry->want.lane], entry);
  std::ranges::stable_sort(by_turn, {}, [](const auto& turn) { return turn.first; });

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
  std::ranges::sort(entries, {}, ticket_of);
  return {std::move(entries), is_full || space.is_full(), in_order.size()};
}

Entries fill_with_doubtful_refusals(const Backlog& backlog, const Capacity& capacity) {
  Entries entries;
  Space space(capacity);
  for (const auto& [ticket, entry] : backlog.entries()) {
    if (space.is_full()) break;
    if (entry.is_waiting() && entry.is_refused() && space.add(entry)) entries.push_back(&entry);
  }
  return entries;
}

}  // namespace pledger::pool::plan
