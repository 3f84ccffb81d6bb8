// `pledger prover run`: a server that makes proofs for one party's wallets, and keeps nothing.
#pragma once

#include <atomic>

#include "base/cores.h"
#include "config/settings.h"
#include "net/http_server.h"
#include "net/yielding_pool.h"
#include "proof/mock.h"
#include "provers/job.h"

namespace pledger::provers {

// prover.toml. `settings_of` says what each field means.
struct Config {
  net::Address listen{"127.0.0.1", 7600};
  std::filesystem::path key = "prover.pem";
  std::filesystem::path wallets = "wallets.crt";
  uint32_t cores = 0;
};

config::Settings settings_of(Config& config);

class Worker {
 public:
  // Only a benchmark gives another.
  struct Machine {
    std::shared_ptr<const proof::Prover> prover;
    uint32_t cores;
  };

  static Result<std::unique_ptr<Worker>> start(const Config& config, WitnessReader read_witness,
                                               const Machine& machine = {
                                                   std::make_shared<proof::MockProver>(),
                                                   usable_cores()});

  uint16_t port() const { return server_->port(); }

 private:
  Worker(const Config& config, WitnessReader read_witness, const Machine& machine);
  void serve(net::HttpRequest request, const net::Responder& responder);

  const WitnessReader read_witness_;
  const std::shared_ptr<const proof::Prover> prover_;
  const uint16_t cores_;
  std::atomic<size_t> jobs_ = 0;
  net::YieldingPool pool_;
  std::unique_ptr<net::HttpServer> server_;  // Last, since it feeds the pool.
};

}  // namespace pledger::provers
