#include "http_target.h"

#include <sys/socket.h>

#include "base/check.h"
#include "net/detail/exchange.h"

namespace pledger::fuzz {
namespace {

using namespace net;

constexpr size_t kSmallBody = 10;

// Its limits are low enough for a fuzzer to reach, and no request past one may get to the handler.
class Server final : ServerSession::Owner {
 public:
  Server() {
    options_.tls = Tls::make({issue(authority_, {.name = "server"}).value()}).value();
    options_.max_header_bytes = 600;
    options_.max_body_bytes = 1000;
    options_.max_stream_backlog_bytes = 100;
    options_.body_limit = [](const HttpRequest& head) {
      return head.path() == "/small" ? kSmallBody : SIZE_MAX;
    };
    options_.screen = [](const HttpRequest& head) -> std::optional<HttpReply> {
      if (!find_header(head.headers, "refuse")) return std::nullopt;
      return error_reply(401, "refused", head.target);
    };
  }
  ~Server() override { loop_->stop(); }

  const Tls& client_tls() const { return client_tls_; }

  void serve(Descriptor socket) {
    loop_->call([&] {
      session_ = std::make_shared<ServerSession>(options_, static_cast<Owner&>(*this),
                                                 occupancy_->admit("fuzzer", [] {}), "fuzzer");
      session_->accept(std::move(socket));
    });
  }

  // Lets it read what was sent and send its replies, which take a few tasks.
  void settle() {
    for (int turn = 0; turn < 3; ++turn) loop_->call([] {});
  }

  void finish() {
    loop_->call([&] {
      for (const Responder& responder : std::exchange(held_, {})) responder.send({204});
      std::exchange(session_, nullptr)->abort({"closed", "the input has ended"});
    });
  }

 private:
  EventLoop& loop() override { return *loop_; }
  Owner* hand_over(ServerSession&) override { return nullptr; }
  void take_over(ServerSession&) override {}

  void on_request(ServerSession& session, RequestId id, std::shared_ptr<RequestGauge> gauge,
                  HttpRequest request) override {
    PLEDGER_CHECK(!options_.screen(request));
    PLEDGER_CHECK(request.body.size() <=
                  std::min(options_.max_body_bytes, options_.body_limit(request)));
    const Responder responder(std::make_shared<Exchange>(loop_, session, id, std::move(gauge)));
    if (request.path() == "/hold") return held_.push_back(responder);
    if (request.path() == "/stream") {
      responder.begin_stream(200, request.headers);
      responder.write(share(request.target));
    } else if (request.path() != "/drop") {
      responder.send({200, {{"X-Echo", request.query()["x"]}}, {share(std::move(request.body))}});
    }
  }
  void on_ended(ServerSession&) override {}

  const Identity authority_ = make_authority("fuzzer");
  const Tls client_tls_ = Tls::make({.roots_pem = {authority_.certificate_pem}}).value();
  HttpServerOptions options_;
  const std::shared_ptr<Occupancy> occupancy_ = std::make_shared<Occupancy>(100, 3000);
  const std::shared_ptr<EventLoop> loop_ = std::make_shared<EventLoop>("server");
  std::shared_ptr<ServerSession> session_;
  std::vector<Responder> held_;
};

class Client {
 public:
  Client(Descriptor socket, const Tls& tls, HttpVersion version)
      : socket_(std::move(socket)), tls_(tls) {
    if (version == HttpVersion::two) tls_.offer_http2(false);
    tls_.begin_as_client("");
    while (flush(), !tls_.is_established()) PLEDGER_CHECK(receive());
  }

  void send(ByteView bytes, size_t piece_bytes) {
    for (size_t at = 0; at < bytes.size(); at += piece_bytes) {
      const ByteView piece = bytes.subspan(at, std::min(piece_bytes, bytes.size() - at));
      PLEDGER_CHECK(tls_.encrypt(piece, unsent_));
    }
    flush();
  }

  // It returns only if the server closes the connection in turn.
  Bytes hang_up() {
    ::shutdown(socket_.get(), SHUT_WR);
    while (receive()) {
    }
    return std::move(received_);
  }

 private:
  void flush() {
    PLEDGER_CHECK(tls_.encrypt({}, unsent_));
    const Bytes bytes = std::exchange(unsent_, {});
    if (!bytes.empty()) ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  bool receive() {
    std::array<uint8_t, TlsSession::kRecordBytes> encrypted;
    std::array<uint8_t, TlsSession::kRecordBytes> plain;
    const ssize_t size = ::recv(socket_.get(), encrypted.data(), encrypted.size(), 0);
    if (size <= 0) return size < 0 && errno == EINTR;
    tls_.receive(ByteView(encrypted).first(size));
    while (const size_t bytes = tls_.decrypt(plain).value()) {
      received_.insert(received_.end(), plain.begin(), plain.begin() + bytes);
    }
    return true;
  }

  Descriptor socket_;
  TlsSession tls_;
  Bytes unsent_;
  Bytes received_;
};

}  // namespace

Bytes send_to_server(HttpVersion version, ByteView input) {
  static Server server;
  if (input.empty()) return {};
  std::array<int, 2> ends{};
  PLEDGER_CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  server.serve(Descriptor(ends[0]));
  Client client(Descriptor(ends[1]), server.client_tls(), version);
  client.send(input.subspan(1), input[0] == UINT8_MAX ? input.size() : input[0] + 1);
  server.settle();
  Bytes received = client.hang_up();
  server.finish();
  return received;
}

}  // namespace pledger::fuzz
