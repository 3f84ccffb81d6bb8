#pragma once

#include "proof/mock.h"
#include "sim/call_check.h"
#include "wallet/outbox/proving.h"

namespace pledger::sim {

// A prover that can be told to sit on a proof until its root is about to leave the window.
class LateProving final : public wallet::Proving {
 public:
  LateProving(Process& process, const Duration* slowest, size_t slots, const World& world,
              const CallCheck& calls)
      : process_(process),
        world_(world),
        calls_(calls),
        pooled_(process, process.add_pool(slowest), prover_, slots) {}

  // The next proof is done once this many seals follow its anchor, or at the calm.
  void hold_next_for(ledger::SealNumber seals) { hold_for_ = seals; }

  size_t slots() const override { return pooled_.slots(); }
  // Well under most proofs' times, so that both the pace and the slots hold proofs back.
  Duration proof_time() const override { return 100ms; }
  void prove(const ledger::LedgerId& ledger, wallet::Built built,
             Callback<Result<ledger::Transaction>> done) override {
    done = [this, done = std::move(done)](Result<ledger::Transaction> made) mutable {
      if (made) on_proved(made->statement);
      done(std::move(made));
    };
    if (hold_for_ > 0) {
      const ledger::SealNumber until = built.statement.anchor.seal + std::exchange(hold_for_, 0);
      done = [this, until, done = std::move(done)](Result<ledger::Transaction> made) mutable {
        at_seal(until, [done = std::move(done), made]() mutable { done(std::move(made)); });
      };
    }
    pooled_.prove(ledger, std::move(built), std::move(done));
  }

  std::function<void(const ledger::Statement&)> on_proved;

 private:
  void at_seal(ledger::SealNumber number, Task task) {
    if (calls_.newest_seal() >= number || world_.is_calm) return task();
    process_.after(100ms, [this, number, task = std::move(task)]() mutable {
      at_seal(number, std::move(task));
    });
  }

  Process& process_;
  const World& world_;
  const CallCheck& calls_;
  const proof::MockProver prover_{proof::CpuCost::zero()};
  wallet::PooledProving pooled_;
  ledger::SealNumber hold_for_ = 0;
};

}  // namespace pledger::sim
