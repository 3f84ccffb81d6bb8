// What the leader of a host's group runs.
#include <spdlog/spdlog.h>

#include "group/server/server.h"
#include "group/server/tenure.h"
#include "host/in_group.h"
#include "host/register.h"
#include "host/running_host.h"

namespace pledger::host {
namespace {

constexpr Duration kBetweenLooksAtMail = std::chrono::milliseconds(10);

// The host opens on the thread that destroys earlier ones, so no two share its folders.
class HostOffice final : public group::Office {
 public:
  HostOffice(const Config& config, const Front& front, group::Tenure& tenure,
             std::shared_ptr<wallet::Storage> storage)
      : tenure_(tenure), register_(std::make_shared<Register>(tenure)) {
    tenure.parts().closing.run([this, &config, &front, storage = std::move(storage)] {
      const Result<> opened = register_->load(*storage).and_then([&] {
        return host_.emplace(config, tenure_.parts().materials, front, register_).start();
      });
      if (opened) watch(host_->premises());
      tenure_.post([this, is_open = opened.has_value()] {
        is_open_ = is_open;
        for (const group::StoreId store : std::exchange(changed_meanwhile_, {}))
          on_side_store(store);
      });
      tenure_.on_opened(opened, storage->damage().has_value());
    });
  }

  ~HostOffice() override {
    desk_.stop();
    chores_.stop();
    restarts_.stop();
  }

  // The member that took the call could not screen it, since only this one knows the clerks.
  void handle(net::HttpRequest request, std::unique_ptr<service::Channel> channel) override {
    const bool is_own =
        request.method == group::kMonitorMethod || request.method == group::kRepairMethod;
    (is_own ? chores_ : desk_)
        .run([this, request = std::move(request), channel = std::move(channel)]() mutable {
          if (request.method == group::kMonitorMethod)
            return channel->send(host_->answer_monitor(request.target));
          if (request.method == group::kRepairMethod) return repair(request, *channel);
          if (auto refusal = host_->screen(request)) return channel->send(std::move(*refusal));
          host_->handle(std::move(request), std::move(channel));
        });
  }

  void expect(const net::HttpRequest& request) override { host_->expect(request); }

  // A wallet lets go of its store as it closes, and opens again if it can. All depend on the mail.
  void on_side_store(group::StoreId store) override {
    if (!is_open_) return void(changed_meanwhile_.insert(store));
    restarts_.run([this, store] {
      const std::optional<std::string> label = register_->label_of(store);
      if (label == kOwnerOfMail) return tenure_.resign();
      if (label) (void)host_->roster().restart(*label);  // It may have been removed.
    });
  }

  void stop() override { register_->end(); }

 private:
  // The loop runs on while the host closes, when `host_` is already empty. So its tasks hold the
  // premises themselves.
  void watch(Premises& premises) {
    premises.reading.post([this, &premises] {
      tenure_.watch(premises.reading, premises.host->mailroom().client());
      await_level(premises);
    });
  }

  void await_level(Premises& premises) {
    if (premises.host->mailroom().status().is_level) return tenure_.on_ready();
    premises.reading.after(kBetweenLooksAtMail, [this, &premises] { await_level(premises); });
  }

  // The only repair of a host is a new token for its operator.
  void repair(const net::HttpRequest& request, service::Channel& channel) {
    const auto repair = decode<service::Repair>(request.body);
    if (!repair) return;
    const auto token = repair->administrator ? repair->administrator->token : std::nullopt;
    const DataFolder& data = host_->premises().data;
    if (!token || data.write(data.root() / kOperatorFile, encode(*token))) channel.send({});
  }

  group::Tenure& tenure_;
  const std::shared_ptr<Register> register_;
  bool is_open_ = false;
  std::set<group::StoreId> changed_meanwhile_;
  std::optional<RunningHost> host_;
  net::WorkerPool desk_{"desk", 2};
  net::WorkerPool chores_{"monitor", 1};
  net::WorkerPool restarts_{"restarts", 2};
};

}  // namespace

Result<std::unique_ptr<service::Server>> start_in_group(const Config& config,
                                                        service::Materials materials) {
  const auto front = std::make_shared<const Front>(config);
  group::Charge charge{
      .noun = "host",
      .links = {.ports = group::kPortsOfHost, .are_padded = true},
      .stores = stores_of_host(config.common.data, materials.seed),
      .side_threads = 16 * threads_of(config),
      .most_open_side_stores = config.open_wallets,
      .clerks = front->options(materials.server_tls, {}),
      .monitor = config.metrics_listen,
      .may_repeat = std::bind_front(&Front::may_repeat, front),
      .share_of =
          [front](const net::HttpRequest& head) {
            return front->label_in(head).value_or("") + " " + head.client_host;
          },
      .is_of_another_ledger =
          [ledger = encode(id_of(materials.charter))](wallet::Storage& storage) {
            const auto own = storage.get(RegisterRows::kFiles, as_bytes(kLedgerFile));
            return own && *own && **own != ledger;
          },
      .open =
          [config, front](group::Tenure& tenure, std::shared_ptr<wallet::Storage> storage) {
            return std::make_unique<HostOffice>(config, *front, tenure, std::move(storage));
          }};
  return group::start_member(config.common, std::move(materials), std::move(charge));
}

}  // namespace pledger::host
