#include "host/premises.h"

#include <spdlog/spdlog.h>

#include "consortium/act_check.h"
#include "host/folder.h"
#include "host/register.h"
#include "service/runtime.h"

namespace pledger::host {

Premises::Premises(Config config, service::Materials materials, std::shared_ptr<Register> of_group)
    : config(std::move(config)),
      materials(std::move(materials)),
      data(this->config.common.data, std::move(of_group)),
      threads(threads_of(this->config)),
      prover_count(service::provers_for(this->config.common)),
      validators(wallet::KnownValidators::of(this->materials.charter)),
      endpoints(std::make_shared<const wallet::Endpoints>(this->materials.endpoints)),
      prover_(this->config.delay_provers > 0 ? proof::CpuCost::zero()
                                             : this->config.common.proving_time) {
  while (lanes.size() < threads) lanes.emplace_back("wallets");
}

// The ledger has all that the mail had, so no member waits for a machine that is down.
Result<std::shared_ptr<wallet::Storage>> Premises::borrow_mail() {
  Register& group = *data.of_group();
  auto mail = group.borrow(kOwnerOfMail);
  if (!mail && (mail.error().code == kStoreIsLost.code ||
                mail.error().message == kStoreIsOutOfReach.message)) {
    spdlog::warn("no machine can give mail.db, so the host reads the ledger again");
    PLEDGER_TRY(group.import(kOwnerOfMail, {}, [](const auto&) { return Result<>(); }, {}));
    mail = group.borrow(kOwnerOfMail);
  }
  mail_replication_ = group.replication_for(kOwnerOfMail, reading);
  return mail;
}

Result<> Premises::open() {
  const auto mail =
      data.of_group() != nullptr ? borrow_mail() : open_mail(data.root(), materials.seed);
  PLEDGER_TRY(mail);
  if (!config.common.remote_provers.empty()) {
    remote_provers_.emplace(config.common.remote_provers, materials.provers_tls, threads,
                            [this](size_t cores) { host->set_remote_cores(cores); });
  }
  auto& for_mail = *transports_.emplace_back(wallet::open_https_transport(reading, endpoints));
  const bool is_delayed = config.delay_provers > 0;
  Ports ports{{reading, searching, threads, for_mail, validators, consortium::check_acts},
              *mail,
              {},
              disk,
              opening,
              building,
              {is_delayed ? static_cast<Workers&>(building) : provers, prover_,
               is_delayed ? config.delay_provers : prover_count, config.member_provers,
               config.common.proving_time, remote_provers_ ? &*remote_provers_ : nullptr},
              mail_replication_.get()};
  for (net::EventLoop& lane : lanes)
    ports.lanes.push_back({lane, *transports_.emplace_back(switchboard_.extension_on(lane))});
  spdlog::info("keeping up to {} wallets open", config.open_wallets);
  host.emplace(ports, Options{config.open_wallets, config.linger});
  if (remote_provers_) remote_provers_->start();
  return {};
}

Result<> Premises::start() {
  const auto publish = [this] { chronicle_.set(own_chronicle_); };
  const auto note = [this, publish](const SealView& seal) {
    own_chronicle_.period_ends.on_seal(seal, {});
    own_chronicle_.fates.on_seal(seal, {});
    publish();
  };
  const auto load = [this, publish] {
    own_chronicle_ = {};
    return own_chronicle_.attach(host->mailroom().store()).map(publish);
  };
  Result<> started;
  reading.call([&] {
    host->mailroom().observe({consortium::Chronicle::heeds, note, load});
    started = load().and_then([this] { return host->start(); });
    if (!started && host->mailroom().store().storage()->damage()) started = fail(fault_of_mail());
  });
  return started;
}

void Premises::stop() {
  stopping.request_stop();
  switchboard_.stop();
  if (remote_provers_) remote_provers_->stop();
  reading.stop();
  for (net::EventLoop& lane : lanes) lane.stop();
  provers.stop();
  for (net::WorkerPool* pool :
       {&searching, &building, &disk, &opening, &hashing, &sheets, &backing_up, &in_order}) {
    pool->stop();
  }
}

Mailroom::Status Premises::status() {
  Mailroom::Status status;
  reading.call([&] { status = host->mailroom().status(); });
  return status;
}

Result<SharedSeal> Premises::head() {
  const Mailroom::Status now = status();
  if (now.is_level) return now.head;
  return fail("catching_up", "the host is catching up with the ledger; try again in a moment");
}

}  // namespace pledger::host
