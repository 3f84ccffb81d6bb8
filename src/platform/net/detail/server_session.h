#pragma once

#include <atomic>

#include "net/detail/channel.h"
#include "net/detail/http_message.h"
#include "net/detail/occupancy.h"
#include "net/http_server.h"

namespace pledger::net {

using RequestId = int32_t;  // Within one connection.

// What a responder on another thread may know of its request.
struct RequestGauge {
  std::atomic<bool> open = true;
  std::atomic<size_t> posted_bytes = 0;  // Of a stream, on their way to the loop.
};

// One version of HTTP, on the server's side of a connection.
class ServerProtocol {
 public:
  virtual ~ServerProtocol() = default;

  virtual size_t on_data(ByteView bytes) = 0;
  virtual void on_written() = 0;
  virtual void on_closed() = 0;
  // Ends the requests that are overdue, where that spares the others. True if all must end.
  virtual bool expire(Instant now) = 0;

  virtual void reply(RequestId id, HttpReply reply) = 0;
  virtual void begin_stream(RequestId id, unsigned status, const Headers& headers) = 0;
  virtual void write_chunk(RequestId id, SharedBytes chunk) = 0;
  virtual void end_stream(RequestId id) = 0;
};

// One client's connection to an HttpServer, and the rules that hold in every version of HTTP.
class ServerSession final : public Channel {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_request(ServerSession& session, RequestId id,
                            std::shared_ptr<RequestGauge> gauge, HttpRequest request) = 0;
    virtual void on_ended(ServerSession& session) = 0;
    // Lets go of the session, and returns its next owner. Null if it is to stay.
    virtual Owner* hand_over(ServerSession& session) = 0;
    virtual void take_over(ServerSession& session) = 0;
    virtual EventLoop& loop() = 0;
  };

  // One with no `seat` only tells the client that the server is full.
  ServerSession(const HttpServerOptions& options, Owner& owner,
                std::unique_ptr<Occupancy::Seat> seat, std::string network);

  // In place of the socket's other end, which is a proxy.
  void set_client_host(std::string host) { client_host_ = std::move(host); }
  ServerProtocol& protocol() { return *protocol_; }
  void close_if_overdue(Instant now);

  // For the protocols.
  const HttpServerOptions& options() const { return options_; }
  Instant idle_deadline() const { return loop().now() + options_.idle_limit; }
  // A request's deadline, once so many more bytes of its body have come.
  Instant extended(Instant deadline, size_t bytes) const {
    return std::min(deadline + time_for_upload(bytes), idle_deadline());
  }
  Instant keep_alive_deadline() const {
    return loop().now() + options_.keep_alive_limit.value_or(options_.idle_limit);
  }
  Result<> check_admitted() const;
  // The refusal of a request, if its header alone earns one.
  std::optional<HttpReply> screen(const HttpMessage& head);
  size_t body_limit(const HttpMessage& head) const;
  // Changes an unfinished body's share of the server's limit from `counted` to `size`.
  Result<> count_body(size_t& counted, size_t size);
  void dispatch(RequestId id, std::shared_ptr<RequestGauge> gauge, HttpMessage message);
  void cut_off() { abort({"too_slow", "the client has fallen behind"}); }
  static HttpReply refusal_for(const Error& error);

 private:
  EventLoop* leave_for() override;
  void on_arrived() override { owner_->take_over(*this); }
  void on_established() override;
  size_t on_data(ByteView bytes) override;
  void on_written() override;
  void on_closed(const Error& reason) override;
  HttpRequest describe(HttpMessage message) const;

  const HttpServerOptions& options_;
  Owner* owner_;
  const std::unique_ptr<Occupancy::Seat> seat_;
  const Instant handshake_deadline_;
  const std::string network_;
  std::shared_ptr<void> admission_;  // From the doorman.
  bool is_unwanted_ = false;
  std::string client_name_;
  std::string client_host_;
  std::unique_ptr<ServerProtocol> protocol_;
};

std::unique_ptr<ServerProtocol> serve_http1(ServerSession& session);
std::unique_ptr<ServerProtocol> serve_http2(ServerSession& session);

}  // namespace pledger::net
