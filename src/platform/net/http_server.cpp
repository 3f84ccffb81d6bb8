#include "net/http_server.h"

#include <absl/container/flat_hash_set.h>

#include "net/detail/exchange.h"
#include "net/detail/proxy_header.h"

namespace pledger::net {
namespace {

// Connections past the limit that are told so. Any more are just closed.
constexpr size_t kMostRefusalsAtOnce = 128;

struct Load {
  std::shared_ptr<Occupancy> occupancy;
  std::atomic<size_t> refusals = 0;  // Connections that are being told that there is no room.
};

// One thread and the connections that it serves.
class Shard final : public ServerSession::Owner {
 public:
  // Where a connection goes once its handshake has ended. Null if it stays.
  using NextOwner = std::function<Shard*(bool is_urgent)>;

  Shard(const HttpServerOptions& options, const HttpHandler& handler, Load& load,
        std::shared_ptr<EventLoop> loop, NextOwner next_owner)
      : options_(options),
        handler_(handler),
        load_(load),
        loop_(std::move(loop)),
        next_owner_(std::move(next_owner)) {
    loop_->post([this] { sweep(); });
  }

  ~Shard() override {
    loop_->stop();
    for (const Session& session : copy_sessions()) session->abort({"closed", "the server stops"});
  }

  EventLoop& loop() override { return *loop_; }

  void serve(Descriptor socket, std::optional<ClientAddress> behind_proxy) {
    std::string network = behind_proxy ? behind_proxy->network : network_of(socket);
    if (options_.doorman != nullptr && !options_.doorman->admits_network(network)) return;
    const auto slot = std::make_shared<std::weak_ptr<ServerSession>>();
    // Only the listener evicts, and it stops before any shard is destroyed.
    auto seat = load_.occupancy->admit(network, [this, slot] {
      loop_->post([this, slot] {
        const Session session = slot->lock();
        if (sessions_.contains(session)) session->abort({"idle", "it made no request"});
      });
    });
    if (!seat) {
      if (load_.refusals >= kMostRefusalsAtOnce) return;
      ++load_.refusals;
    }
    loop_->post([this, slot, socket = std::move(socket), seat = std::move(seat),
                 network = std::move(network), behind_proxy = std::move(behind_proxy)]() mutable {
      const auto session =
          std::make_shared<ServerSession>(options_, *this, std::move(seat), std::move(network));
      if (behind_proxy) session->set_client_host(behind_proxy->host);
      *slot = session;
      sessions_.insert(session);
      session->accept(std::move(socket));
    });
  }

 private:
  using Session = std::shared_ptr<ServerSession>;

  std::vector<Session> copy_sessions() const { return {sessions_.begin(), sessions_.end()}; }

  // One timer for all connections: a timer for each request would cost more than this scan.
  void sweep() {
    const Instant now = loop_->now();
    for (const Session& session : copy_sessions()) session->close_if_overdue(now);
    loop_->after(std::min<Duration>(options_.idle_limit / 4, std::chrono::seconds(1)),
                 [this] { sweep(); });
  }

  void on_request(ServerSession& session, RequestId id, std::shared_ptr<RequestGauge> gauge,
                  HttpRequest request) override {
    handler_(std::move(request),
             Responder(std::make_shared<Exchange>(loop_, session, id, std::move(gauge))));
  }

  void on_ended(ServerSession& session) override {
    if (!session.check_admitted()) --load_.refusals;
    sessions_.erase(&session);
  }

  Owner* hand_over(ServerSession& session) override {
    Shard* next = next_owner_(session.tls().has_urgent_client());
    if (next != nullptr) sessions_.erase(&session);
    return next;
  }

  void take_over(ServerSession& session) override {
    sessions_.insert(std::static_pointer_cast<ServerSession>(session.shared_from_this()));
  }

  const HttpServerOptions& options_;
  const HttpHandler& handler_;
  Load& load_;
  const std::shared_ptr<EventLoop> loop_;  // Responders may outlive the server.
  const NextOwner next_owner_;
  absl::flat_hash_set<Session> sessions_;
};

// Shards that take connections in turn.
struct Crew {
  std::vector<std::unique_ptr<Shard>> shards;
  std::atomic<size_t> taken = 0;

  Shard* next() { return shards.empty() ? nullptr : shards[taken++ % shards.size()].get(); }
};

class ShardedServer final : public HttpServer {
 public:
  ShardedServer(HttpServerOptions options, HttpHandler handler)
      : options_(std::move(options)),
        handler_(std::move(handler)),
        load_{std::make_shared<Occupancy>(options_.max_connections, options_.max_incoming_bytes)} {
    for (const auto& loop : options_.urgent_loops) add_shard(urgent_, loop);
    add_threads(usual_, options_.thread_name, std::max(options_.threads, 1U));
    add_threads(greeters_, "handshakes", options_.handshake_threads);
  }

  // The listener stops first, and then each shard before those to which it hands connections.
  ~ShardedServer() override {
    for (const auto& shard : first_crew().shards) shard->loop().stop();
  }

  Result<> listen() {
    Result<> outcome;
    EventLoop& loop = first_crew().shards.front()->loop();
    loop.call([&] {
      outcome =
          Listener::open(loop, options_.listen, [this, &loop](Descriptor socket) {
            const auto serve = [this](Descriptor its, std::optional<ClientAddress> client) {
              first_crew().next()->serve(std::move(its), std::move(client));
            };
            if (options_.proxies.empty() ||
                std::ranges::count(options_.proxies, peer_of(socket)) == 0)
              return serve(std::move(socket), std::nullopt);
            take_proxy_header(loop, std::move(socket), serve);
          }).map([&](Listener opened) { port_ = listener_.emplace(std::move(opened)).port(); });
    });
    return outcome;
  }

  uint16_t port() const override { return port_; }

 private:
  Crew& first_crew() { return greeters_.shards.empty() ? usual_ : greeters_; }

  Shard* next_owner(bool is_urgent) {
    if (is_urgent && !urgent_.shards.empty()) return urgent_.next();
    return greeters_.shards.empty() ? nullptr : usual_.next();
  }

  void add_shard(Crew& crew, std::shared_ptr<EventLoop> loop) {
    crew.shards.push_back(
        std::make_unique<Shard>(options_, handler_, load_, std::move(loop),
                                std::bind_front(&ShardedServer::next_owner, this)));
  }

  void add_threads(Crew& crew, const std::string& name, unsigned count) {
    while (crew.shards.size() < count) {
      auto loop = std::make_shared<EventLoop>(name);
      loop->post([priority = options_.priority] { lower_this_thread_to(priority); });
      add_shard(crew, std::move(loop));
    }
  }

  const HttpServerOptions options_;
  const HttpHandler handler_;
  Load load_;
  Crew urgent_;
  Crew usual_;
  Crew greeters_;
  std::optional<Listener> listener_;
  uint16_t port_ = 0;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::open(HttpServerOptions options,
                                                     HttpHandler handler) {
  for (std::string& proxy : options.proxies)
    PLEDGER_TRY(canonical_ip(proxy).map([&](const std::string& ip) { proxy = ip; }));
  auto server = std::make_unique<ShardedServer>(std::move(options), std::move(handler));
  PLEDGER_TRY(server->listen());
  return server;
}

}  // namespace pledger::net
