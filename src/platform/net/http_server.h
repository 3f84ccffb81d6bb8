#pragma once

#include <functional>

#include "net/address.h"
#include "net/event_loop.h"
#include "net/http.h"
#include "net/priority.h"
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
  // The server holds the chunk until the socket takes it, so a writer can tell when to wait.
  bool write(SharedBytes chunk) const;
  void end_stream() const;
  // Closes the connection, so that the client cannot take a part of a stream for the whole.
  void cut_off() const;

  bool is_open() const;  // False once nobody waits for the answer.
  // The loop that took the request, and will send the answer.
  const Loop* sender() const;

 private:
  std::shared_ptr<Exchange> exchange_;
};

// Lets a server turn clients away at each stage, as cheaply as that stage allows. It is called from
// all of the server's threads. A network is an IPv4 address, or the /64 of an IPv6 address.
class Doorman {
 public:
  virtual ~Doorman() = default;

  // Before the handshake.
  virtual bool admits_network(const std::string& network) = 0;
  // Called after the handshake, with the name in the client's certificate. The server keeps the
  // result until the connection closes, and closes the connection at once if the result is null.
  virtual std::shared_ptr<void> admit_client(const std::string& name,
                                             const std::string& network) = 0;
  // For each request's header. False closes the connection.
  virtual bool admits_request(const std::string& name) = 0;
};

struct HttpServerOptions {
  std::string thread_name = "http";
  Address listen;  // Port 0 takes any free port.
  Tls tls;
  unsigned threads = 1;
  Priority priority = Priority::normal;  // Of those threads.
  // With any, handshakes have threads of their own, and a crowd of them delays no request.
  unsigned handshake_threads = 0;
  // These take over the connections of `urgent` clients in turn, once their handshakes have ended.
  // The server stops them as it ends.
  std::vector<std::shared_ptr<EventLoop>> urgent_loops{};
  // IP addresses. A connection from one may begin with a PROXY header, and then counts in every way
  // as one from the client that the header names.
  std::vector<std::string> proxies{};
  Doorman* doorman = nullptr;  // It must outlive the server.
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
  // The longest wait for a request's header, for more of its body, or for the client to take more
  // of a reply. See also time_for_upload.
  Duration idle_limit = std::chrono::seconds(60);
  // How long an HTTP/2 connection may go without a request, if that is not `idle_limit`.
  std::optional<Duration> keep_alive_limit;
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
