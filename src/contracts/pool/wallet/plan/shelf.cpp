#include "contracts/pool/wallet/plan/shelf.h"

#include "base/check.h"

namespace pledger::wallet::plan {

void Shelf::put(const Item& item) {
  PLEDGER_CHECK(items_.insert(item).second);
  total_ += item.value;
}

void Shelf::put(const Items& items) {
  for (const Item& item : items) put(item);
}

Shelf::Item Shelf::take(Item item) {
  PLEDGER_CHECK(items_.erase(item) == 1);
  total_ -= item.value;
  return item;
}

std::optional<Shelf::Item> Shelf::largest_up_to(Amount value) const {
  const auto above = first_from(value + Amount{1});
  if (above == items_.begin()) return std::nullopt;
  return *std::prev(above);
}

std::optional<Shelf::Item> Shelf::smallest_from(Amount value) const {
  const auto found = first_from(value);
  return found != items_.end() ? std::optional(*found) : std::nullopt;
}

size_t Shelf::count_from(Amount value, size_t most) const {
  size_t count = 0;
  for (auto item = first_from(value); item != items_.end() && count < most; ++item) ++count;
  return count;
}

Shelf::Items Shelf::take_closest(Amount need, size_t most, double fair_change) {
  Items taken;
  if (sum_of_largest(most) < need) return taken;
  for (; need > Amount{}; --most) {
    const auto enough = first_from(need);
    const bool is_close = enough != items_.end() && real(enough->value - need) <= fair_change;
    const bool finish = is_close || sum_before(enough, most) < need;
    taken.push_back(take(finish ? *enough : *std::prev(enough)));
    need -= taken.back().value;
  }
  return taken;
}

Shelf::Items Shelf::take_largest(Amount need, size_t most) {
  Items taken;
  if (sum_of_largest(most) < need) return taken;
  for (; need > Amount{}; need -= taken.back().value) taken.push_back(take(largest()));
  return taken;
}

Amount Shelf::sum_before(Set::const_iterator end, size_t most) const {
  Amount sum;
  for (; most > 0 && end != items_.begin(); --most) sum += (--end)->value;
  return sum;
}

Amount sum_of(const Shelf::Items& items) {
  Amount sum;
  for (const Shelf::Item& item : items) sum += item.value;
  return sum;
}

}  // namespace pledger::wallet::plan
