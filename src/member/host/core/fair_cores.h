// Shares the provers' cores among wallets, so that one member's file cannot starve another.
#pragma once

#include <map>
#include <mutex>

#include "wallet/outbox/proving.h"

namespace pledger::host {

// Cores on other machines. Any thread may use it, and `done` may run on any.
class ProofsElsewhere {
 public:
  virtual ~ProofsElsewhere() = default;
  // It fails at once if none of them is free.
  virtual void prove(const ledger::LedgerId& ledger, wallet::Built built,
                     Callback<Result<ledger::Transaction>> done) = 0;
};

// A core that comes free goes to the waiting wallet that has the fewest, and among those to the one
// that has waited longest. Some stay unused while the host is overloaded: see StartLimit.
// Thread-safe.
class FairCores {
 public:
  struct Options {
    Workers& workers;  // With a thread for each core, unless the prover burns no CPU time.
    const proof::Prover& prover;
    size_t cores = 1;
    size_t most_for_one = 8;
    Duration proof_time{};                 // As for wallet::PooledProving.
    ProofsElsewhere* elsewhere = nullptr;  // Tried first, since the host's own cores also serve.
  };
  struct Load {
    size_t busy = 0;
    size_t most_busy = 0;
    size_t waiting = 0;  // Wallets.
    size_t remote_cores = 0;
  };

  explicit FairCores(const Options& options);
  // Nobody gets a turn afterwards.
  ~FairCores();

  // For one wallet on that loop. A proof that outlives it keeps its core until it ends.
  std::unique_ptr<wallet::Proving> share_on(Loop& loop) const;
  void set_remote_cores(size_t cores);
  Load load() const;

 private:
  class Queue;
  class Share;

  const Options options_;
  const std::shared_ptr<Queue> queue_;
};

}  // namespace pledger::host
