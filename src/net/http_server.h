#pragma once

#include <functional>

#include "base/loop.h"
#include "net/address.h"
#include "net/http.h"
#include "net/tls.h"

namespace pledger::net {

class Exchange;

// The way to answer one request: either `send` once, or `begin_stream` and then `write`. Any
// thread may use it, even after the server is gone. When the last copy dies, a stream ends, and an
// unanswered request gets status 500.
class Responder {
 public:
  explicit Responder(std::shared_ptr<Exchange> exchange) : exchange_(std::move(exchange)) {}

  void send(HttpReply reply) const;

  void begin_stream(unsigned status, Headers headers) const;
  // False once the client has gone. One that falls `max_stream_backlog_bytes` behind is cut off.
  bool write(std::string_view chunk) const;

  bool is_open() const;  // False once nobody waits for the answer.

 private:
  std::shared_ptr<Exchange> exchange_;
};

struct HttpServerOptions {
  std::string thread_name = "http";
  Address listen;  // Port 0 takes any free port.
  Tls tls;
  unsigned threads = 1;
  size_t max_header_bytes = 16 << 10;
  size_t max_body_bytes = 1 << 20;
  // If set, it may lower `max_body_bytes` for a request, of which only the header has come.
  std::function<size_t(const HttpRequest&)> body_limit;
  // If set, it sees each request's header before the body is read, and may refuse it with a reply.
  // Like `body_limit`, it runs on the server's threads and must not block.
  std::function<std::optional<HttpReply>(const HttpRequest&)> screen;
  // One address gets at most half of each of these two, and less when others use them too.
  size_t max_incoming_bytes = 256 << 20;  // Of unfinished requests, over all connections.
  size_t max_connections = 16'000;
  size_t max_stream_backlog_bytes = 4 << 20;
  // The longest wait for a whole request, or for the client to take more of a reply.
  Duration idle_limit = std::chrono::seconds(60);
};

// Runs on the server's threads, several at once, and must not block.
using HttpHandler = std::function<void(HttpRequest, Responder)>;

// HTTP/1.1 and HTTP/2 over TLS. Once it is destroyed, the handler is not running and will not run.
class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> open(HttpServerOptions options, HttpHandler handler);
  virtual ~HttpServer() = default;

  virtual uint16_t port() const = 0;
};

}  // namespace pledger::net
