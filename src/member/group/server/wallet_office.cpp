// A group that runs one wallet.
#include <spdlog/spdlog.h>

#include "group/server/server.h"
#include "group/server/tenure.h"
#include "service/folder/store_file.h"
#include "service/listener.h"
#include "service/runtime.h"

namespace pledger::group {
namespace {

class WalletOffice final : public Office, wallet::Replication {
 public:
  WalletOffice(Tenure& tenure, service::Plugins plugins, std::shared_ptr<wallet::Storage> storage)
      : tenure_(tenure), runtime_(tenure.parts().config, [this] { tenure_.resign(); }) {
    runtime_.loop().post(
        [this, plugins = std::move(plugins), storage = std::move(storage)]() mutable {
          open(std::move(plugins), std::move(storage));
        });
  }

  void handle(net::HttpRequest request, std::unique_ptr<service::Channel> channel) override {
    runtime_.loop().post(
        [this, request = std::move(request), channel = std::move(channel)]() mutable {
          service::Service& service = runtime_.service();
          if (request.method != kRepairMethod) {
            return service.handle(std::move(request), std::move(channel));
          }
          const auto repair = decode<service::Repair>(request.body);
          if (repair) service.repair(*repair, std::move(channel));
        });
  }

  void stop() override { runtime_.loop().stop(); }

 private:
  void open(service::Plugins plugins, std::shared_ptr<wallet::Storage> storage) {
    const Tenure::Parts& parts = tenure_.parts();
    const auto opened =
        runtime_.open(parts.materials, std::move(plugins), storage, this, parts.restores);
    tenure_.on_opened(opened, storage->damage().has_value());
    if (!opened) return;
    wallet::Wallet& wallet = runtime_.service().wallet();
    tenure_.watch(runtime_.loop(), wallet.client());
    wallet.when_ready([this] { tenure_.on_ready(); });
  }

  void commit(std::shared_ptr<const wallet::WriteBatch> batch, Task done) override {
    Commands commands = to_commands(tenure_.parts().key, *batch, runtime_.loop().unix_time_ms());
    tenure_.post([this, commands = std::move(commands), done = std::move(done)]() mutable {
      tenure_.parts().replica.commit(std::move(commands), [this, done = std::move(done)]() mutable {
        runtime_.loop().post(std::move(done));
      });
    });
  }

  Tenure& tenure_;
  service::Runtime runtime_;
};

}  // namespace

Result<std::unique_ptr<service::Server>> start_member(const service::Config& config,
                                                      MakePlugins make_plugins) {
  auto materials = service::read_materials(config);
  PLEDGER_TRY(materials);
  service::begin_process(config, *materials);
  struct Routing {
    const service::Plugins plugins;  // Never opened. The router takes their routes.
    const service::Router router{plugins};
  };
  const auto routing = std::make_shared<Routing>(make_plugins());
  // Only the leader knows the clerks, so a call is not screened before its body has come.
  Charge charge{
      .noun = "wallet",
      .stores = stores_of_wallet(config.data, materials->seed),
      .clerks = service::options_for_clerks(config, materials->server_tls, routing->router, {}),
      .may_repeat = [routing](const auto& request) { return routing->router.may_repeat(request); },
      .is_of_another_ledger =
          [ledger = id_of(materials->charter)](wallet::Storage& storage) {
            return service::has_read_another_ledger(storage, ledger);
          },
      .open =
          [make_plugins = std::move(make_plugins)](Tenure& tenure, auto storage) {
            return std::make_unique<WalletOffice>(tenure, make_plugins(), std::move(storage));
          }};
  return start_member(config, std::move(*materials), std::move(charge));
}

}  // namespace pledger::group
