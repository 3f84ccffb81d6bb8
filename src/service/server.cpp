#include "service/server.h"

#include <spdlog/spdlog.h>

#include "service/api/metrics.h"
#include "service/check.h"
#include "service/folder/store_file.h"
#include "service/listener.h"
#include "service/runtime.h"

namespace pledger::service {
namespace {

class Run {
 public:
  Run(const Config& config, std::function<void()> reopen) : runtime_(config, std::move(reopen)) {}

  Result<> open(const Config& config, const Materials& materials, Plugins plugins) {
    const auto storage = open_storage(config.data, materials.seed);
    const auto has_clerks =
        storage.and_then([](const auto& opened) { return Staff::has_any(*opened); });
    PLEDGER_TRY(has_clerks);
    if (!*has_clerks) return fail(lost_store(config.data));
    PLEDGER_TRY(runtime_.open(materials, std::move(plugins), *storage));
    certificates_ = materials.certificates;
    Service& service = runtime_.service();
    return listen(config.listen, materials.server_tls, service.router(),
                  std::bind_front(&Service::screen, &service), std::bind_front(&Run::handle, this))
        .map([this](std::unique_ptr<net::HttpServer> http) { http_ = std::move(http); });
  }

 private:
  void handle(net::HttpRequest request, std::unique_ptr<Channel> channel) {
    if (request.path() == "/metrics")
      channel = with_process_metrics(std::move(channel), certificates_);
    runtime_.loop().post(
        [this, request = std::move(request), channel = std::move(channel)]() mutable {
          runtime_.service().handle(std::move(request), std::move(channel));
        });
  }

  Runtime runtime_;
  net::Expiries certificates_;
  std::unique_ptr<net::HttpServer> http_;
};

class Process final : public Server {
 public:
  Process(Config config, Materials materials, std::function<Plugins()> make_plugins)
      : config_(std::move(config)),
        materials_(std::move(materials)),
        make_plugins_(std::move(make_plugins)) {}
  ~Process() override { reopening_.stop(); }

  Result<> open() {
    const std::scoped_lock lock(mutex_);
    run_.emplace(config_, [this] { reopening_.run([this] { reopen(); }); });
    return run_->open(config_, materials_, make_plugins_());
  }

 private:
  void reopen() {
    const Result<> opened = open();
    if (opened) return;
    spdlog::error("the wallet could not be opened again: {}", opened.error().message);
    std::quick_exit(EXIT_FAILURE);
  }

  const Config config_;
  const Materials materials_;
  const std::function<Plugins()> make_plugins_;
  std::mutex mutex_;
  net::WorkerPool reopening_{"reopen", 1};
  std::optional<Run> run_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const Config& config,
                                              std::function<Plugins()> make_plugins) {
  const auto materials = read_materials(config);
  PLEDGER_TRY(materials);
  log_warnings(config, *materials);
  begin_renewing(config, *materials);
  auto process = std::make_unique<Process>(config, *materials, std::move(make_plugins));
  PLEDGER_TRY(process->open());
  return process;
}

}  // namespace pledger::service
