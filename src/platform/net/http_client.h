#pragma once

#include "net/address.h"
#include "net/event_loop.h"
#include "net/http.h"
#include "net/line.h"
#include "net/tls.h"

namespace pledger::net {

inline constexpr size_t kDefaultMaxBodyBytes = 64 << 20;

struct HttpClientOptions {
  Address server;  // Its certificate must name this host, unless `tls` accepts any.
  Tls tls;
  size_t max_connections = 64;  // Further requests wait for one, within their timeouts.
  size_t max_waiting = 4096;
  size_t max_body_bytes = kDefaultMaxBodyBytes;
  // Set it if the server acts once on a repeated POST. Then a POST, like a GET, is sent again
  // when a pooled connection turns out to have been closed.
  bool posts_are_idempotent = false;
  Duration idle_limit = std::chrono::seconds(45);  // Shorter than the server's.
  // Then one connection carries all requests, `max_waiting` at most, and a stall costs no new
  // handshakes. The server must speak HTTP/2, as an HttpServer and a relay do.
  bool http2 = false;
  bool is_urgent = false;  // With `http2`. See HttpServerOptions::urgent_loops.
  // With `http2`. If set, it gets the operator that the server's certificate names, before anything
  // is sent. An error then fails the connection with `untrusted_certificate`.
  std::function<Result<>(const std::string&)> check_operator = nullptr;
  std::shared_ptr<Line> line = {};  // With `http2`.
};

// Errors: `unreachable` and `busy` mean that the request was never sent. After `timeout`,
// `connection_lost` or `bad_response`, the server may have acted on it. A handshake fails with
// `untrusted_certificate` for the server's, and `certificate_expired` or
// `certificate_rejected` when the server refuses ours.
using HttpDone = Callback<Result<HttpResponse>>;

// Connections to one server, made when first needed, and through HTTPS_PROXY if that is set. Open
// and destroy it on any thread; use it only on its loop. Destroying it drops the unanswered
// requests' callbacks.
class HttpClient {
 public:
  static std::unique_ptr<HttpClient> open(EventLoop& loop, HttpClientOptions options);
  virtual ~HttpClient() = default;

  // `done` runs once, on the loop, and never from inside this call.
  // Only HTTP/2 heeds a `control`, since HTTP/1.1 could cancel only by closing the connection.
  virtual void request(const HttpRequest& request, Duration timeout, HttpDone done,
                       const SharedControl& control) = 0;
  void request(const HttpRequest& request, Duration timeout, HttpDone done) {
    this->request(request, timeout, std::move(done), nullptr);
  }

  // Over its open connections. While this rises, the server's machine is taking or sending bytes.
  virtual uint64_t moved_bytes() const = 0;

  // Closes the connections, and fails the requests that they carry.
  virtual void hang_up() = 0;
};

// One request on a connection of its own, for commands and tests. It blocks.
Result<HttpResponse> fetch(const Address& server, const Tls& tls, const HttpRequest& request,
                           Duration timeout = std::chrono::seconds(10),
                           size_t max_body_bytes = kDefaultMaxBodyBytes);

}  // namespace pledger::net
