#include "service/server.h"

#include <spdlog/spdlog.h>

#include "service/api/metrics.h"
#include "service/folder/store_file.h"
#include "service/listener.h"
#include "service/runtime.h"

namespace pledger::service {
namespace {

// The listener outlasts a reopening of the wallet.
class Process final : public Server {
 public:
  Process(Config config, Materials materials, std::function<Plugins()> make_plugins)
      : config_(std::move(config)),
        materials_(std::move(materials)),
        make_plugins_(std::move(make_plugins)) {}

  ~Process() override { reopening_.stop(); }

  Result<> start() {
    PLEDGER_TRY(open());
    return listen(config_, materials_.server_tls, router_, std::bind_front(&Process::screen, this),
                  std::bind_front(&Process::handle, this))
        .map([this](std::unique_ptr<net::HttpServer> http) { http_ = std::move(http); });
  }

 private:
  Result<> open() {
    const std::scoped_lock lock(opening_);
    set_serving(false);
    bool had_caught_up = false;
    if (runtime_) {
      runtime_->loop().call(
          [&] { had_caught_up = runtime_->service().context().restore.has_caught_up(); });
    }
    runtime_.emplace(config_, [this] { reopening_.run([this] { reopen(); }); });
    const auto storage = open_existing_storage(config_.data, materials_.seed);
    PLEDGER_TRY(storage);
    Result<> opened;
    runtime_->loop().call([&] {  // One task, so that it reads no seal in between.
      opened = runtime_->open(materials_, make_plugins_(), *storage);
      if (opened && had_caught_up) runtime_->service().context().restore.note_had_caught_up();
    });
    return opened.map([this] { set_serving(true); });
  }

  void reopen() {
    const Result<> opened = open();
    if (opened) return;
    spdlog::error("the wallet could not be opened again: {}", opened.error().message);
    std::quick_exit(EXIT_FAILURE);
  }

  void set_serving(bool is_serving) {
    const std::scoped_lock lock(serving_);
    is_serving_ = is_serving;
  }

  static net::HttpReply not_serving() {
    return guarded(error_reply({"catching_up", "the wallet is reopening; try again in a moment"}));
  }

  std::optional<net::HttpReply> screen(const net::HttpRequest& head) {
    const std::scoped_lock lock(serving_);
    return is_serving_ ? runtime_->service().screen(head) : not_serving();
  }

  void handle(net::HttpRequest request, std::unique_ptr<Channel> channel) {
    if (request.path() == "/metrics")
      channel = with_process_metrics(std::move(channel), materials_.certificates);
    const std::scoped_lock lock(serving_);
    if (!is_serving_) return channel->send(not_serving());
    runtime_->loop().post([&service = runtime_->service(), request = std::move(request),
                           channel = std::move(channel)]() mutable {
      service.handle(std::move(request), std::move(channel));
    });
  }

  const Config config_;
  const Materials materials_;
  const std::function<Plugins()> make_plugins_;
  const Router router_{make_plugins_()};
  std::mutex opening_;
  std::mutex serving_;
  bool is_serving_ = false;
  net::WorkerPool reopening_{"reopen", 1};
  std::optional<Runtime> runtime_;
  std::unique_ptr<net::HttpServer> http_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const Config& config,
                                              std::function<Plugins()> make_plugins) {
  const auto materials = read_materials(config);
  PLEDGER_TRY(materials);
  begin_process(config, *materials);
  auto process = std::make_unique<Process>(config, *materials, std::move(make_plugins));
  PLEDGER_TRY(process->start());
  return process;
}

}  // namespace pledger::service
