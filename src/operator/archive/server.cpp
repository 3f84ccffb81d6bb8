#include "archive/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "archive/following.h"
#include "archive/scrub.h"
#include "base/files.h"
#include "chain/feed.h"
#include "discovery/discovery.h"
#include "net/http_server.h"
#include "net/process_metrics.h"
#include "net/worker_pool.h"
#include "proof/mock.h"
#include "protocol/routes.h"
#include "store/names.h"

namespace pledger::archive {
namespace {

constexpr unsigned kReaderThreads = 8;  // They mostly wait for the storage.
constexpr size_t kMostWaitingReads = 256;
constexpr Duration kMostLagWhileReady = std::chrono::seconds(10);

// Nobody trusts an archive, so its certificate need prove nothing.
Result<net::Tls> throwaway_tls() {
  return net::issue(net::make_authority("archive"),
                    {.name = "archive", .has_authoritys_dates = true})
      .and_then(
          [](const net::Identity& identity) { return net::Tls::make({.identity = identity}); });
}

class RunningArchive final : public Server {
 public:
  RunningArchive(const Config& config, ledger::Genesis genesis, std::shared_ptr<Contents> contents,
                 std::unique_ptr<store::FileSystem> disk, ledger::ActCheck check_acts)
      : shared_(config, std::move(genesis), std::move(contents)),
        disk_(std::move(disk)),
        check_acts_(std::move(check_acts)) {
    shared_.contents->on_lost_seal(std::bind_front(&Scrub::suspect, &scrub_));
  }

  ~RunningArchive() override {
    following_.request_stop();
    scrubbing_.request_stop();
    operators_.reset();
    https_.reset();
    readers_.stop();
  }

  Result<> start() {
    const auto tls = throwaway_tls();
    PLEDGER_TRY(tls);
    auto https = net::HttpServer::open({.listen = shared_.config.listen, .tls = *tls, .threads = 2},
                                       std::bind_front(&RunningArchive::serve_reader, this));
    PLEDGER_TRY(https);
    https_ = std::move(*https);
    auto operators = net::HttpServer::open({.thread_name = "metrics",
                                            .listen = shared_.config.metrics_listen,
                                            .tls = net::Tls::none(),
                                            .max_connections = 256},
                                           std::bind_front(&RunningArchive::serve_operator, this));
    PLEDGER_TRY(operators);
    operators_ = std::move(*operators);
    following_ = std::jthread(keep_following, std::ref(shared_), std::ref(follower_));
    scrubbing_ = std::jthread([this](const std::stop_token& stop) { scrub_.run(stop); });
    return {};
  }

 private:
  void serve_reader(const net::HttpRequest& request, const net::Responder& responder) {
    if (request.method != "GET" || request.path() == "/readyz" || request.path() == "/livez")
      return serve_operator(request, responder);
    if (waiting_reads_ >= kMostWaitingReads)
      return responder.send(net::error_reply(protocol::kFeedBusyStatus, "busy", "ask again"));
    ++waiting_reads_;
    readers_.run([this, path = std::string(request.path()), responder] {
      --waiting_reads_;
      if (responder.is_open()) responder.send(chain::feed_reply(*shared_.contents, path));
    });
  }

  void serve_operator(const net::HttpRequest& request, const net::Responder& responder) {
    const auto text = [](std::string_view body) {
      return net::make_reply(200, "text/plain; version=0.0.4", body);
    };
    const ledger::SealNumber end = shared_.contents->end().number();
    const Duration lag = shared_.survey.lag(end);
    const std::string_view path = request.method == "GET" ? request.path() : "";
    if (path == "/livez") return responder.send(text("live\n"));
    if (path == "/readyz") {
      if (end > 0 && shared_.survey.has_been_level() && lag < kMostLagWhileReady &&
          shared_.survey.newest() < end + ledger::kWindowSeals)
        return responder.send(text("ready\n"));
      return responder.send(net::error_reply(503, "unavailable", "it is behind the ledger"));
    }
    if (path != "/metrics")
      return responder.send(net::error_reply(404, "not_found", "there is no such method and path"));
    shared_.metrics.seal.Set(static_cast<double>(end));
    shared_.metrics.lag_seconds.Set(std::chrono::duration<double>(lag).count());
    responder.send(text(shared_.metrics.text() + net::process_metrics("archive", {})));
  }

  Shared shared_;
  const std::unique_ptr<store::FileSystem> disk_;
  const ledger::ActCheck check_acts_;
  const proof::MockVerifier verifier_;
  Follower follower_{shared_.contents, *disk_, {shared_.genesis, verifier_, check_acts_}};
  Scrub scrub_{shared_};
  std::atomic<size_t> waiting_reads_ = 0;
  net::WorkerPool readers_{"reader", kReaderThreads};
  std::unique_ptr<net::HttpServer> https_;
  std::unique_ptr<net::HttpServer> operators_;
  std::jthread following_;
  std::jthread scrubbing_;
};

// The archive erases the ledger's files in its folder whenever they turn out to be of no use.
Result<std::unique_ptr<store::FileSystem>> open_data(const Config& config) {
  auto disk = store::open_folder(config.data);
  if (disk && (*disk)->open(store::kIdentityName, store::Open::read)) {
    return fail("bad_config", fmt::format("{} is a validator's folder; give `data` one of its own",
                                          config.data.string()));
  }
  return disk;
}

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const Config& config, ledger::ActCheck check_acts) {
  auto genesis = read_file(config.genesis).and_then(ledger::decode_genesis);
  PLEDGER_TRY(genesis);
  PLEDGER_TRY(discovery::check_count(genesis->charter, config.validators));
  auto disk = open_data(config);
  PLEDGER_TRY(disk);
  auto contents = open_contents(config, genesis->charter);
  PLEDGER_TRY(contents);
  const ledger::SealNumber end = (*contents)->end().number();
  const auto words = (*contents)->bucket().list("");
  PLEDGER_TRY(words);
  if (words->empty() && load_notes(config).archived > 0) {
    return fail(
        "storage_is_empty",
        fmt::format("{} is empty, though this archive has written to it. Mount it. If it is "
                    "lost, remove {}, and the archive fills it again",
                    to_string(config.storage), config.data.string()));
  }
  // Storage that is full or read-only can still serve a recovery.
  if (const Result<> marked = put_mark((*contents)->bucket(), *genesis); !marked) {
    if (end == 0) return fail(marked.error());
    spdlog::warn("{}; the archive serves what it has", marked.error().message);
  }
  auto server = std::make_unique<RunningArchive>(config, std::move(*genesis), std::move(*contents),
                                                 std::move(*disk), std::move(check_acts));
  PLEDGER_TRY(server->start());
  spdlog::info("the archive has the seals up to {}, and listens on {}", end,
               to_string(config.listen));
  return server;
}

}  // namespace pledger::archive
