// Which acceptances a bank's payment hub wires, and which its clerks do. It is all that the rest of
// the pool's API knows of the folder hub/. See journal/wire-orders.md.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

struct HubShare {
  // The hub has the acceptances at these positions, for good.
  struct Period {
    ledger::Position first = 0;
    std::optional<ledger::Position> end{};
  };
  enum class Taker : uint8_t { clerk, hub, in_doubt };

  std::vector<Period> periods;  // None at a bank that has never had a hub.
  // The mark that tells an image of this store that the last period has ended.
  uint32_t mark_of_end = 0;

  static Result<HubShare> load(const wallet::Store& store);
  void save(wallet::Store& store) const;

  bool is_on() const { return !periods.empty() && !periods.back().end; }
  bool has(ledger::Position acceptance) const;
  Taker taker_of(const Context& context, ledger::Position acceptance) const;
};

}  // namespace pledger::service
