#include "service/listener.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "service/api/recent_calls.h"

namespace pledger::service {
namespace {

constexpr size_t kMaxConnections = 8'000;

class SocketChannel final : public Channel {
 public:
  explicit SocketChannel(net::Responder responder) : responder_(std::move(responder)) {}
  ~SocketChannel() override {
    if (is_streaming_) responder_.cut_off();
  }

  void send(net::HttpReply reply) override { responder_.send(std::move(reply)); }
  void begin_stream(net::Headers headers) override {
    is_streaming_ = true;
    responder_.begin_stream(200, std::move(headers));
  }
  void write(net::SharedBytes chunk) override { responder_.write(std::move(chunk)); }
  void end_stream(bool is_whole) override {
    is_streaming_ = false;
    is_whole ? responder_.end_stream() : responder_.cut_off();
  }
  bool is_open() const override { return responder_.is_open(); }

 private:
  net::Responder responder_;
  bool is_streaming_ = false;
};

}  // namespace

std::unique_ptr<Channel> channel_to(net::Responder responder) {
  return std::make_unique<SocketChannel>(std::move(responder));
}

Result<std::unique_ptr<net::HttpServer>> listen(const Config& config, const net::Tls& tls,
                                                const Router& router, Screen screen,
                                                Handler handler) {
  return listen(options_for_clerks(config, tls, router, std::move(screen)), std::move(handler));
}

net::HttpServerOptions options_for_clerks(const Config& config, const net::Tls& tls,
                                          const Router& router, Screen screen) {
  return {
      .listen = config.listen,
      .tls = tls,
      .threads = 2,
      .proxies = config.proxies,
      .max_body_bytes =
          std::ranges::max(router.routes(), {}, &Route::max_long_body_bytes).max_long_body_bytes,
      .body_limit = [&router](const net::HttpRequest& head) { return router.body_limit_of(head); },
      .screen = std::move(screen),
      .max_connections = kMaxConnections,
      .idle_limit = std::chrono::seconds(90)};
}

Result<std::unique_ptr<net::HttpServer>> listen(net::HttpServerOptions options, Handler handler) {
  const net::Address address = options.listen;
  auto http = net::HttpServer::open(
      std::move(options),
      [handler = std::move(handler)](net::HttpRequest request, net::Responder responder) {
        // Only a group's member may say that a call is a second try, since it sends the same bytes.
        std::erase_if(request.headers, [](const auto& header) {
          return absl::EqualsIgnoreCase(header.first, kCallHeader);
        });
        handler(std::move(request), channel_to(std::move(responder)));
      });
  PLEDGER_TRY(http);
  spdlog::info("serving clerks at https://{}/",
               to_string(net::Address{address.host, (*http)->port()}));
  return http;
}

}  // namespace pledger::service
