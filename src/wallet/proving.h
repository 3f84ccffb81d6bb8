// Where a wallet's proofs are made.
#pragma once

#include "base/loop.h"
#include "contracts/pool/rules/builder.h"

namespace pledger::wallet {

// Used from one loop, by any number of wallets. Each `done` runs once, later, on that loop.
class Proving {
 public:
  static constexpr size_t kUnlimited = 1 << 20;

  virtual ~Proving() = default;
  // How many proofs one wallet should run at once. While a file has them all, the wallet starts up
  // to spare_slots() more for single requests.
  virtual size_t slots() const = 0;
  virtual void prove(pool::State::Ptr state, pool::Built built,
                     Callback<Result<ledger::Transaction>> done) = 0;
};

constexpr size_t spare_slots(size_t slots) { return (slots + 3) / 4; }

// Runs `prover` on `workers`, which should have `slots + spare_slots(slots)` threads.
class PooledProving final : public Proving {
 public:
  // `least_time` is for benchmarks and tests: with a prover that costs nothing, it makes the same
  // proof and waits out the rest of this time.
  PooledProving(Loop& loop, Workers& workers, const proof::Prover& prover, size_t slots,
                Duration least_time = {})
      : loop_(loop), workers_(workers), prover_(prover), slots_(slots), least_time_(least_time) {}

  size_t slots() const override { return slots_; }
  void prove(pool::State::Ptr state, pool::Built built,
             Callback<Result<ledger::Transaction>> done) override;

 private:
  Loop& loop_;
  Workers& workers_;
  const proof::Prover& prover_;
  size_t slots_;
  Duration least_time_;
};

}  // namespace pledger::wallet
