#pragma once

#include <atomic>

#include "net/detail/channel.h"
#include "net/detail/http_wire.h"
#include "net/http_server.h"

namespace pledger::net {

// What a responder on another thread may know of its connection.
struct SessionGauge {
  std::atomic<bool> open = true;
  std::atomic<size_t> posted_bytes = 0;  // Of a stream, on their way to the loop.
};

// One client's connection to an HttpServer. It handles one request at a time.
class ServerSession final : public Channel {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_request(ServerSession& session, HttpRequest request) = 0;
    virtual std::atomic<size_t>& incoming_bytes() = 0;  // Of the whole server.
    virtual void on_ended(ServerSession& session) = 0;
  };

  // One that is not `admitted` only tells the client that the server is full.
  ServerSession(EventLoop& loop, const HttpServerOptions& options, Owner& owner, bool admitted);

  void reply(HttpReply reply);
  void begin_stream(unsigned status, const Headers& headers);
  void write_chunk(std::string chunk);
  void end_stream();
  void close_if_overdue(Instant now);

  const std::shared_ptr<SessionGauge>& gauge() const { return gauge_; }

 private:
  enum class Phase { reading, handling, streaming, replying, lingering };

  void on_established() override;
  size_t on_data(ByteView bytes) override;
  void on_written() override;
  void on_closed(const Error& reason) override;

  void enter(Phase phase, Duration limit);
  void await_request();
  Result<size_t> parse(ByteView bytes);
  Result<> admit_body();
  bool account_for_body(size_t size);
  HttpRequest describe(HttpMessage message) const;
  void dispatch();
  void refuse(const Error& error);

  const HttpServerOptions& options_;
  Owner& owner_;
  const bool admitted_;
  const std::shared_ptr<SessionGauge> gauge_ = std::make_shared<SessionGauge>();
  std::string client_name_;
  std::string client_host_;
  std::unique_ptr<HttpParser> parser_;
  size_t body_bytes_ = 0;
  Phase phase_ = Phase::reading;
  Instant deadline_;
  bool keep_alive_ = false;
  bool head_only_ = false;
};

}  // namespace pledger::net
