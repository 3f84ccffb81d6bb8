// The threads, connections and public state that all of a host's wallets share.
#pragma once

#include "base/latest.h"
#include "consortium/api/chronicle.h"
#include "host/config.h"
#include "host/core/host.h"
#include "host/data_folder.h"
#include "host/remote_provers.h"
#include "host/switchboard.h"
#include "host/turns.h"
#include "net/yielding_pool.h"
#include "proof/mock.h"
#include "service/api/context.h"
#include "service/materials.h"

namespace pledger::host {

struct Premises {
  Premises(Config config, service::Materials materials,
           std::shared_ptr<Register> of_group = nullptr);
  ~Premises() { stop(); }

  // The members are added between these two.
  Result<> open();
  Result<> start();
  // No task runs afterwards.
  void stop();

  // These three are thread-safe, and the first two wait for the reading loop.
  Mailroom::Status status();
  // The newest seal, once the host has caught up.
  Result<SharedSeal> head();
  std::shared_ptr<const consortium::Chronicle> chronicle() const { return chronicle_.get(); }

  const Config config;
  const service::Materials materials;
  const DataFolder data;
  const unsigned threads;
  const unsigned prover_count;
  const std::shared_ptr<const wallet::KnownValidators> validators;
  const std::shared_ptr<const wallet::Endpoints> endpoints;

  net::EventLoop reading{"reading"};
  std::deque<net::EventLoop> lanes;
  net::WorkerPool searching{"search", threads};
  net::WorkerPool building{"build", threads};
  net::WorkerPool disk{"disk", 16 * threads};    // They mostly wait for syncs.
  net::WorkerPool opening{"open", 8 * threads};  // These too.
  net::YieldingPool provers{"prover", prover_count};
  net::WorkerPool hashing{"password", 1 + threads / 4};
  net::WorkerPool sheets{"sheets", 2 + threads / 4};
  net::WorkerPool backing_up{"backup", 5};
  net::WorkerPool in_order{"small-files", 1};
  Turns readings{2, std::chrono::milliseconds(100)};
  const service::Hosting hosting{&in_order, service::Slots(32), service::Slots(64),
                                 std::bind_front(&Turns::book, &readings)};
  std::stop_source stopping;

 private:
  Result<std::shared_ptr<wallet::Storage>> borrow_mail();

  std::unique_ptr<wallet::Replication> mail_replication_;
  const proof::MockProver prover_;
  std::vector<std::unique_ptr<wallet::Transport>> transports_;
  Switchboard switchboard_{endpoints};
  std::optional<RemoteProvers> remote_provers_;
  consortium::Chronicle own_chronicle_;
  Latest<consortium::Chronicle> chronicle_;

 public:
  std::optional<Host> host;
};

}  // namespace pledger::host
