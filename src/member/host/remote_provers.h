// The workers that lend a host their cores. All its wallets share one link to each.
#pragma once

#include "host/core/fair_cores.h"
#include "net/worker_pool.h"
#include "proof/mock.h"
#include "provers/spread_proving.h"

namespace pledger::host {

// Thread-safe.
class RemoteProvers final : public ProofsElsewhere {
 public:
  // `on_cores` is told, on a thread of this object's, whenever the workers' cores change in number.
  RemoteProvers(const std::vector<net::Address>& workers, const net::Tls& tls, unsigned threads,
                std::function<void(size_t)> on_cores);
  ~RemoteProvers() override { stop(); }
  void start();
  void stop();  // No callback runs afterwards.

  void prove(const ledger::LedgerId& ledger, wallet::Built built,
             Callback<Result<ledger::Transaction>> done) override;

 private:
  // Takes what no worker can, and hands it back. The member's wallet then uses the host's own
  // cores, where a mistake in its witness ends only that wallet.
  class Refusing final : public wallet::Proving {
   public:
    explicit Refusing(Loop& loop) : loop_(loop) {}
    size_t slots() const override { return kUnlimited; }
    Duration proof_time() const override { return {}; }
    void prove(const ledger::LedgerId&, wallet::Built,
               Callback<Result<ledger::Transaction>> done) override;

   private:
    Loop& loop_;
  };

  void watch_cores();

  const std::function<void(size_t)> on_cores_;
  net::EventLoop loop_{"provers"};
  net::WorkerPool checking_;
  const proof::MockVerifier verifier_{};
  Refusing refusing_{loop_};
  provers::SpreadProving spread_{loop_, refusing_, checking_, verifier_};
  size_t cores_ = 0;
};

}  // namespace pledger::host
