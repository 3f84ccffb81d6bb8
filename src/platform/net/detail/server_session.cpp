#include "net/detail/server_session.h"

namespace pledger::net {
namespace {

constexpr size_t kRequestReadBytes = 4 << 10;
constexpr Duration kHandshakeLimit = std::chrono::seconds(10);

unsigned status_for(const Error& error) {
  if (error.code == "header_too_large") return 431;
  if (error.code == "body_too_large") return 413;
  return error.code == "bad_http" ? 400 : 503;
}

}  // namespace

ServerSession::ServerSession(const HttpServerOptions& options, Owner& owner,
                             std::unique_ptr<Occupancy::Seat> seat, std::string network)
    : Channel(owner.loop(), options.tls,
              {kRequestReadBytes, options.max_header_bytes + (64 << 10)}),
      options_(options),
      owner_(&owner),
      seat_(std::move(seat)),
      handshake_deadline_(loop().now() + std::min(kHandshakeLimit, options.idle_limit)),
      network_(std::move(network)) {}

EventLoop* ServerSession::leave_for() {
  Owner* next = seat_ ? owner_->hand_over(*this) : nullptr;
  if (next == nullptr) return nullptr;
  seat_->keep();  // Only the first owner could evict it.
  owner_ = next;
  return &next->loop();
}

void ServerSession::on_established() {
  client_name_ = tls().peer_name();
  if (client_host_.empty()) client_host_ = socket().remote_host();
  if (options_.doorman != nullptr) {
    admission_ = options_.doorman->admit_client(client_name_, network_);
    if (!admission_) return abort({"unwanted", "the client was turned away"});
  }
  protocol_ = tls().speaks_http2() ? serve_http2(*this) : serve_http1(*this);
}

// A protocol cannot be closed from inside its parser, so `screen` only leaves a mark.
size_t ServerSession::on_data(ByteView bytes) {
  const size_t used = protocol_->on_data(bytes);
  if (is_unwanted_) abort({"unwanted", "the client was turned away"});
  return used;
}

void ServerSession::on_written() {
  if (protocol_) protocol_->on_written();
}

void ServerSession::on_closed(const Error&) {
  if (protocol_) protocol_->on_closed();
  admission_.reset();
  owner_->on_ended(*this);
}

void ServerSession::close_if_overdue(Instant now) {
  const bool refused_long_enough = !seat_ && now > handshake_deadline_;
  if (refused_long_enough || (protocol_ ? protocol_->expire(now) : now > handshake_deadline_)) {
    abort({"idle", "the client has gone silent"});
  }
}

Result<> ServerSession::check_admitted() const {
  if (seat_) return {};
  return fail("too_many_connections", "the server has no room for another connection; try later");
}

std::optional<HttpReply> ServerSession::screen(const HttpMessage& head) {
  if (options_.doorman != nullptr && !options_.doorman->admits_request(client_name_)) {
    is_unwanted_ = true;
    return error_reply(429, "unwanted", "this client sends too much");
  }
  std::optional<HttpReply> refusal;
  if (options_.screen) refusal = options_.screen(describe(head));
  if (!refusal) seat_->keep();
  return refusal;
}

size_t ServerSession::body_limit(const HttpMessage& head) const {
  if (!options_.body_limit) return options_.max_body_bytes;
  return std::min(options_.max_body_bytes, options_.body_limit(describe(head)));
}

Result<> ServerSession::count_body(size_t& counted, size_t size) {
  const size_t before = std::exchange(counted, size);
  if (before == size || seat_->resize(before, size)) return {};
  return fail("busy", "the server is receiving too much at once; try later");
}

void ServerSession::dispatch(RequestId id, std::shared_ptr<RequestGauge> gauge,
                             HttpMessage message) {
  owner_->on_request(*this, id, std::move(gauge), describe(std::move(message)));
}

// Handlers see HEAD as GET, and the protocol leaves out the reply's body.
HttpRequest ServerSession::describe(HttpMessage message) const {
  if (message.method == "HEAD") message.method = "GET";
  return {std::move(message.method),
          std::move(message.target),
          std::move(message.headers),
          std::move(message.body),
          client_name_,
          client_host_};
}

HttpReply ServerSession::refusal_for(const Error& error) {
  return error_reply(status_for(error), error.code, error.message);
}

}  // namespace pledger::net
