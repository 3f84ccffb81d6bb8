// For the planner's property tests: random members and requests.
#pragma once

#include "contracts/pool/wallet/plan/testing/party.h"

namespace pledger::pool::plan {

class Dice {
 public:
  explicit Dice(uint32_t seed) : random_(seed) {}
  int64_t below(int64_t bound) { return int64_t(random_() % bound); }
  bool one_in(int64_t count) { return below(count) == 0; }
  int64_t cents() { return 1 + below(one_in(6) ? 3000 : 300); }
  Operation operation() {
    using enum Operation;
    return std::array{draw, draw, draw, repay, repay, pay, release}[below(7)];
  }

  Rehearsal::Settings settings() {
    return {.cores = size_t(1 + below(12)),
            .most_requests = size_t(1 + below(one_in(2) ? 4 : kMaxRequestsPerTx)),
            .seed = uint32_t(random_())};
  }
  // From one note to dozens, and often too little for what will be asked.
  void open(Party& party) {
    for (int64_t notes = below(one_in(3) ? 60 : 4); notes >= 0; --notes) {
      const Amount amount{cents()};
      party.rehearsal.open(one_in(3) ? Balances{{}, amount, amount} : Balances{amount});
    }
  }
  // One that is held is approved or rejected within some seconds.
  void enter(Party& party, Operation operation, int64_t cents, Want want, bool is_held) {
    want.is_blocked = is_held;
    const Rank rank = party.enter(operation, cents, want);
    if (!is_held) return;
    const auto ruling = one_in(3) ? std::optional(Outcome::rejected) : std::nullopt;
    party.loop.after(below(8000) * 1ms,
                     [&party, rank, ruling] { party.rehearsal.decide(rank, ruling); });
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace pledger::pool::plan
