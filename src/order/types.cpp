#include "order/types.h"

#include <algorithm>

#include "base/check.h"

namespace pledger::order {

void apply(const Write& write, Saved& saved) {
  if (write.hard_state) saved.hard_state = *write.hard_state;
  auto& entries = saved.entries;
  if (write.base) {
    const size_t dropped = std::min<size_t>(write.base->index - saved.base.index, entries.size());
    entries.erase(entries.begin(), entries.begin() + dropped);
    saved.base = *write.base;
  }
  PLEDGER_CHECK(write.first > saved.base.index);
  const size_t kept = write.first - saved.base.index - 1;
  PLEDGER_CHECK(kept <= entries.size());
  entries.resize(kept);
  entries.insert(entries.end(), write.entries.begin(), write.entries.end());
}

}  // namespace pledger::order
