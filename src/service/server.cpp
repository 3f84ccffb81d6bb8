#include "service/server.h"

#include <spdlog/spdlog.h>

#include "base/cores.h"
#include "net/http_server.h"
#include "net/worker_pool.h"
#include "proof/mock.h"
#include "service/api/service.h"
#include "service/check.h"
#include "service/folder/vault.h"
#include "service/materials.h"
#include "wallet/link/https_transport.h"

namespace pledger::service {
namespace {

constexpr size_t kMaxConnections = 8'000;

// More proofs at once than there are cores would only make each take longer.
unsigned provers_for(const Config& config) {
  const unsigned cores = usable_cores();
  const unsigned provers = config.provers > 0 ? std::min<unsigned>(config.provers, cores) : cores;
  spdlog::info("making up to {} proofs at once, with {} usable cores", provers, cores);
  return provers;
}

class SocketChannel final : public Channel {
 public:
  explicit SocketChannel(net::Responder responder) : responder_(std::move(responder)) {}

  void send(net::HttpReply reply) override { responder_.send(std::move(reply)); }
  void begin_stream(net::Headers headers) override {
    responder_.begin_stream(200, std::move(headers));
  }
  bool write(std::string_view chunk) override { return responder_.write(chunk); }

 private:
  net::Responder responder_;
};

class Process final : public Server {
 public:
  Process(const Config& config, unsigned provers)
      : provers_("prover", provers, net::Priority::low),
        prover_(config.proving_time),
        proving_(loop_, provers_, prover_, provers, config.proving_time) {}

  ~Process() override {
    http_.reset();
    loop_.stop();
    for (net::WorkerPool* pool : {&provers_, &disk_, &scanning_, &hashing_, &workers_})
      pool->stop();
  }

  Result<> open(const Config& config, const Materials& materials, Plugins plugins) {
    const auto storage = open_storage(config.data, materials.seed);
    const auto has_clerks =
        storage.and_then([](const auto& opened) { return Staff::has_any(*opened); });
    PLEDGER_TRY(has_clerks);
    if (!*has_clerks) return fail(lost_store(config.data));
    const auto endpoints = std::make_shared<const wallet::Endpoints>(materials.endpoints);
    transport_ = wallet::open_https_transport(loop_, endpoints);
    Result<> opened;
    loop_.call([&] {
      opened =
          Service::open(
              {materials.seed, materials.charter, wallet::Client::Validators::of(materials.charter),
               config.data, hashing_, workers_, endpoints},
              std::move(plugins), {loop_, disk_, scanning_, proving_, *transport_, *storage})
              .map([&](std::unique_ptr<Service> service) { service_ = std::move(service); });
    });
    PLEDGER_TRY(opened);
    return listen(config.listen, materials.server_tls);
  }

 private:
  Result<> listen(const net::Address& address, const net::Tls& tls) {
    auto http = net::HttpServer::open(
        {.listen = address,
         .tls = tls,
         .threads = 2,
         .max_body_bytes = std::ranges::max(service_->router().routes(), {}, &Route::max_body_bytes)
                               .max_body_bytes,
         .body_limit =
             [this](const net::HttpRequest& head) {
               return service_->router().body_limit_of(head);
             },
         .screen = [this](const net::HttpRequest& head) { return service_->screen(head); },
         .max_connections = kMaxConnections,
         .idle_limit = std::chrono::seconds(90)},
        [this](net::HttpRequest request, net::Responder responder) {
          loop_.post([this, request = std::move(request), responder]() mutable {
            service_->handle(std::move(request), std::make_unique<SocketChannel>(responder));
          });
        });
    PLEDGER_TRY(http);
    http_ = std::move(*http);
    spdlog::info("serving clerks at https://{}/",
                 to_string(net::Address{address.host, http_->port()}));
    return {};
  }

  net::EventLoop loop_{"wallet"};
  net::WorkerPool provers_;
  net::WorkerPool disk_{"disk", 8};
  net::WorkerPool scanning_{"scan", std::min(4U, usable_cores())};
  net::WorkerPool hashing_{"password", 2};
  net::WorkerPool workers_{"sheets", 2};
  proof::MockProver prover_;
  wallet::PooledProving proving_;
  std::unique_ptr<wallet::Transport> transport_;
  std::unique_ptr<Service> service_;
  std::unique_ptr<net::HttpServer> http_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const Config& config, Plugins plugins) {
  const auto materials = read_materials(config);
  PLEDGER_TRY(materials);
  for (const std::string& warning : warnings_about(config, materials->charter))
    spdlog::warn("{}", warning);
  // The wallet starts all the same, since its clerks can still read what it holds.
  if (const Result<> current = check_certificates(config); !current) {
    spdlog::error("{}", current.error().message);
  }
  auto process = std::make_unique<Process>(config, provers_for(config));
  PLEDGER_TRY(process->open(config, *materials, std::move(plugins)));
  return process;
}

}  // namespace pledger::service
