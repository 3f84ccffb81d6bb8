// A service together with the threads that it runs on.
#pragma once

#include "net/yielding_pool.h"
#include "proof/mock.h"
#include "provers/spread_proving.h"
#include "service/api/service.h"
#include "service/materials.h"

namespace pledger::service {

// What a lone wallet, a member of a group and a host each do once, as they start.
void begin_process(const Config& config, const Materials& materials);

// How many proofs to make at once. More than there are cores would only make each take longer.
unsigned provers_for(const Config& config);

// A wallet on one machine seldom needs a second. A member of a group makes a new one each
// time that it becomes the leader.
class Runtime {
 public:
  // `reopen` runs on the loop. It must have this destroyed, and another made on the same storage.
  Runtime(const Config& config, std::function<void()> reopen);
  // Waits for the proofs and other work that have begun.
  ~Runtime();

  // It waits for the loop, unless it is called from there.
  Result<> open(const Materials& materials, Plugins plugins,
                std::shared_ptr<wallet::Storage> storage,
                wallet::Replication* replication = nullptr, std::vector<Repair> restores = {});

  net::EventLoop& loop() { return loop_; }
  Service& service() { return *service_; }  // Once it is open.

 private:
  const Config config_;
  const std::function<void()> reopen_;
  const unsigned cores_;
  net::EventLoop loop_{"wallet"};
  net::YieldingPool provers_;
  net::WorkerPool disk_{"disk", 8};
  net::WorkerPool scanning_;
  net::WorkerPool hashing_{"password", 2};
  net::WorkerPool workers_{"sheets", 2};
  net::WorkerPool backing_up_{"backup", 1};
  std::stop_source stopping_;
  proof::MockProver prover_;
  proof::MockVerifier verifier_;
  wallet::PooledProving local_proving_;
  provers::SpreadProving proving_{loop_, local_proving_, scanning_, verifier_};
  std::unique_ptr<wallet::Transport> transport_;
  std::unique_ptr<Service> service_;
};

}  // namespace pledger::service
