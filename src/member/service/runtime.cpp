#include "service/runtime.h"

#include <spdlog/spdlog.h>

#include "base/allocator.h"
#include "base/cores.h"
#include "service/check.h"

namespace pledger::service {

void begin_process(const Config& config, const Materials& materials) {
  log_warnings(config, materials);
  begin_renewing(config, materials);
  return_freed_memory_at_once();
}

unsigned provers_for(const Config& config) {
  const unsigned cores = usable_cores();
  const unsigned provers = config.provers > 0 ? std::min<unsigned>(config.provers, cores) : cores;
  spdlog::info("making up to {} proofs at once, with {} usable cores", provers, cores);
  return provers;
}

Runtime::Runtime(const Config& config, std::function<void()> reopen)
    : config_(config),
      reopen_(std::move(reopen)),
      cores_(provers_for(config)),
      provers_("prover", cores_),
      scanning_("scan", std::min(4U, usable_cores())),
      prover_(config.proving_time),
      local_proving_(loop_, provers_, prover_, cores_, config.proving_time) {}

Runtime::~Runtime() {
  stopping_.request_stop();
  loop_.stop();
  provers_.stop();
  for (net::WorkerPool* pool : {&disk_, &scanning_, &hashing_, &workers_, &backing_up_}) {
    pool->stop();
  }
}

Result<> Runtime::open(const Materials& materials, Plugins plugins,
                       std::shared_ptr<wallet::Storage> storage, wallet::Replication* replication,
                       std::vector<Repair> restores) {
  const auto endpoints = std::make_shared<const wallet::Endpoints>(materials.endpoints);
  transport_ = wallet::open_https_transport(loop_, endpoints);
  wallet::Ports ports{loop_, disk_, scanning_, proving_, *transport_, std::move(storage)};
  ports.replication = replication;
  ports.scratch_folder = config_.data;
  ports.reopen = reopen_;
  Result<> opened;
  loop_.call([&] {
    for (const net::Address& worker : config_.remote_provers) {
      proving_.add(provers::open_link(loop_, worker, materials.provers_tls));
    }
    opened = Service::open(
                 {materials.seed,
                  materials.charter,
                  wallet::Client::Validators::of(materials.charter),
                  config_.data,
                  hashing_,
                  workers_,
                  endpoints,
                  {config_.backups, &backing_up_, stopping_.get_token(), materials.sealed_seed},
                  std::move(restores),
                  wallet::Options{}.max_pending,
                  materials.feed},
                 std::move(plugins), std::move(ports))
                 .map([&](std::unique_ptr<Service> service) { service_ = std::move(service); });
  });
  return opened;
}

}  // namespace pledger::service
