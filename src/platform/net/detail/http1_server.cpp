#include "net/detail/http1_wire.h"
#include "net/detail/server_session.h"

namespace pledger::net {
namespace {

// Closing with input unread would reset the connection, and the client could lose our reply.
constexpr Duration kLingerLimit = std::chrono::seconds(2);

// Handles one request at a time, so it has no use for their ids.
class Http1Server final : public ServerProtocol {
 public:
  explicit Http1Server(ServerSession& session) : session_(session) {
    await_request();
    if (const Result<> admitted = session.check_admitted(); !admitted) {
      refuse(ServerSession::refusal_for(admitted.error()));
    }
  }

  size_t on_data(ByteView bytes) override {
    if (phase_ != Phase::reading) return keep_alive_ ? 0 : bytes.size();
    const Parsed used = parse(bytes);
    if (!used) {
      refuse(used.error());
      return bytes.size();
    }
    if (parser_->is_done()) dispatch();
    return *used;
  }

  void on_written() override {
    if (phase_ != Phase::replying && phase_ != Phase::streaming) return;
    if (phase_ == Phase::streaming || !session_.is_drained()) return enter(phase_);
    if (keep_alive_) {
      await_request();
      return session_.offer_unused();
    }
    session_.end_sending();
    phase_ = Phase::lingering;
    deadline_ = session_.loop().now() + kLingerLimit;
  }

  void on_closed() override {
    gauge_->open = false;
    session_.count_body(body_bytes_, 0);
  }

  bool expire(Instant now) override {
    const bool our_turn =
        phase_ == Phase::handling || (phase_ == Phase::streaming && session_.is_drained());
    if (our_turn || now <= deadline_) return false;
    if (phase_ != Phase::reading || !parser_->has_header()) return true;
    refuse(error_reply(408, "upload_too_slow", "the request's body came too slowly, or stopped"));
    return false;
  }

  void reply(RequestId, HttpReply reply) override {
    session_.send(format_reply_head(reply.status, reply.headers, body_size(reply), keep_alive_));
    if (!head_only_ && may_have_body(reply.status)) {
      for (SharedBytes& piece : reply.body) session_.send({}, std::move(piece));
    }
    enter(Phase::replying);
  }

  void begin_stream(RequestId, unsigned status, const Headers& headers) override {
    if (head_only_) keep_alive_ = false;
    session_.send(format_reply_head(status, headers, std::nullopt, keep_alive_));
    enter(head_only_ ? Phase::replying : Phase::streaming);
  }

  void write_chunk(RequestId, SharedBytes chunk) override {
    if (phase_ != Phase::streaming) return;
    if (session_.queued_bytes() > session_.options().max_stream_backlog_bytes)
      return session_.cut_off();
    if (session_.is_drained()) enter(Phase::streaming);
    session_.send(format_chunk_head(chunk->size()), chunk);
    session_.send("\r\n");
  }

  void end_stream(RequestId) override {
    if (phase_ != Phase::streaming) return;
    session_.send(format_chunk_head(0) + "\r\n");
    enter(Phase::replying);
  }

 private:
  // How many bytes were used, or the reply that refuses the request.
  using Parsed = tl::expected<size_t, HttpReply>;

  enum class Phase { reading, handling, streaming, replying, lingering };

  void enter(Phase phase) {
    phase_ = phase;
    deadline_ = session_.idle_deadline();
  }

  void await_request() {
    parser_ = HttpParser::make(HttpParser::Expect::request, session_.options().max_header_bytes,
                               session_.options().max_body_bytes);
    head_only_ = false;
    enter(Phase::reading);
  }

  Parsed parse(ByteView bytes) {
    if (parser_->has_header()) return parse_body(bytes, 0).map_error(ServerSession::refusal_for);
    Parsed used = parser_->feed(bytes).map_error(ServerSession::refusal_for);
    if (!used || !parser_->has_header()) return used;
    if (auto refusal = session_.screen(parser_->message))
      return tl::unexpected(*std::move(refusal));
    if (parser_->is_done()) return used;
    return admit_body()
        .and_then([&] { return parse_body(bytes, *used); })
        .map_error(ServerSession::refusal_for);
  }

  Result<size_t> parse_body(ByteView bytes, size_t header_bytes) {
    const Result<size_t> used = parser_->feed(bytes.subspan(header_bytes));
    PLEDGER_TRY(used);
    deadline_ = session_.extended(deadline_, *used);
    if (!parser_->is_done())
      PLEDGER_TRY(session_.count_body(body_bytes_, parser_->message.body.size()));
    return header_bytes + *used;
  }

  Result<> admit_body() {
    PLEDGER_TRY(parser_->lower_body_limit(session_.body_limit(parser_->message)));
    if (find_header(parser_->message.headers, "Expect") == "100-continue") {
      session_.send("HTTP/1.1 100 Continue\r\n\r\n");
    }
    return {};
  }

  HttpMessage end_reading() {
    session_.count_body(body_bytes_, 0);
    phase_ = Phase::handling;
    return std::move(std::exchange(parser_, nullptr)->message);
  }

  void dispatch() {
    HttpMessage message = end_reading();
    keep_alive_ = message.keep_alive;
    head_only_ = message.method == "HEAD";
    session_.dispatch(0, gauge_, std::move(message));
  }

  void refuse(HttpReply refusal) {
    head_only_ = end_reading().method == "HEAD";
    keep_alive_ = false;
    reply(0, std::move(refusal));
  }

  ServerSession& session_;
  const std::shared_ptr<RequestGauge> gauge_ = std::make_shared<RequestGauge>();
  std::unique_ptr<HttpParser> parser_;
  size_t body_bytes_ = 0;
  Phase phase_ = Phase::reading;
  Instant deadline_;
  bool keep_alive_ = false;
  bool head_only_ = false;
};

}  // namespace

std::unique_ptr<ServerProtocol> serve_http1(ServerSession& session) {
  return std::make_unique<Http1Server>(session);
}

}  // namespace pledger::net
